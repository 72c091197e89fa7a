//! `kvmesh members` and `kvmesh revoke`.

use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use kvmesh_core::identity::PublicKey;
use kvmesh_net::mesh::{Member, MeshView};
use serde_json::json;

use super::invitation::{count_boxes, record_invitations};
use super::kept_names::LeavingNames;
use super::requests::fetch_snapshot;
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
    /// Also end the named templates of the box; otherwise its neighbors keep them
    #[arg(long)]
    remove_names: bool,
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
    let view = fetch_snapshot(&options.client_options.connect()?)?.members_view;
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
            ..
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
    let mut session = OperatorSession::open(&options.change_options, false)?;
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
    let target_label = label.filter(|label| normalize_label(label) == normalize_label(target));
    read_before_revocation(&mut session, target_label, id)?;
    let view = &session.members_view;
    let description = label.map_or(format!("the box {id:?}"), |label| {
        format!("the box {id:?} of {label:?}")
    });
    let mut names = LeavingNames::list(&session, [id], options.remove_names);
    let change = session.operator.sign_revocation(id)?.into();
    let question = format!("Revoke {description} permanently?");
    options
        .change_options
        .confirmation
        .require_answer(&question)?;
    record_invitations(&session.journal, view);
    names
        .submit_change(&session, change)
        .with_context(|| format!("repeat `kvmesh revoke {id}`"))?;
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
    names.extend_result(&mut result);
    output.print_result(result, &format!("Revoked {description}."))
}

/// Reads the quorum without the box `id`. If `label` has selected that box, fails without a quorum,
/// or if the label has moved. A revocation by ID depends on nothing that the box could lack.
fn read_before_revocation(
    session: &mut OperatorSession,
    label: Option<&String>,
    id: PublicKey,
) -> anyhow::Result<()> {
    match label {
        Some(label) => session.read_quorum(&[id]).map_err(|error| {
            anyhow!(
                "{error}; if no box was relabeled, so that {label:?} is still the box {id:?}, you can instead run `kvmesh revoke {id}`"
            )
        })?,
        None => session.try_read_quorum(&[id]),
    }
    session.adopt_snapshot(fetch_snapshot(&session.client)?)?;
    if let Some(label) = label {
        let current_id = find_member(&session.members_view, label)?.id;
        ensure!(
            current_id == id,
            "nothing was changed: the label {label:?} has moved to the box {current_id:?}; check `kvmesh members`, and repeat this command"
        );
    }
    Ok(())
}
