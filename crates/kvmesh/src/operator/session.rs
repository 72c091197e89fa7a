//! The exchange with the box through which the operator changes the building.

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use kvmesh_core::identity::PublicKey;
use kvmesh_net::mesh::{
    KnownMembers, MeshError, MeshView, Operator, REPLICA_COUNT, SignedChange, TemplateEdit,
    ViewScope,
};

use super::KeyOptions;
use super::history::{History, warn_if_unsaved};
use super::messages::{CHANGE_PATH, ChangeRequest, VIEW_PATH, ViewRequest, ViewResponse};
use crate::client::{Client, ClientOptions};
use crate::terminal::{Confirmation, run_with_progress};

const LOST_MEMBERS_ADVICE: &str = "it finds the others once its mesh.join_addresses has the address of one; \
    only if it already lists the whole building, pass --accept-members";

/// The options of every command that changes the building.
#[derive(Args)]
pub struct ChangeOptions {
    #[command(flatten)]
    pub confirmation: Confirmation,
    /// Continue although the box may have lost part of the member list
    #[arg(long)]
    accept_members: bool,
    #[command(flatten)]
    pub key_options: KeyOptions,
    #[command(flatten)]
    pub client_options: ClientOptions,
}

pub struct Session {
    pub operator: Operator,
    pub client: Client,
    pub history: History,
    pub members_view: MeshView,
    known_members: KnownMembers,
}

impl Session {
    /// Fails if the box belongs to another operator, or would confirm changes with too few others.
    pub fn open(options: &ChangeOptions, requires_catch_up: bool) -> anyhow::Result<Self> {
        let operator = options.key_options.load_operator()?;
        let history = History::new(&options.key_options.get_path()?);
        let client = options.client_options.connect()?;
        let view = run_with_progress(
            "Waiting up to 60 s until the box has compared its records with two others",
            || request_view(&client, ViewScope::Members, requires_catch_up),
        )?;
        check_operator(view.operator, &operator)?;
        let known_members = match history.load_known_members() {
            _ if options.accept_members => {
                warn_if_unsaved(
                    history.update_known_members(|members| *members = KnownMembers::default()),
                );
                KnownMembers::default()
            }
            Some(known_members) => known_members,
            None => {
                ensure!(
                    !is_possibly_blank(&view)
                        || fetch_view(&client, ViewScope::Templates)?.has_operator_records(),
                    "the box lists only {} of the building's boxes and no earlier change, so it may not have joined yet; {LOST_MEMBERS_ADVICE}",
                    view.get_members().len()
                );
                KnownMembers::default()
            }
        };
        known_members.check_quorum(&view).map_err(add_advice)?;
        remember_members(&history, &view);
        Ok(Self {
            operator,
            client,
            history,
            members_view: view,
            known_members,
        })
    }

    /// Fails if closing `invitation` would expel a box that this computer has seen.
    pub fn check_closure(&self, invitation: &PublicKey) -> anyhow::Result<()> {
        (self
            .known_members
            .check_closure(&self.members_view, invitation))
        .map_err(add_advice)
    }

    pub fn submit_change(&self, change: &SignedChange) -> anyhow::Result<()> {
        run_with_progress(
            "Waiting up to 60 s until three boxes have saved the change; `kvmesh status --building` lists those that are off",
            || submit_change(&self.client, change),
        )?;
        let member_count = self.members_view.get_members().len();
        if member_count < REPLICA_COUNT {
            eprintln!(
                "warning: copies of this change: only {member_count}, because no other box has joined"
            );
        }
        Ok(())
    }
}

/// A box with a new disk looks like the first box of a new mesh.
fn is_possibly_blank(members_view: &MeshView) -> bool {
    members_view.get_members().len() < REPLICA_COUNT && !members_view.has_operator_records()
}

/// Adds the boxes of `members_view` to those that a box must list before it confirms a change.
pub fn remember_members(history: &History, members_view: &MeshView) {
    if is_possibly_blank(members_view) && history.load_known_members().is_none() {
        return;
    }
    warn_if_unsaved(history.update_known_members(|members| members.update(members_view)));
}

fn add_advice(error: MeshError) -> anyhow::Error {
    anyhow!("{error}; {LOST_MEMBERS_ADVICE}")
}

pub fn check_operator(box_operator: PublicKey, operator: &Operator) -> anyhow::Result<()> {
    ensure!(
        box_operator == operator.public_key(),
        "the box belongs to the operator {box_operator:?}, but the key is that of {:?}; pass the right --operator-key",
        operator.public_key()
    );
    Ok(())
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
        let view = request_view(&client, ViewScope::Template(name.clone()), true)?;
        submit_change(
            &client,
            &operator.sign_template_edit(&view, &name, edit, 0)?,
        )
    };
    tokio::task::spawn_blocking(publish).await?
}

/// Returns the box's records as they are, which works while its peers are down.
pub fn fetch_view(client: &Client, scope: ViewScope) -> anyhow::Result<MeshView> {
    request_view(client, scope, false)
}

fn request_view(
    client: &Client,
    scope: ViewScope,
    requires_catch_up: bool,
) -> anyhow::Result<MeshView> {
    Ok(request_view_with_records(client, scope, requires_catch_up)?.0)
}

/// Also returns the signed records of the view. Submitting them confirms them without a new version.
pub fn request_view_with_records(
    client: &Client,
    scope: ViewScope,
    requires_catch_up: bool,
) -> anyhow::Result<(MeshView, Vec<u8>)> {
    let response: ViewResponse = client.exchange_json(
        VIEW_PATH,
        &ViewRequest {
            scope,
            requires_catch_up,
        },
    )?;
    let mut encoded = hex::decode(response.view_hex)?;
    let view = MeshView::decode(response.operator, &encoded)?;
    // An encoded view is the box's ID, followed by the records.
    let records = encoded.split_off(view.box_id.0.len());
    Ok((view, records))
}

fn submit_change(client: &Client, change: &SignedChange) -> anyhow::Result<()> {
    let request = ChangeRequest {
        records_hex: hex::encode(&change.encoded),
    };
    let result = client.post_json(CHANGE_PATH, &request);
    result
        .map(drop)
        .context("the change is not confirmed, but may still take effect")
}
