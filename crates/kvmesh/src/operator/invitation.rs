//! `kvmesh invite`: creates, lists and closes invitations.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use clap::Args;
use kvmesh_core::identity::PublicKey;
use kvmesh_log::ZoneId;
use kvmesh_log::quorum::{ActiveSets, compute_read_size};
use kvmesh_net::mesh::{Invitation, Member, MeshView};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::journal::{Journal, warn_if_unsaved};
use super::kept_names::{LeavingNames, list_departed_authors, reopen_lists};
use super::membership::{find_member, matches_id_prefix, warn_of_duplicate_labels};
use super::requests::fetch_snapshot;
use super::session::{ChangeOptions, OperatorSession};
use super::site::{Site, ZoneOption, select_reachable_zones};
use super::zone::register_invitation;
use crate::config::{DEFAULT_HTTP_PORT, parse_join_address};
use crate::label::create_sort_key;
use crate::secret_file::{
    INVITATION_HEADER, ZONE_INVITATION_HEADER, has_header, read_secret_file, write_secret_file,
};
use crate::status::local::LocalStatus;
use crate::terminal::{Output, run_with_progress, sanitize_text};
use crate::text_file::read_text_file;
use crate::viewer::ViewerOptions;

const MAX_KEEP_FILE_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub struct InvitationFile {
    pub invitation: Invitation,
    pub join_addresses: Vec<SocketAddr>,
}

#[derive(Args)]
#[command(after_help = "Examples:
  kvmesh invite /media/usb/invitation --join-address 192.0.2.1
  kvmesh invite /media/usb/east --zone east --join-address 198.51.100.1
  kvmesh invite --close /media/usb/invitation")]
pub struct InviteOptions {
    /// The invitation file to create
    #[arg(required_unless_present_any = ["close", "list"])]
    file: Option<PathBuf>,
    /// A box with a fixed address that new boxes contact first; may be repeated [default port: 11436]
    #[arg(long, value_name = "HOST[:PORT]", value_parser = parse_join_address)]
    join_address: Vec<SocketAddr>,
    /// List the invitations that a box has used or this computer has created
    #[arg(long, conflicts_with_all = ["file", "join_address", "close"])]
    list: bool,
    /// Close an invitation for good: the boxes that have joined with it stay, and no others can join
    #[arg(long, value_name = "FILE_OR_ID", conflicts_with_all = ["file", "join_address"])]
    close: Option<String>,
    /// After a misuse, keep only the boxes in FILE: one label or ID per line
    #[arg(long, value_name = "FILE", requires = "close", conflicts_with_all = ["file", "list"])]
    keep: Option<PathBuf>,
    /// Close the invitation even if it admits no box, such as an unused one
    #[arg(long, requires = "close", conflicts_with_all = ["file", "list"])]
    allow_empty: bool,
    /// Close a whole ID that `kvmesh invite --list` does not list, such as another computer's unused invitation
    #[arg(long, requires = "close", conflicts_with_all = ["file", "list"])]
    allow_unlisted: bool,
    /// Also end the named templates of the expelled boxes; otherwise their neighbors keep them
    #[arg(long, requires = "keep")]
    remove_names: bool,
    #[command(flatten)]
    zone: ZoneOption,
    #[command(flatten)]
    change_options: ChangeOptions,
}

impl InvitationFile {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let file: Self = if has_header(path, ZONE_INVITATION_HEADER)? {
            let (mut file, zone): (Self, _) = read_secret_file(path, ZONE_INVITATION_HEADER)?;
            file.invitation.zone = zone;
            file
        } else {
            read_secret_file(path, INVITATION_HEADER)?
        };
        ensure!(
            file.invitation.is_valid(),
            "{} has an invalid signature; ask the operator for another",
            path.display()
        );
        Ok(file)
    }

    fn save(&self, path: &Path) -> anyhow::Result<()> {
        match self.invitation.zone {
            ZoneId::FIRST => write_secret_file(path, INVITATION_HEADER, self),
            zone => write_secret_file(path, ZONE_INVITATION_HEADER, &(self, zone)),
        }
    }
}

pub fn run_invite(options: InviteOptions, output: Output) -> anyhow::Result<()> {
    match (&options.file, &options.close) {
        (Some(path), _) => create_invitation(path, &options, output),
        (_, Some(file_or_id)) => close_invitation(file_or_id, &options, &[], output),
        _ => list_invitations(
            &options.change_options.viewer_options,
            &options.zone,
            output,
        ),
    }
}

fn create_invitation(path: &Path, options: &InviteOptions, output: Output) -> anyhow::Result<()> {
    ensure!(!path.exists(), "{} exists; name a new file", path.display());
    let key_options = &options.change_options.viewer_options.key_options;
    let operator = key_options.load_operator()?;
    // The command works offline, so a box that does not answer is no error.
    let client_options = &options.change_options.viewer_options.client_options;
    let fetch_status = || client_options.connect()?.fetch_status();
    if client_options.url.is_some()
        && let Ok(LocalStatus {
            membership: Some(membership),
            ..
        }) = run_with_progress("Comparing the key with that of the box", fetch_status)
        && membership.operator != operator.public_key()
    {
        eprintln!(
            "warning: the box belongs to the operator {:?}, so a box that takes this invitation leaves that building; \
             unless you are replacing a lost key, restore the building's with `kvmesh init --restore`",
            membership.operator
        );
    }
    if options
        .join_address
        .iter()
        .any(|address| address.port() == DEFAULT_HTTP_PORT)
    {
        eprintln!(
            "warning: {DEFAULT_HTTP_PORT} is the default HTTP port; without a port, a join address uses the mesh's"
        );
    }
    let (zone, needs_registration) = match &options.zone.zone_name {
        Some(name) if ZoneId::from_name(name) != ZoneId::FIRST => {
            (Site::fetch(client_options)?.find_zone(name)?.0, true)
        }
        // A command through a box of the first zone lists that zone's new gateways itself.
        Some(_) => {
            let site = Site::fetch(client_options);
            let is_foreign = site.is_ok_and(|site| site.snapshot.zone != ZoneId::FIRST);
            (ZoneId::FIRST, is_foreign)
        }
        None => (ZoneId::FIRST, false),
    };
    let mut file = InvitationFile {
        invitation: operator.create_zone_invitation(rand::random(), zone),
        join_addresses: options.join_address.clone(),
    };
    if needs_registration {
        let session = OperatorSession::open(&options.change_options, true)?;
        file.join_addresses =
            register_invitation(&session, &file.invitation, &file.join_addresses)?;
    }
    let id = file.invitation.id();
    if file.join_addresses.is_empty() {
        eprintln!(
            "warning: without --join-address, each box needs mesh.join_addresses in its configuration"
        );
    }
    file.save(path)?;
    warn_if_unsaved(
        key_options
            .open_journal()?
            .select_zone(zone)
            .save_invitation(id, path),
    );
    let text = format!(
        "Wrote the invitation {id:?} to {}, with the join addresses {:?}.\n\
         Anyone with this file can enrol a box until you run `kvmesh invite --close {id}`.",
        path.display(),
        file.join_addresses
    );
    output.print_result(
        json!({"invitation": id, "file": path, "site": operator.public_key()}),
        &text,
    )
}

/// Returns the number of boxes of each invitation that `view` or `journal` knows.
pub fn count_boxes(view: &MeshView, journal: &Journal) -> BTreeMap<PublicKey, usize> {
    let mut counts: BTreeMap<_, _> = journal
        .load_invitations()
        .into_keys()
        .map(|id| (id, 0))
        .collect();
    for member in view.get_members().iter() {
        *counts.entry(member.invitation).or_default() += 1;
    }
    counts
}

/// Keeps each invitation of `view` known after the revocation of its last box.
pub fn record_invitations(journal: &Journal, view: &MeshView) {
    let known_invitations = journal.load_invitations();
    for id in count_boxes(view, journal).into_keys() {
        if !known_invitations.contains_key(&id) {
            warn_if_unsaved(journal.save_invitation(id, Path::new("")));
        }
    }
}

fn list_invitations(
    options: &ViewerOptions,
    zone: &ZoneOption,
    output: Output,
) -> anyhow::Result<()> {
    let site = Site::fetch(&options.client_options)?;
    let mut table = vec![["ZONE", "ID", "STATE", "BOXES", "FILE"].map(String::from)];
    let mut entries = Vec::new();
    for (zone, snapshot) in select_reachable_zones(site.fetch_zones(zone)?)? {
        let view = snapshot.members_view;
        let journal = options
            .key_options
            .open_journal()?
            .select_zone(snapshot.zone);
        let paths = journal.load_invitations();
        for (id, box_count) in count_boxes(&view, &journal) {
            let (is_closed, path) = (view.is_invitation_closed(&id), paths.get(&id));
            let state = if is_closed { "closed" } else { "open" };
            table.push([
                zone.name.clone(),
                format!("{id:?}"),
                state.to_owned(),
                box_count.to_string(),
                path.cloned().unwrap_or_default(),
            ]);
            entries.push(json!({
                "invitation": id, "is_closed": is_closed, "box_count": box_count, "file": path, "zone": zone.name,
            }));
        }
    }
    output.print_result(entries, &site.format_table(&table))
}

fn find_invitation_zone(file_or_id: &str, options: &InviteOptions) -> anyhow::Result<ZoneId> {
    let viewer_options = &options.change_options.viewer_options;
    if file_or_id.parse::<PublicKey>().is_err() && Path::new(file_or_id).exists() {
        return Ok(InvitationFile::load(file_or_id.as_ref())?.invitation.zone);
    }
    let site = Site::fetch(&viewer_options.client_options)?;
    site.search_zones(&options.zone, file_or_id, true, |zone| {
        let mut ids = zone.zone.invitations.clone();
        if let Ok(journal) = viewer_options.key_options.open_journal() {
            ids.extend(journal.select_zone(zone.id).load_invitations().into_keys());
        }
        if let Ok(snapshot) = &zone.snapshot {
            ids.extend(
                snapshot
                    .members_view
                    .get_members()
                    .iter()
                    .map(|member| member.invitation),
            );
        }
        ids.iter().any(|id| matches_id_prefix(id, file_or_id))
    })
}

fn find_invitation(
    file_or_id: &str,
    session: &OperatorSession,
    allows_unlisted: bool,
) -> anyhow::Result<PublicKey> {
    let box_counts = count_boxes(&session.members_view, &session.journal);
    if let Ok(id) = file_or_id.parse() {
        ensure!(
            box_counts.contains_key(&id)
                || session.members_view.is_invitation_closed(&id)
                || allows_unlisted,
            "nothing was changed: no listed invitation has the ID {id}; compare it with `kvmesh invite --list --json`, \
             or pass --allow-unlisted for another computer's unused invitation"
        );
        return Ok(id);
    }
    if Path::new(file_or_id).exists() {
        let invitation = InvitationFile::load(file_or_id.as_ref())?.invitation;
        let operator = session.operator.key_pair().public_key();
        ensure!(
            invitation.operator() == operator,
            "nothing was changed: {file_or_id} is from the operator {:?}, not {operator:?}; \
             close it with its own --operator-key, through a box that has that key",
            invitation.operator()
        );
        return Ok(invitation.id());
    }
    match box_counts
        .into_keys()
        .filter(|id| matches_id_prefix(id, file_or_id))
        .collect::<Vec<_>>()[..]
    {
        [id] => Ok(id),
        _ => bail!(
            "{file_or_id:?} is neither a file nor the ID of one invitation; see `kvmesh invite --list`"
        ),
    }
}

fn close_invitation(
    file_or_id: &str,
    options: &InviteOptions,
    avoided_gateway_ids: &[PublicKey],
    output: Output,
) -> anyhow::Result<()> {
    let zone = Some(find_invitation_zone(file_or_id, options)?);
    let is_selective = options.keep.is_some();
    let mut session = OperatorSession::open_in_zone(
        &options.change_options,
        !is_selective,
        zone,
        avoided_gateway_ids,
    )?;
    if is_selective {
        // The boxes to expel may block the quorum, so the required read follows their selection.
        session.try_read_quorum(&[]);
        session.adopt_snapshot(fetch_snapshot(&session.client)?)?;
    }
    let view = &session.members_view;
    let id = find_invitation(file_or_id, &session, options.allow_unlisted)?;
    let mut members = view.get_members().to_vec();
    members.retain(|member| member.invitation == id);
    members.sort_by_cached_key(|member| create_sort_key(&member.label));
    let mut kept_ids: BTreeSet<_> = members.iter().map(|member| member.id).collect();
    if let Some(path) = &options.keep {
        let text = read_text_file(path, MAX_KEEP_FILE_BYTES)?;
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
        let listed_ids = lines
            .map(|line| Ok(find_member(view, line)?.id))
            .collect::<anyhow::Result<BTreeSet<_>>>()?;
        ensure!(
            !listed_ids.is_empty() || options.allow_empty,
            "nothing was changed: {} lists no box; write one label or ID per line, or pass --allow-empty to expel every box of this invitation",
            path.display()
        );
        ensure!(
            !view.is_invitation_closed(&id) || kept_ids.is_subset(&listed_ids),
            "the invitation is already closed, so its list is fixed; run `kvmesh revoke` for each box"
        );
        if options.remove_names && view.is_invitation_closed(&id) {
            // No record tells with which invitation an expelled box had joined.
            let mut authors = list_departed_authors(view, &session.register);
            authors.retain(|author| !view.records.is_revoked(author));
            ensure!(
                authors.is_empty(),
                "nothing was changed: the invitation is already closed, so --remove-names ends no name; the expelled boxes {authors:?} have names, \
                 which `kvmesh revoke ID --remove-names` ends"
            );
        }
        let expels_box = kept_ids.contains(&view.box_id) && !listed_ids.contains(&view.box_id);
        if expels_box && session.client.route.is_some() {
            let avoided_ids = [avoided_gateway_ids, &[view.box_id]].concat();
            return close_invitation(file_or_id, options, &avoided_ids, output);
        }
        ensure!(
            !expels_box,
            "a box cannot spread its own exclusion; add it to {}, or pass the --url of another box",
            path.display()
        );
        kept_ids.retain(|id| listed_ids.contains(id));
    } else {
        session.check_closure(&id)?;
        warn_of_duplicate_labels(view);
    }
    let is_kept = |member: &Member| kept_ids.contains(&member.id);
    let confirmation = options.change_options.confirmation;
    for (heading, should_be_kept) in [
        ("These boxes stay", true),
        ("These boxes are expelled", false),
    ] {
        let group = members
            .iter()
            .filter(|member| is_kept(member) == should_be_kept);
        let labels: Vec<_> = group.map(|member| sanitize_text(&member.label)).collect();
        if !labels.is_empty() && !confirmation.is_given {
            eprintln!("{heading}: {}", labels.join(", "));
        }
    }
    let box_count = kept_ids.len();
    // A box enrols offline, so no timeout can distinguish an unused invitation from an unlisted box.
    ensure!(
        box_count > 0 || options.allow_empty || view.is_invitation_closed(&id),
        "nothing was changed: closing the invitation {id:?} now would admit 0 boxes, and permanently exclude any that has just enrolled; \
         wait until `kvmesh members` lists the box, or pass --allow-empty if no box needs this invitation"
    );
    let expelled_members = members.iter().filter(|member| !is_kept(member));
    let expelled_ids = Vec::from_iter(expelled_members.map(|member| member.id));
    let mut names = LeavingNames::list(&session, expelled_ids.clone(), options.remove_names);
    confirmation.require_answer(&format!(
        "Admit these boxes ({box_count}) and no others, permanently?"
    ))?;
    if !view.is_invitation_closed(&id) {
        read_without_boxes(&mut session, &expelled_ids)?;
        // Another closure may exclude boxes that the question listed as staying.
        ensure!(
            !session.members_view.is_invitation_closed(&id),
            "nothing was changed: another command has closed the invitation {id:?}; check `kvmesh members`"
        );
        let mut new_members = session.members_view.get_members().to_vec();
        new_members
            .retain(|new| new.invitation == id && members.iter().all(|old| old.id != new.id));
        ensure!(
            is_selective || new_members.is_empty(),
            "nothing was changed: further boxes have joined with the invitation {id:?} ({}, such as {:?}); repeat the command, or pass --keep",
            new_members.len(),
            new_members[0].label
        );
        names.add_authors(new_members.iter().map(|member| member.id));
    }
    let view = &session.members_view;
    let mut closure = session.operator.sign_selective_closure(view, id, is_kept)?;
    // A box that was expelled keeps its key, and can return with another invitation.
    (closure.entries).extend(reopen_lists(&session, kept_ids)?);
    names.submit_change(&session, closure)?;
    let mut result = json!({"invitation": id, "admitted_box_count": box_count});
    names.extend_result(&mut result);
    output.print_result(
        result,
        &format!("Closed the invitation {id:?}. Boxes admitted: {box_count}."),
    )
}

/// Reads the quorum without `expelled_ids`. If the other members are too few, the closure replaces
/// the set, and the read is optional.
fn read_without_boxes(
    session: &mut OperatorSession,
    expelled_ids: &[PublicKey],
) -> anyhow::Result<()> {
    let active = ActiveSets::from_register(&session.register, session.zone);
    let mut excluded_ids = Vec::from_iter(active.collect_members());
    excluded_ids.retain(|id| expelled_ids.contains(id));
    match active.has_quorum(compute_read_size, |id| !excluded_ids.contains(id)) {
        true => session.read_quorum(&excluded_ids)?,
        false => session.try_read_quorum(&excluded_ids),
    }
    session.adopt_snapshot(fetch_snapshot(&session.client)?)
}
