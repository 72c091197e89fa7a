//! The operator's commands. They sign changes on the operator's machine, and hand them to any box.

mod enrolment;
mod key_file;
mod membership;
pub(crate) mod messages;
mod template;

use anyhow::ensure;
use clap::Subcommand;
use kvmesh_net::mesh::{MeshView, Operator, SignedChange, TemplateEdit, ViewScope};
use serde_json::Value;

use crate::client::Client;
pub(crate) use enrolment::{enrol_from_image, load_join_addresses};
pub(crate) use key_file::KeyOptions;
pub use key_file::write_key_file;
use messages::{CHANGE_PATH, ChangeRequest, VIEW_PATH, ViewRequest, ViewResponse};
pub(crate) use template::read_template_file;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Create the operator's key, which signs invitations, revocations and templates
    Init(key_file::InitOptions),
    /// Create an invitation that enrols any number of boxes, or close one
    Invite(enrolment::InviteOptions),
    /// Enrol this box with an invitation; works offline
    Join(enrolment::JoinOptions),
    /// List the enrolled boxes
    Members(membership::MembersOptions),
    /// Exclude a box from the mesh, permanently
    Revoke(membership::RevokeOptions),
    /// Publish and manage the texts whose state boxes share
    #[command(subcommand)]
    Template(template::Command),
}

pub(crate) async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init(options) => key_file::create_key(options),
        Command::Invite(options) => enrolment::run_invite(options),
        Command::Join(options) => enrolment::join_mesh(options).await,
        Command::Members(options) => membership::list_members(options),
        Command::Revoke(options) => membership::revoke_box(options),
        Command::Template(command) => template::run_command(command),
    }
}

/// Publishes `text` unchanged through the box at `url`. Resolves when the change is confirmed.
pub async fn publish_template(
    url: &str,
    operator: &Operator,
    name: &str,
    text: &str,
) -> anyhow::Result<()> {
    let (client, operator) = (Client::new(url, None), operator.clone());
    let (name, edit) = (name.to_owned(), TemplateEdit::Publish(text.into()));
    let publish = move || {
        let view = fetch_current_view(&client, &operator, ViewScope::Template(name.clone()))?;
        submit_change(
            &client,
            &operator.sign_template_edit(&view, &name, edit, 0)?,
        )
    };
    tokio::task::spawn_blocking(publish).await?
}

/// Returns the box's records as they are, which works while its peers are down.
fn fetch_view(client: &Client, scope: ViewScope) -> anyhow::Result<MeshView> {
    request_view(
        client,
        &ViewRequest {
            scope,
            requires_catch_up: false,
        },
    )
}

/// Returns the box's records after it has caught up, as the basis of a change.
fn fetch_current_view(
    client: &Client,
    operator: &Operator,
    scope: ViewScope,
) -> anyhow::Result<MeshView> {
    let view = request_view(
        client,
        &ViewRequest {
            scope,
            requires_catch_up: true,
        },
    )?;
    check_operator(&view, operator)?;
    Ok(view)
}

fn request_view(client: &Client, request: &ViewRequest) -> anyhow::Result<MeshView> {
    let response: ViewResponse = client.post_json(VIEW_PATH, request)?.read_json()?;
    Ok(MeshView::decode(
        response.operator,
        &hex::decode(response.view_hex)?,
    )?)
}

fn check_operator(view: &MeshView, operator: &Operator) -> anyhow::Result<()> {
    ensure!(
        view.operator == operator.public_key(),
        "the box belongs to the operator {:?}, but the key is that of {:?}; pass the right --operator-key",
        view.operator,
        operator.public_key()
    );
    Ok(())
}

fn submit_change(client: &Client, change: &SignedChange) -> anyhow::Result<()> {
    let request = ChangeRequest {
        records_hex: hex::encode(&change.encoded),
    };
    let result = client.post_json(CHANGE_PATH, &request);
    result
        .map(drop)
        .map_err(|error| error.context("the change is not confirmed, but may still take effect"))
}

/// Like [`submit_change`], with a progress message.
fn submit_interactively(client: &Client, change: &SignedChange) -> anyhow::Result<()> {
    eprintln!("Waiting until three boxes (or all, if fewer) have saved the change...");
    submit_change(client, change)
}

fn print_result(is_json: bool, json: Value, text: &str) {
    if is_json {
        println!("{json}");
    } else {
        println!("{text}");
    }
}
