//! `kvmesh members`, `kvmesh revoke` and `kvmesh invite --close`.

use std::collections::BTreeSet;

use anyhow::{bail, ensure};
use clap::Args;
use kvmesh_core::identity::PublicKey;
use kvmesh_net::mesh::{Member, MeshView, ViewScope};
use serde_json::json;

use super::{ChangeOptions, check_operator, fetch_current_view, fetch_view, submit_change};
use crate::client::ClientOptions;
use crate::label::{create_sort_key, find_duplicates};
use crate::terminal::{Output, format_table};

/// The length of an ID in `kvmesh members`. A shorter prefix could be meant as a label.
const MIN_ID_PREFIX_LENGTH: usize = 8;

#[derive(Args)]
pub struct RevokeOptions {
    /// The box's label or ID, as `kvmesh members` lists them
    #[arg(value_name = "LABEL_OR_ID")]
    target: String,
    #[command(flatten)]
    change_options: ChangeOptions,
}

fn matches_id_prefix(id: &PublicKey, prefix: &str) -> bool {
    prefix.len() >= MIN_ID_PREFIX_LENGTH && id.to_string().starts_with(prefix)
}

/// A second box under one label is either a replaced box or an impostor.
fn warn_of_duplicate_labels(view: &MeshView) {
    for label in find_duplicates(view.get_members().iter().map(|member| &*member.label)) {
        eprintln!(
            "warning: several boxes have the label {label:?}; `kvmesh status` on the right one shows its ID, so revoke the others"
        );
    }
}

pub fn list_members(options: &ClientOptions, output: Output) -> anyhow::Result<()> {
    let view = fetch_view(&options.connect()?, ViewScope::Members)?;
    let mut members = view.get_members().to_vec();
    members.sort_by_cached_key(|member| create_sort_key(&member.label));
    let mut table = vec![["LABEL", "ID", "ADDRESS", "INVITATION"].map(String::from)];
    let mut entries = Vec::new();
    for member in &members {
        let Member {
            id,
            label,
            address,
            fingerprint,
            invitation,
        } = &**member;
        let is_closed = view.is_invitation_closed(invitation);
        let invitation_state = if is_closed { "closed" } else { "open" };
        table.push([
            label.clone(),
            format!("{id:?}"),
            address.to_string(),
            format!("{invitation:?} ({invitation_state})"),
        ]);
        entries.push(json!({
            "id": id, "label": label, "address": address, "fingerprint": fingerprint,
            "invitation": invitation, "is_invitation_closed": is_closed,
        }));
    }
    output.print_result(
        entries,
        &format!("{}\nBoxes: {}", format_table(&table), members.len()),
    )?;
    warn_of_duplicate_labels(&view);
    Ok(())
}

pub fn close_invitation(
    id_prefix: &str,
    options: &ChangeOptions,
    output: Output,
) -> anyhow::Result<()> {
    let (operator, client) = options.connect()?;
    let view = fetch_current_view(&client, &operator, ViewScope::Members)?;
    let members = view.get_members();
    let invitations = members.iter().map(|member| member.invitation);
    let matches: Vec<_> = invitations
        .filter(|id| matches_id_prefix(id, id_prefix))
        .collect();
    let box_count = matches.len();
    // A full ID needs no member, so that an unused invitation can be closed.
    let id = match (
        id_prefix.parse::<PublicKey>(),
        BTreeSet::from_iter(&matches).len(),
    ) {
        (Ok(id), _) => id,
        (_, 1) => matches[0],
        (_, count) => bail!(
            "{count} invitations in `kvmesh members` match {id_prefix:?}; pass the invitation file or its full ID"
        ),
    };
    warn_of_duplicate_labels(&view);
    let question =
        format!("Boxes that have joined with this invitation: {box_count}. Admit no others?");
    options.confirmation.require_answer(&question)?;
    submit_change(&client, &operator.sign_invitation_closure(&view, id)?)?;
    output.print_result(
        json!({"invitation": id, "admitted_box_count": box_count}),
        &format!("Closed the invitation {id:?}. Boxes admitted: {box_count}."),
    )
}

pub fn revoke_box(options: RevokeOptions, output: Output) -> anyhow::Result<()> {
    let (operator, client) = options.change_options.connect()?;
    // Catching up could need the very box that is gone, and a revocation rolls nothing back.
    let view = fetch_view(&client, ViewScope::Members)?;
    check_operator(&view, &operator)?;
    let (target, members) = (&options.target, view.get_members());
    let matches: Vec<_> = (members.iter())
        .filter(|member| member.label == *target || matches_id_prefix(&member.id, target))
        .collect();
    // A full ID needs no listed member, so that an unconfirmed revocation can be repeated.
    let (id, member) = match (target.parse(), &matches[..]) {
        (Ok(id), _) => (id, members.iter().find(|member| member.id == id)),
        (_, [member]) => (member.id, Some(*member)),
        (_, []) => bail!("no box has the label or ID {target:?}; see `kvmesh members`"),
        _ => {
            let ids: Vec<_> = matches
                .iter()
                .map(|member| format!("{} at {}", member.id, member.address))
                .collect();
            bail!(
                "{} boxes match {target:?}; pass one ID:\n{}",
                ids.len(),
                ids.join("\n")
            );
        }
    };
    ensure!(
        id != view.box_id,
        "a box cannot spread its own revocation; pass the --url of another box"
    );
    let label = member.map(|member| &member.label);
    let description = label.map_or(format!("the box {id:?}"), |label| {
        format!("the box {id:?} of {label:?}")
    });
    let question = format!("Revoke {description} permanently?");
    options
        .change_options
        .confirmation
        .require_answer(&question)?;
    submit_change(&client, &operator.sign_revocation(id)?)
        .map_err(|error| anyhow::anyhow!("{error:#}; to repeat it, run `kvmesh revoke {id}`"))?;
    if let Some(member) = member.filter(|member| !view.is_invitation_closed(&member.invitation)) {
        eprintln!(
            "warning: a copy of its invitation can enrol it again until you run `kvmesh invite --close {:?}`",
            member.invitation
        );
    }
    output.print_result(
        json!({"id": id, "label": label, "is_revoked": true}),
        &format!("Revoked {description}."),
    )
}
