//! `kvmesh quorum`: shows, updates and recovers the set of boxes that confirms changes.

use clap::{Args, Subcommand};
use futures::executor::block_on;
use kvmesh_log::quorum::{MIN_COPY_COUNT, compute_read_size, compute_write_size};
use kvmesh_net::operator::probe_quorum;
use serde_json::json;

use super::journal::warn_if_unsaved;
use super::requests::fetch_snapshot;
use super::session::{ChangeOptions, OperatorSession};
use super::site::{Site, ZoneOption, connect_to_zone};
use crate::client::{Client, ClientOptions};
use crate::label::create_sort_key;
use crate::terminal::{Output, format_table};

const UPDATE_MESSAGE: &str = "Waiting until the new quorum members have the log";

#[derive(Subcommand)]
pub enum Command {
    /// List the quorum's members, and whether they respond
    Show {
        #[command(flatten)]
        zone: ZoneOption,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Fill the quorum and replace its dead members, as every change does
    Update(QuorumOptions),
    /// Replace a quorum that is lost for good, and restore this computer's replica of the templates
    Recover(QuorumOptions),
}

#[derive(Args)]
pub struct QuorumOptions {
    #[command(flatten)]
    zone: ZoneOption,
    #[command(flatten)]
    change_options: ChangeOptions,
}

impl QuorumOptions {
    fn open_session(&self, reads_quorum: bool) -> anyhow::Result<OperatorSession> {
        let site = Site::fetch(&self.change_options.viewer_options.client_options)?;
        let zone = Some(site.select_zone(&self.zone)?);
        OperatorSession::open_in_zone(&self.change_options, reads_quorum, zone, &[])
    }
}

pub fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    let session = match command {
        Command::Show { zone, options } => {
            let site = Site::fetch(&options)?;
            let client = connect_to_zone(&options, &site.snapshot, site.select_zone(&zone)?, &[])?;
            return print_quorum(&client, output);
        }
        Command::Update(options) => update_quorum(&options)?,
        Command::Recover(options) => recover_quorum(&options)?,
    };
    warn_if_unsaved(session.update_replica());
    session.record_success();
    session.update_site(Default::default())?;
    print_quorum(&session.client, output)
}

fn update_quorum(options: &QuorumOptions) -> anyhow::Result<OperatorSession> {
    let session = options.open_session(true)?;
    session.restore_replica()?;
    session.wait_for_quorum(UPDATE_MESSAGE, || {
        block_on(session.operator.update_quorum(&session.client))
    })?;
    Ok(session)
}

fn recover_quorum(options: &QuorumOptions) -> anyhow::Result<OperatorSession> {
    let session = options.open_session(false)?;
    eprintln!(
        "Recover only if the silent quorum members are gone for good. If they are merely cut off, \
         the boxes on their side can miss your later changes without noticing it."
    );
    options
        .change_options
        .confirmation
        .require_answer("Replace the quorum with boxes that respond?")?;
    session.restore_replica()?;
    session.wait_for_quorum(UPDATE_MESSAGE, || {
        block_on(session.operator.recover_quorum(&session.client))
    })?;
    Ok(session)
}

fn print_quorum(client: &Client, output: Output) -> anyhow::Result<()> {
    let snapshot = fetch_snapshot(client)?;
    let boxes = snapshot.members_view.get_members();
    let (mut texts, mut results) = (Vec::new(), Vec::new());
    let tracker = block_on(probe_quorum(client, snapshot.get_active_sets()))?;
    for set in &tracker.active_sets().sets {
        let mut responsive_ids = set.members.clone();
        responsive_ids.retain(|id| tracker.is_counted(set, id));
        let mut members = Vec::new();
        for id in &set.members {
            let member = boxes.iter().find(|member| member.id == *id);
            members.push((
                member.map(|member| &*member.label),
                id,
                responsive_ids.contains(id),
            ));
        }
        members.sort_by_cached_key(|(label, ..)| label.map(create_sort_key));
        let mut table = vec![["LABEL", "ID", "STATE"].map(String::from)];
        let mut entries = Vec::new();
        for (label, id, is_responsive) in members {
            let state = match (label, is_responsive) {
                (_, true) => "responds",
                _ if tracker.is_voter(id).is_some() => "has yet to catch up",
                (Some(_), false) => "silent or cannot write",
                (None, false) => "revoked or not listed",
            };
            table.push([
                label.unwrap_or_default().to_owned(),
                format!("{id:?}"),
                state.to_owned(),
            ]);
            entries.push(json!({"id": id, "label": label, "is_responsive": is_responsive}));
        }
        let set_size = set.members.len();
        let (read_size, write_size) = (compute_read_size(set_size), compute_write_size(set_size));
        texts.push(format!(
            "{}\nResponding: {} of {set_size}. A read needs {read_size}, and a change {write_size}.",
            format_table(&table),
            responsive_ids.len()
        ));
        results.push(json!({"members": entries, "read_size": read_size, "write_size": write_size}));
    }
    match texts.len() {
        0 => {
            texts.push("No quorum is named. `kvmesh quorum update` or any change names one.".into())
        }
        1 => {}
        _ => texts.push(
            "All these sets count until `kvmesh quorum update` or any change replaces them.".into(),
        ),
    }
    let set_members = tracker.active_sets().collect_members();
    let has_excluded_box = boxes.iter().any(|member| {
        !set_members.contains(&member.id)
            && !snapshot
                .members_view
                .is_invitation_closed(&member.invitation)
    });
    if has_excluded_box && (1..MIN_COPY_COUNT).contains(&set_members.len()) {
        texts.push(
            "This quorum tolerates no failure, and a box with an open invitation may be unable to fill it. \
             Close that invitation with `kvmesh invite --close`."
                .into(),
        );
    }
    output.print_result(json!({"sets": results}), &texts.join("\n\n"))
}
