//! `kvmesh members` and `kvmesh revoke`.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{anyhow, bail, ensure};
use clap::Args;
use kvmesh_core::identity::PublicKey;
use kvmesh_net::mesh::{Member, MeshView, REPLICA_COUNT, ViewScope};
use serde_json::json;

use super::invitation::{count_boxes, record_invitations};
use super::journal::warn_if_unsaved;
use super::requests::fetch_view;
use super::session::{ChangeOptions, OperatorSession, record_members};
use crate::label::{create_sort_key, find_duplicates, normalize_label};
use crate::terminal::{Output, format_table};
use crate::viewer::ViewerOptions;

/// The length of an ID in `kvmesh members`. A shorter prefix could be meant as a label.
const MIN_ID_PREFIX_LENGTH: usize = 8;

#[derive(Args)]
pub struct RevokeOptions {
    /// The box's label or ID, as `kvmesh members` lists them
    #[arg(value_name = "LABEL_OR_ID")]
    target: String,
    /// Revoke a whole ID that `kvmesh members` does not list, such as that of a box that has not joined yet
    #[arg(long)]
    allow_unlisted: bool,
    #[command(flatten)]
    change_options: ChangeOptions,
}

pub fn matches_id_prefix(id: &PublicKey, prefix: &str) -> bool {
    prefix.len() >= MIN_ID_PREFIX_LENGTH && id.to_string().starts_with(prefix)
}

/// A second box under one label is either a replaced box or an impostor.
pub fn warn_of_duplicate_labels(view: &MeshView) {
    for label in find_duplicates(view.get_members().iter().map(|member| &*member.label)) {
        eprintln!(
            "warning: several boxes have the label {label:?}; `kvmesh status` on the right one shows its ID, so revoke the others"
        );
    }
}

pub fn list_members(options: &ViewerOptions, output: Output) -> anyhow::Result<()> {
    let view = fetch_view(&options.client_options.connect()?, ViewScope::Members)?;
    if (options.key_options.load_operator())
        .is_ok_and(|operator| operator.public_key() == view.operator)
    {
        record_members(&options.key_options.open_journal()?, &view);
    }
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
    let mut text = format!("{}\nBoxes: {}", format_table(&table), members.len());
    let revoked_ids = view.get_revoked_boxes();
    if !revoked_ids.is_empty() {
        text += &format!("\nRevoked: {revoked_ids:?}");
    }
    output.print_result(entries, &text)?;
    warn_of_duplicate_labels(&view);
    Ok(())
}

/// Returns the one member whose label is `target`, or whose ID starts with it.
pub fn find_member(view: &MeshView, target: &str) -> anyhow::Result<Arc<Member>> {
    let members = view.get_members();
    let target = &normalize_label(target);
    let matches: Vec<_> = (members.iter())
        .filter(|member| {
            normalize_label(&member.label) == *target || matches_id_prefix(&member.id, target)
        })
        .collect();
    match matches[..] {
        [member] => Ok(member.clone()),
        [] => match members
            .iter()
            .find(|member| normalize_label(&member.label).to_lowercase() == target.to_lowercase())
        {
            Some(member) => bail!(
                "no box has the label or ID {target:?}; did you mean {:?}?",
                member.label
            ),
            None => bail!(
                "no box has the label or ID {target:?}; see `kvmesh members`, which lists a revoked box by its ID alone"
            ),
        },
        _ => bail!(
            "several boxes match {target:?}; use one of the IDs {:?}. `kvmesh status --building` shows which does not answer",
            Vec::from_iter(matches.iter().map(|member| member.id))
        ),
    }
}

pub fn revoke_box(options: RevokeOptions, output: Output) -> anyhow::Result<()> {
    // Catching up could need the very box that is gone, and a revocation rolls nothing back.
    let session = OperatorSession::open(&options.change_options, false)?;
    let (view, target) = (&session.members_view, &options.target);
    // An unconfirmed revocation can be repeated by ID.
    let revoked_id =
        (view.get_revoked_boxes().into_iter()).find(|id| matches_id_prefix(id, target));
    let member = find_member(view, target);
    let (id, member) = match (member, target.parse().ok().or(revoked_id)) {
        (Ok(member), _) => (member.id, Some(member)),
        (Err(_), Some(id)) => (id, None),
        (Err(error), None) => return Err(error),
    };
    let invitations = count_boxes(view, &session.journal);
    ensure!(
        member.is_some() || !invitations.contains_key(&id),
        "nothing was changed: {id} is an invitation, not a box; run `kvmesh invite --close {id}`"
    );
    ensure!(
        member.is_some() || revoked_id.is_some() || options.allow_unlisted,
        "nothing was changed: no listed box has the ID {id}; compare it with `kvmesh members --json`, \
         or pass --allow-unlisted for a box that has not joined"
    );
    ensure!(
        id != view.box_id,
        "a box cannot spread its own revocation; pass the --url of another box"
    );
    let label = member.as_ref().map(|member| &member.label);
    let other_boxes =
        match label.is_some_and(|label| normalize_label(label) == normalize_label(target)) {
            true => check_label(&session, target, id)?,
            false => BTreeMap::new(),
        };
    let mut description = label.map_or(format!("the box {id:?}"), |label| {
        format!("the box {id:?} of {label:?}")
    });
    let mut change = session.operator.sign_revocation(id)?;
    for (label, id) in &other_boxes {
        description += &format!(" and the box {id:?} of {label:?}");
        let revocation = session.operator.sign_revocation(*id)?;
        change.encoded = [change.encoded, revocation.encoded].concat().into();
    }
    let question = format!("Revoke {description} permanently?");
    options
        .change_options
        .confirmation
        .require_answer(&question)?;
    record_invitations(&session.journal, view);
    session.submit_change(&change, None).map_err(|error| {
        let commands =
            (other_boxes.values().chain([&id])).map(|id| format!("`kvmesh revoke {id}`"));
        let commands = Vec::from_iter(commands).join(" and ");
        anyhow!("{error:#}; to repeat it, run {commands}")
    })?;
    if let Some(member) = member
        .as_ref()
        .filter(|member| !view.is_invitation_closed(&member.invitation))
    {
        eprintln!(
            "warning: a copy of its invitation can enrol it again until you run `kvmesh invite --close {}`",
            member.invitation
        );
    }
    let mut result = json!({"id": id, "label": label, "is_revoked": true});
    if !other_boxes.is_empty() {
        result["other_revoked_boxes"] = json!(other_boxes);
    }
    output.print_result(result, &format!("Revoked {description}."))
}

/// Fails unless `label` is still that of the box `id`. Returns the boxes that are revoked with it.
///
/// Boxes that do not respond may have exchanged their labels. That is harmless once the operator has
/// asked to revoke them all, so a label that cannot be checked waits for the others.
fn check_label(
    session: &OperatorSession,
    label: &str,
    id: PublicKey,
) -> anyhow::Result<BTreeMap<String, PublicKey>> {
    let mut other_boxes = session.journal.load_unchecked_labels()?;
    other_boxes.retain(|label, other_id| {
        *other_id != id
            && find_member(&session.members_view, label).is_ok_and(|member| member.id == *other_id)
    });
    if !other_boxes.is_empty() {
        // The operator may want to keep a box that has returned.
        let unreachable_ids = session.list_unreachable_boxes();
        other_boxes.retain(|_, other_id| unreachable_ids.contains(other_id));
    }
    // While a quorum of three remains without them, they need not be revoked together.
    if session.members_view.get_members().len() > other_boxes.len() + REPLICA_COUNT {
        other_boxes.clear();
    }
    // Saved first, because the operator may interrupt the wait.
    warn_if_unsaved(session.journal.save_unchecked_label(label, Some(id)));
    let excluded_ids = other_boxes.values().copied().chain([id]).collect();
    let current_view = session.fetch_members_without(excluded_ids).map_err(|error| {
        anyhow!(
            "nothing was changed: cannot check which box has the label {label:?}: {error:#}; \
             if other boxes are gone for good too, revoke each of them, and the last command also revokes {label:?}; \
             if no box was relabeled, you can instead run `kvmesh revoke {id}`"
        )
    })?;
    warn_if_unsaved(session.journal.clear_unchecked_labels());
    let labels = other_boxes.iter().map(|(label, id)| (&**label, *id));
    for (label, id) in labels.chain([(label, id)]) {
        let current_id = find_member(&current_view, label)?.id;
        ensure!(
            current_id == id,
            "nothing was changed: the label {label:?} has moved to the box {current_id:?}; check `kvmesh members`, and repeat this command"
        );
    }
    Ok(other_boxes)
}
