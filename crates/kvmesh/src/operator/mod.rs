//! The operator's commands. They sign changes on the operator's machine, and hand them to any box.

mod edit_log;
mod enrolment;
mod key_file;
mod membership;
pub(crate) mod messages;
mod template;
mod template_edit;

use anyhow::ensure;
use clap::{Args, Subcommand};
use kvmesh_net::mesh::{MeshView, Operator, SignedChange, TemplateEdit, ViewScope};

use crate::client::{Client, ClientOptions};
use crate::terminal::{Confirmation, Output, run_with_progress};
pub use enrolment::{enrol_from_image, load_join_addresses};
pub use key_file::{KeyOptions, write_key_file};
use messages::{CHANGE_PATH, ChangeRequest, VIEW_PATH, ViewRequest, ViewResponse};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Create the operator's key, which signs invitations, revocations and templates
    Init(key_file::InitOptions),
    /// Create an invitation that enrols any number of boxes, or close one
    Invite(enrolment::InviteOptions),
    /// Enrol this box with an invitation; works offline
    Join(enrolment::JoinOptions),
    /// List the enrolled boxes
    Members(ClientOptions),
    /// Exclude a box from the mesh, permanently
    Revoke(membership::RevokeOptions),
    /// Publish and manage the texts whose state boxes share
    #[command(subcommand)]
    Template(template::Command),
}

/// The options of every command that changes the building.
#[derive(Args)]
pub(crate) struct ChangeOptions {
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    key_options: KeyOptions,
    #[command(flatten)]
    client_options: ClientOptions,
}

impl ChangeOptions {
    fn connect(&self) -> anyhow::Result<(Operator, Client)> {
        Ok((
            self.key_options.load_operator()?,
            self.client_options.connect()?,
        ))
    }
}

pub(crate) async fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Init(options) => key_file::create_key(options, output),
        Command::Invite(options) => enrolment::run_invite(options, output),
        Command::Join(options) => enrolment::join_mesh(options, output).await,
        Command::Members(options) => membership::list_members(&options, output),
        Command::Revoke(options) => membership::revoke_box(options, output),
        Command::Template(command) => template::run_command(command, output),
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
    let request = ViewRequest {
        scope,
        requires_catch_up: true,
    };
    let view = run_with_progress(
        "Waiting until the box has compared its records with two others",
        || request_view(client, &request),
    )?;
    check_operator(&view, operator)?;
    Ok(view)
}

fn request_view(client: &Client, request: &ViewRequest) -> anyhow::Result<MeshView> {
    let response: ViewResponse = client.exchange_json(VIEW_PATH, request)?;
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
    let result = run_with_progress(
        "Waiting until three boxes (or all, if fewer) have saved the change",
        || client.post_json(CHANGE_PATH, &request),
    );
    result
        .map(drop)
        .map_err(|error| error.context("the change is not confirmed, but may still take effect"))
}
