//! `kvmesh members` and `kvmesh revoke`.

use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use kvmesh_core::identity::PublicKey;
use kvmesh_log::zones::{
    DeferredRevocation, Zone, list_deferred_revocations, sign_deferred_revocation,
};
use kvmesh_log::{Change, Entry, Key, Register, Value, ZoneId};
use kvmesh_net::mesh::{Member, MeshView};
use kvmesh_net::operator::ChangeError;
use serde_json::json;

use super::invitation::{count_boxes, record_invitations};
use super::kept_names::{LeavingNames, list_departed_authors, sign_list, sign_removal};
use super::requests::fetch_snapshot;
use super::session::{ChangeOptions, OperatorSession, record_members};
use super::site::{Site, ZoneOption, select_reachable_zones};
use crate::label::{create_sort_key, find_duplicates, normalize_label};
use crate::terminal::Output;
use crate::viewer::ViewerOptions;

/// The length of an ID in `kvmesh members`. A shorter prefix could be meant as a label.
const MIN_ID_PREFIX_LENGTH: usize = 8;

#[derive(Args)]
pub struct MembersOptions {
    #[command(flatten)]
    zone: ZoneOption,
    #[command(flatten)]
    viewer_options: ViewerOptions,
}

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
    zone: ZoneOption,
    #[command(flatten)]
    change_options: ChangeOptions,
}

impl RevokeOptions {
    /// Returns the command that repeats this one for the box `id`.
    fn format_command(&self, id: PublicKey) -> String {
        let option = if self.remove_names {
            " --remove-names"
        } else {
            ""
        };
        format!("kvmesh revoke {id}{option}")
    }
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

pub fn list_members(options: &MembersOptions, output: Output) -> anyhow::Result<()> {
    let key_options = &options.viewer_options.key_options;
    let site = Site::fetch(&options.viewer_options.client_options)?;
    let zones = select_reachable_zones(site.fetch_zones(&options.zone)?)?;
    let operator = key_options
        .load_operator()
        .map(|operator| operator.public_key());
    let mut table = vec![["ZONE", "LABEL", "ID", "ADDRESS", "INVITATION"].map(String::from)];
    let (mut entries, mut revoked_ids) = (Vec::new(), Vec::new());
    for (zone, snapshot) in &zones {
        let view = &snapshot.members_view;
        if operator
            .as_ref()
            .is_ok_and(|operator| *operator == view.operator)
        {
            record_members(
                &key_options.open_journal()?.select_zone(snapshot.zone),
                view,
                &snapshot.register,
                snapshot.zone,
            );
        }
        let mut members = view.get_members().to_vec();
        members.sort_by_cached_key(|member| create_sort_key(&member.label));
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
                zone.name.clone(),
                label.clone(),
                format!("{id:?}"),
                address.to_string(),
                format!("{invitation:?} ({invitation_state})"),
            ]);
            entries.push(json!({
                "id": id, "label": label, "address": address, "fingerprint": fingerprint,
                "invitation": invitation, "is_invitation_closed": is_closed, "zone": zone.name,
            }));
        }
        revoked_ids.extend(view.get_revoked_boxes());
    }
    let mut text = format!("{}\nBoxes: {}", site.format_table(&table), entries.len());
    if !revoked_ids.is_empty() {
        text += &format!("\nRevoked: {revoked_ids:?}");
    }
    output.print_result(entries, &text)?;
    for (_, snapshot) in &zones {
        warn_of_duplicate_labels(&snapshot.members_view);
    }
    Ok(())
}

fn list_matching_members(view: &MeshView, target: &str) -> Vec<Arc<Member>> {
    let (mut members, target) = (view.get_members().to_vec(), normalize_label(target));
    members.retain(|member| {
        normalize_label(&member.label) == target || matches_id_prefix(&member.id, &target)
    });
    members
}

/// Returns the one member whose label is `target`, or whose ID starts with it.
pub fn find_member(view: &MeshView, target: &str) -> anyhow::Result<Arc<Member>> {
    let members = view.get_members();
    let target = &normalize_label(target);
    let matches = list_matching_members(view, target);
    match &matches[..] {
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

/// Returns the revoked box, or the expelled box with names, whose ID starts with `target`.
fn find_former_member(view: &MeshView, register: &Register, target: &str) -> Option<PublicKey> {
    let ids = view.get_revoked_boxes().into_iter();
    (ids.chain(list_departed_authors(view, register))).find(|id| matches_id_prefix(id, target))
}

/// Opens a session in the zone of the box that `options` names, through any other box.
fn open_revocation_session(options: &RevokeOptions) -> anyhow::Result<OperatorSession> {
    let (target, change_options) = (&options.target, &options.change_options);
    let site = Site::fetch(&change_options.viewer_options.client_options)?;
    let find_gateway = |zone: &Zone| {
        let mut ids = zone
            .iter_gateway_ids()
            .chain(zone.excluded_ids.iter().copied());
        ids.find(|id| matches_id_prefix(id, target))
    };
    let is_id =
        target.len() >= MIN_ID_PREFIX_LENGTH && target.bytes().all(|byte| byte.is_ascii_hexdigit());
    let zone = site.search_zones(&options.zone, target, is_id, |zone| {
        find_gateway(zone.zone).is_some()
            || zone.snapshot.as_ref().is_ok_and(|snapshot| {
                let view = &snapshot.members_view;
                !list_matching_members(view, target).is_empty()
                    || find_former_member(view, &snapshot.register, target).is_some()
            })
    })?;
    let mut gateway_id =
        Zone::from_register(&site.snapshot.register, zone).and_then(|zone| find_gateway(&zone));
    // Catching up could need the very box that is gone, and a revocation rolls nothing back.
    let open_session = |excluded_id: Option<PublicKey>| {
        OperatorSession::open_in_zone(change_options, false, Some(zone), excluded_id.as_slice())
    };
    let mut result = open_session(gateway_id);
    if let Ok(session) = &result
        && session.client.route.is_some()
        && let Ok(member) = find_member(&session.members_view, target)
        && member.id == session.members_view.box_id
    {
        gateway_id = Some(member.id);
        result = open_session(gateway_id);
    }
    match result {
        Err(error) if zone != site.snapshot.zone => {
            let id = match gateway_id {
                Some(id) => id,
                None => find_known_box(options, zone, &error)?,
            };
            change_options.confirmation.require_answer(&format!(
                "The zone of the box {id:?} is unreachable, or reachable only through that box. \
                 Disconnect it from the other zones now, and revoke it permanently once they reach its zone?"
            ))?;
            let session = OperatorSession::open(change_options, false)?;
            session.submit_addition(sign_deferral(&session, options, zone, id)?)?;
            Err(ChangeError::Unconfirmed(format!(
                "the other zones no longer admit the box, but its own has not revoked it: {error:#}. \
                 It does once another gateway responds. Repeat `{}` then, or now with the --url of a box in that zone",
                options.format_command(id)
            ))
            .into())
        }
        result => result,
    }
}

/// Returns the box of the unreachable `zone` whose ID `options` names. A label may have moved.
fn find_known_box(
    options: &RevokeOptions,
    zone: ZoneId,
    zone_error: &anyhow::Error,
) -> anyhow::Result<PublicKey> {
    let journal = (options.change_options.viewer_options.key_options).open_journal()?;
    let (mut ids, target) = (journal.select_zone(zone).list_known_ids()?, &options.target);
    ids.retain(|id| matches_id_prefix(id, target));
    match (&ids[..], target.parse()) {
        ([id], _) => Ok(*id),
        (_, Ok(id)) if options.allow_unlisted => Ok(id),
        _ => bail!(
            "nothing was changed: {zone_error:#}. Until the zone responds, pass an ID that `kvmesh members` has listed \
             on this computer instead of {target:?}, or a whole ID and --allow-unlisted"
        ),
    }
}

/// Signs the site-wide entries that carry the revocation of the box `id` through any gateway of `zone`.
fn sign_deferral(
    session: &OperatorSession,
    options: &RevokeOptions,
    zone: ZoneId,
    id: PublicKey,
) -> anyhow::Result<Change> {
    let (operator, register) = (&session.operator, &session.register);
    // On boxes of 0.8.0, a removal ends only the lists that it supersedes.
    let mut zone_register = session.load_zone_replica(zone)?;
    let revocations = list_deferred_revocations(register, zone).into_iter();
    zone_register.extend(
        revocations.flat_map(|(_, revocation)| {
            Entry::load(&operator.public_key(), &revocation.kept_names)
        }),
    );
    let list = match zone_register.get_effective(&Key::KeptNames(id)) {
        _ if options.remove_names => sign_removal(session, &zone_register, id)?,
        Some(list) => list.clone(),
        None => sign_list(session, &zone_register, id, Value::AllEntries)?,
    };
    let revocation = DeferredRevocation {
        record: operator.sign_revocation(id)?.encoded,
        kept_names: list.encoded().clone(),
    };
    let mut change = operator.sign_exclusion(register, zone, &[id])?;
    let entry = sign_deferred_revocation(operator.key_pair(), zone, id, revocation)?;
    change.entries.push(entry);
    Ok(change)
}

/// For a revocation that may have stayed on one gateway of `zone`, whose radio or card has failed.
fn defer_revocation(options: &RevokeOptions, zone: ZoneId, id: PublicKey) -> anyhow::Result<()> {
    let session = OperatorSession::open(&options.change_options, false)?;
    session.confirm_change(sign_deferral(&session, options, zone, id)?, None)
}

pub fn revoke_box(options: RevokeOptions, output: Output) -> anyhow::Result<()> {
    let mut session = open_revocation_session(&options)?;
    let (view, target) = (&session.members_view, &options.target);
    // An unconfirmed revocation can be repeated by ID.
    let revoked_id = find_former_member(view, &session.register, target);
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
    let mut description = label.map_or(format!("the box {id:?}"), |label| {
        format!("the box {id:?} of {label:?}")
    });
    if let Some(zone) = Zone::from_register(&session.register, session.zone) {
        description += &format!(" in the zone {:?}", zone.name);
    }
    let mut names = LeavingNames::list(&session, [id], options.remove_names);
    let change = session.operator.sign_revocation(id)?.into();
    let question = format!("Revoke {description} permanently?");
    options
        .change_options
        .confirmation
        .require_answer(&question)?;
    record_invitations(&session.journal, view);
    let result = names.submit_change(&session, change);
    if let Err(error) = &result
        && session.client.route.is_some()
        && !matches!(error.downcast_ref(), Some(ChangeError::Refused(_)))
        && let Err(error) = defer_revocation(&options, session.zone, id)
    {
        eprintln!("warning: the zone's other gateways may not get the revocation: {error:#}");
    }
    result.with_context(|| format!("repeat `{}`", options.format_command(id)))?;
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
