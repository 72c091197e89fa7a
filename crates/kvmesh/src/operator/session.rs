//! The checks and waits around the changes that one command makes through one box.

mod pacing;
mod zones;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use clap::Args;
use futures::executor::block_on;
use kvmesh_core::identity::PublicKey;
use kvmesh_log::legacy::import_closures;
use kvmesh_log::quorum::ActiveSets;
use kvmesh_log::roster::list_closures;
use kvmesh_log::templates::EditBase;
use kvmesh_log::zones::has_been_linked;
use kvmesh_log::{BlobRef, Change, Entry, Key, Register, SetPhase, Value, ZoneId};
use kvmesh_net::log::QUORUM_TIMEOUT;
use kvmesh_net::mesh::{
    KnownMembers, MeshError, MeshView, Operator, REPLICA_COUNT, Record, SignedChange,
};
use kvmesh_net::operator::{ChangeError, RemoteZone, Snapshot, read_quorum, restore_change};
use kvmesh_net::transport::MIN_PROTOCOL_VERSION;

use super::journal::{Journal, warn_if_unsaved};
use super::kept_names::{list_departed_authors, sign_list};
use super::progress::wait_for_quorum;
use super::replica::{PendingEntries, Replica};
use super::requests::{fetch_blob, fetch_snapshot};
use super::site::connect_for_change;
use crate::client::Client;
use crate::status::ProblemKind;
use crate::terminal::{Confirmation, run_with_progress};
use crate::viewer::ViewerOptions;

/// A poll of 600 boxes takes 20 s.
const POLL_TIMEOUT: Duration = Duration::from_secs(60);
/// Of a read without which the command continues.
const OPTIONAL_READ_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_LISTED_LABEL_COUNT: usize = 5;
const READ_MESSAGE: &str = "Waiting up to 60 s until the box has read the quorum";
const SAVE_MESSAGE: &str =
    "Waiting up to 60 s until the quorum and three boxes have saved the change";
const LOST_MEMBERS_ADVICE: &str = "it finds the others once its mesh.join_addresses has the address of one; \
    only if it already lists the whole building, pass --accept-members";

/// The options of every command that changes the building.
#[derive(Args, Clone)]
pub struct ChangeOptions {
    #[command(flatten)]
    pub confirmation: Confirmation,
    /// Continue although the box may have lost part of the member list
    #[arg(long)]
    accept_members: bool,
    /// Sign the change even if the box cannot read the quorum, and so may lack confirmed changes
    #[arg(long)]
    without_quorum: bool,
    #[command(flatten)]
    pub viewer_options: ViewerOptions,
    /// Whether any session of this command has submitted a change that may take effect.
    #[arg(skip)]
    has_submitted: Arc<AtomicBool>,
}

impl ChangeOptions {
    /// For a step that has changed nothing. Only before its first submission is that true of the command.
    fn create_refusal(&self, cause: String) -> ChangeError {
        match self.has_submitted.load(Ordering::Relaxed) {
            true => ChangeError::Failed(cause),
            false => ChangeError::Refused(cause),
        }
    }
}

pub struct OperatorSession {
    pub operator: Operator,
    pub client: Client,
    /// Of the box that answers `client`.
    pub zone: ZoneId,
    pub journal: Journal,
    pub members_view: MeshView,
    /// The entries of the box and of this computer, when the session opened.
    pub register: Register,
    /// `None` unless `client` has a route.
    remote_zone: Option<RemoteZone>,
    replica: Replica,
    /// The records that the box lacks. They precede each change, so that no revoked box receives or confirms it.
    missing_revocations: Vec<u8>,
    /// Those that a release up to 0.7.0 has saved on this computer.
    old_closures: Change,
    options: ChangeOptions,
    /// Whether it only repeats the change of another zone's session, which shows the progress.
    is_silent: bool,
}

impl OperatorSession {
    /// Fails if the box belongs to another operator, or would confirm changes with too few others.
    /// With `reads_quorum`, also fails unless it has every confirmed change.
    pub fn open(options: &ChangeOptions, reads_quorum: bool) -> anyhow::Result<Self> {
        let mut session = Self::open_in_zone(options, reads_quorum, None, &[])?;
        if reads_quorum {
            session.read_site()?;
        }
        Ok(session)
    }

    /// Like [`Self::open`], for a change of one zone. If the box is not in `zone`, a gateway of it
    /// that is not among `excluded_ids` takes its role.
    pub fn open_in_zone(
        options: &ChangeOptions,
        reads_quorum: bool,
        zone: Option<ZoneId>,
        excluded_ids: &[PublicKey],
    ) -> anyhow::Result<Self> {
        let (mut excluded_ids, mut first_error) = (excluded_ids.to_vec(), None);
        loop {
            let mut session = match Self::connect(options, zone, &excluded_ids) {
                Ok(session) => session,
                Err(error) => return Err(first_error.unwrap_or(error)),
            };
            // A gateway with a blank or old card, or a revoked one, must not block the others.
            match (session.check_box(reads_quorum), session.client.route) {
                (Ok(read_result), _) => {
                    read_result?;
                    session.warn_of_old_releases();
                    return Ok(session);
                }
                (Err(error), None) => return Err(error),
                (Err(error), Some(route)) => {
                    excluded_ids.push(route.gateway_id);
                    first_error.get_or_insert(error);
                }
            }
        }
    }

    fn connect(
        options: &ChangeOptions,
        zone: Option<ZoneId>,
        excluded_ids: &[PublicKey],
    ) -> anyhow::Result<Self> {
        let viewer_options = &options.viewer_options;
        let operator = viewer_options.key_options.load_operator()?;
        let journal = viewer_options.key_options.open_journal()?;
        let mut client = viewer_options.client_options.connect()?;
        let mut snapshot = fetch_snapshot(&client)?;
        check_operator(snapshot.members_view.operator, &operator)?;
        let zone = zone.unwrap_or(snapshot.zone);
        let remote_zone = RemoteZone::new(&snapshot, zone);
        if let Some(remote_zone) = &remote_zone {
            let options = &viewer_options.client_options;
            (client, snapshot) =
                connect_for_change(options, &snapshot, zone, remote_zone, excluded_ids)?;
            check_operator(snapshot.members_view.operator, &operator)?;
        }
        let journal = journal.select_zone(zone);
        Ok(Self {
            replica: Replica {
                directory: journal.get_replica_directory()?,
                operator: operator.public_key(),
                zone,
            },
            zone,
            remote_zone,
            operator,
            client,
            journal,
            members_view: snapshot.members_view,
            register: snapshot.register,
            missing_revocations: Vec::new(),
            old_closures: Change::default(),
            options: options.clone(),
            is_silent: false,
        })
    }

    /// Fails if the box is unfit for a change. The inner result is that of the quorum read.
    fn check_box(&mut self, reads_quorum: bool) -> anyhow::Result<Result<(), ChangeError>> {
        let replica = self.replica.load_register()?;
        let sets = replica.list_history(&Key::Quorum(self.zone)).into_iter();
        self.operator.known_sets = sets.cloned().collect();
        let read_quorum = |session: &Self| match reads_quorum {
            true => session.read_quorum(&[]),
            false => Ok(()),
        };
        let mut read_result = read_quorum(self);
        let snapshot = fetch_snapshot(&self.client)?;
        let known_sets = self.list_missing_changes(&snapshot, is_set_key)?;
        self.adopt_snapshot(snapshot)?;
        self.check_members()?;
        // A box with an old or blank card would otherwise confirm on a quorum that was replaced.
        if !known_sets.is_empty() {
            self.restore_changes(&known_sets)?;
            read_result = read_quorum(self);
            self.adopt_snapshot(fetch_snapshot(&self.client)?)?;
        }
        Ok(read_result)
    }

    /// Replaces [`Self::members_view`] and [`Self::register`].
    pub fn adopt_snapshot(&mut self, snapshot: Snapshot) -> anyhow::Result<()> {
        let known_revocations = self.journal.load_revocations()?;
        let operator = self.operator.public_key();
        let records = Vec::from_iter(Record::verify_all(&operator, &known_revocations).flatten());
        self.old_closures = import_closures(&operator, &records);
        self.register = self.merge_replica(snapshot.register)?;
        self.members_view = snapshot.members_view;
        self.members_view
            .merge_closures(&list_closures(&self.register));
        self.missing_revocations = self.members_view.merge_records(&known_revocations);
        Ok(())
    }

    fn check_members(&mut self) -> anyhow::Result<()> {
        let (view, journal) = (&self.members_view, &self.journal);
        ensure!(
            (view.get_members().iter()).any(|member| member.id == view.box_id),
            "the box at {} is revoked or expelled; pass the --url of a member",
            self.client.url
        );
        let revocations: Vec<_> = (view.get_revoked_boxes().into_iter())
            .map(|id| self.operator.sign_revocation(id))
            .collect::<Result<_, _>>()?;
        if !revocations.is_empty() {
            warn_if_unsaved(journal.save_revocations(&revocations));
        }
        if self.options.accept_members {
            return Ok(());
        }
        let known_members = journal.load_known_members(view, &self.register)?;
        ensure!(
            known_members.is_some() || !is_possibly_blank(view, &self.register, self.zone),
            "the box lists only {} of the building's boxes, and this computer has seen no member list, so the box may have a new or old card; {LOST_MEMBERS_ADVICE}",
            view.get_members().len()
        );
        if known_members.is_none() {
            self.print_unknown_quorum();
        }
        let known_members = known_members.unwrap_or_default();
        known_members.check_quorum(view).map_err(add_advice)?;
        self.operator.known_members = known_members.into();
        record_members(journal, view, &self.register, self.zone);
        Ok(())
    }

    /// To a computer without history, a set that a recovery has replaced looks like the present one.
    /// The command's own question follows.
    fn print_unknown_quorum(&self) {
        let ids = ActiveSets::from_register(&self.register, self.zone).collect_members();
        if ids.is_empty() {
            return;
        }
        let members = self.members_view.get_members();
        let quorum_members = members.iter().filter(|member| ids.contains(&member.id));
        eprintln!(
            "This computer has seen no member list. The box lists {} boxes, and the quorum {:?}. \
             If `kvmesh quorum recover` has replaced those, the building would not get your change.",
            members.len(),
            Vec::from_iter(quorum_members.map(|member| &member.label))
        );
    }

    /// Such boxes keep their templates, and keep serving a revoked box.
    fn warn_of_old_releases(&self) {
        let members = self.members_view.get_members();
        let old_members = members
            .iter()
            .filter(|member| member.protocol_version < MIN_PROTOCOL_VERSION);
        let labels: Vec<_> = old_members.map(|member| &member.label).collect();
        if !labels.is_empty() {
            eprintln!(
                "warning: this change does not reach the boxes that still run 0.7.0 or earlier ({}, such as {:?}); \
                 repeat it with that release's program through one of them, as the changelog's upgrade steps describe",
                labels.len(),
                &labels[..labels.len().min(MAX_LISTED_LABEL_COUNT)]
            );
        }
    }

    /// Fails if closing `invitation` would expel a box that this computer has seen.
    pub fn check_closure(&self, invitation: &PublicKey) -> anyhow::Result<()> {
        self.operator
            .known_members
            .check_closure(&self.members_view, invitation)
            .map_err(add_advice)
    }

    /// Resolves once the box has every confirmed change, or after a warning with `--without-quorum`.
    /// The read does not need the boxes `excluded_ids`, which are about to be revoked.
    pub fn read_quorum(&self, excluded_ids: &[PublicKey]) -> Result<(), ChangeError> {
        if self.options.without_quorum {
            self.try_read_quorum(excluded_ids);
            return Ok(());
        }
        self.wait_for_quorum(READ_MESSAGE, || {
            block_on(read_quorum(&self.client, QUORUM_TIMEOUT, excluded_ids))
        })
        .map_err(|error| match error {
            ChangeError::NoQuorum(cause) => format!(
                "{cause}. Until then, --without-quorum signs a change that may override a confirmed one"
            ),
            error => describe_cause(&error.into()),
        })
        .map_err(|cause| self.options.create_refusal(cause))
    }

    /// Like [`Self::read_quorum`] with `--without-quorum`.
    pub fn try_read_quorum(&self, excluded_ids: &[PublicKey]) {
        if let Err(error) = block_on(read_quorum(
            &self.client,
            OPTIONAL_READ_TIMEOUT,
            excluded_ids,
        )) {
            let cause = error.to_string();
            let cause = cause.split(';').next().unwrap_or_default();
            eprintln!("warning: the box may lack confirmed changes: {cause}");
        }
    }

    /// Returns what the box has after another read.
    pub fn read_snapshot(&self) -> anyhow::Result<Snapshot> {
        self.read_quorum(&[])?;
        fetch_snapshot(&self.client)
    }

    /// Returns the entries of the box after another read, and those of this computer.
    pub fn fetch_register(&self) -> anyhow::Result<Register> {
        self.merge_replica(self.read_snapshot()?.register)
    }

    /// Returns `None` if neither this computer nor the box has `blob`.
    pub fn read_blob(&self, blob: &BlobRef) -> anyhow::Result<Option<Bytes>> {
        match self.replica.read_blob(blob)? {
            None => fetch_blob(&self.client, blob),
            bytes => Ok(bytes),
        }
    }

    /// Polls every box. If that fails, returns no ID, because the result affects only speed.
    pub fn list_unreachable_boxes(&self) -> Vec<PublicKey> {
        let building = (self.options.viewer_options.poll_building(POLL_TIMEOUT))
            .inspect_err(|error| eprintln!("warning: cannot poll the boxes: {error:#}"));
        (building.into_iter().flat_map(|building| building.boxes))
            .filter(|status| {
                status.is_pending
                    || (status.problems.iter())
                        .any(|problem| problem.code == ProblemKind::Unreachable)
            })
            .map(|status| status.id)
            .collect()
    }

    /// Runs `operation`, and meanwhile prints `message` and the boxes that it waits for.
    pub fn wait_for_quorum<T>(&self, message: &str, operation: impl FnOnce() -> T) -> T {
        match (self.is_silent, self.client.route) {
            (true, _) => operation(),
            (false, Some(_)) => run_with_progress(message, operation),
            (false, None) => wait_for_quorum(&self.options.viewer_options, message, operation),
        }
    }

    /// Confirms `change`, its site-wide entries in every zone, and updates the quorum sets. The box
    /// refuses it if `base` is outdated. A [`ChangeError::Refused`] means that no change of this
    /// command can take effect.
    pub fn submit_change(&self, change: Change, base: Option<EditBase>) -> anyhow::Result<()> {
        let site_wide_part = change.select_site_wide_part();
        self.confirm_change(change, base)?;
        self.update_site(site_wide_part)
    }

    /// Whether this computer has signed the version and value of `head`. If not, even a command that
    /// changes nothing must sign them, to outrank an unconfirmed edit that no read has found.
    /// Signing them each time would let a periodic command grow the log without a limit.
    pub fn has_signed(&self, head: &Entry) -> bool {
        let (body, id) = (head.body(), self.journal.load_signed_id(&head.body().key));
        let entry = id.ok().flatten().and_then(|id| self.register.get(&id));
        entry.is_some_and(|entry| {
            entry.body().version == body.version && !entry.body().value.conflicts_with(&body.value)
        })
    }

    /// Whether the last read of the quorum may have failed.
    pub fn may_be_outdated(&self) -> bool {
        self.options.without_quorum
    }

    /// Like [`Self::submit_change`], in this zone alone.
    pub fn confirm_change(&self, change: Change, base: Option<EditBase>) -> anyhow::Result<()> {
        self.pace_change(&change, base.is_some())?;
        self.submit_to_box(change.clone(), base)?;
        Ok(self.verify_remote_confirmation(&change)?)
    }

    /// Like [`Self::confirm_change`], but it accepts a gateway's report without proof.
    fn submit_to_box(&self, change: Change, base: Option<EditBase>) -> anyhow::Result<()> {
        if base.is_some() {
            // The box may have been paused since the last read.
            self.read_quorum(&[])?;
        }
        self.restore_replica()
            .map_err(|error| self.options.create_refusal(describe_cause(&error)))?;
        // The change can take effect even if this command is interrupted.
        let (mut saved_part, mut pending) = (change.clone(), PendingEntries::default());
        saved_part
            .entries
            .retain(|entry| !is_roster_key(&entry.body().key));
        warn_if_unsaved(self.replica.save_pending_change(&saved_part, &mut pending));
        for entry in &change.entries {
            if let Key::Template(_) | Key::ClientProfile(_) | Key::Rollout(_) = entry.body().key
                && !self.register.contains(&entry.id())
            {
                warn_if_unsaved(self.journal.save_signed_id(entry));
            }
        }
        let result = self.wait_for_quorum(SAVE_MESSAGE, || {
            block_on(self.operator.submit_change(&self.client, &change, base))
        });
        if let Err(ChangeError::Refused(cause)) = result {
            pending.discard().with_context(|| {
                format!("the box refused the change ({cause}), but this computer's next one may submit it")
            })?;
            return Err(self.options.create_refusal(cause).into());
        }
        drop(pending);
        self.options.has_submitted.store(true, Ordering::Relaxed);
        match &result {
            Err(ChangeError::Failed(_)) => {}
            // A closure is saved only once a quorum has synchronized with its box, which may have lacked members.
            Err(_) => warn_if_unsaved(self.copy_entries(|key| !is_roster_key(key))),
            Ok(_) => warn_if_unsaved(self.update_replica()),
        }
        if let Some(error) = result?.quorum_error {
            eprintln!(
                "warning: the change is confirmed, but the quorum's members were not updated: {error}"
            );
        }
        if !change.records.is_empty() {
            let encoded = change.records.into();
            warn_if_unsaved(self.journal.save_revocations([&SignedChange { encoded }]));
        }
        self.record_success();
        let member_count = self.members_view.get_members().len();
        if member_count < REPLICA_COUNT && !self.is_silent {
            eprintln!(
                "warning: copies of this change: only {member_count}, because the mesh has no other box"
            );
        }
        Ok(())
    }

    /// With `--accept-members`, this computer adopts the member list and the sets of the box.
    pub fn record_success(&self) {
        if !self.options.accept_members {
            return;
        }
        warn_if_unsaved(self.journal.update_known_members(|members| {
            *members = KnownMembers::default();
            members.update(&self.members_view);
        }));
        let remove_other_sets = || {
            let register = fetch_snapshot(&self.client)?.register;
            let replica = self.replica.load_register()?;
            let sets = replica.iter().filter(|entry| is_set_key(&entry.body().key));
            sets.filter(|entry| !register.contains(&entry.id()))
                .try_for_each(|entry| self.replica.remove_entry(entry))
        };
        warn_if_unsaved(remove_other_sets());
    }

    /// Hands the box the revocations, the closures and then the other entries that only this computer has.
    pub fn restore_replica(&self) -> anyhow::Result<()> {
        let mut changes = Vec::new();
        let snapshot = fetch_snapshot(&self.client)?;
        if !self.missing_revocations.is_empty() {
            changes.push(Change {
                records: self.missing_revocations.clone(),
                entries: self.sign_missing_lists(&snapshot)?,
                ..Change::default()
            });
        }
        if !self
            .old_closures
            .entries
            .iter()
            .all(|entry| snapshot.register.contains(&entry.id()))
        {
            changes.push(self.old_closures.clone());
        }
        changes.extend(self.list_missing_changes(&snapshot, is_roster_key)?);
        changes.extend(self.list_missing_changes(&snapshot, |key| !is_roster_key(key))?);
        self.restore_changes(&changes)
    }

    /// Keeps the names of the boxes that only the program of 0.7.0 has revoked so far.
    fn sign_missing_lists(&self, snapshot: &Snapshot) -> anyhow::Result<Vec<Arc<Entry>>> {
        let register = self.merge_replica(snapshot.register.clone())?;
        let members = snapshot.members_view.get_members();
        let mut authors = list_departed_authors(&self.members_view, &register);
        authors.retain(|&author| {
            self.members_view.records.is_revoked(&author)
                && members.iter().any(|member| member.id == author)
                && register.list_heads(&Key::KeptNames(author)).is_empty()
        });
        let sign_open_list = |author| sign_list(self, &register, author, Value::AllEntries);
        authors.into_iter().map(sign_open_list).collect()
    }

    /// Returns this computer's entries for another `zone`.
    pub fn load_zone_replica(&self, zone: ZoneId) -> anyhow::Result<Register> {
        let directory = self.replica.directory.clone();
        Replica {
            directory,
            zone,
            ..self.replica
        }
        .load_register()
    }

    /// Copies the operator's entries and texts from the box.
    pub fn update_replica(&self) -> anyhow::Result<()> {
        self.copy_entries(|_| true)
    }

    fn copy_entries(&self, is_selected: fn(&Key) -> bool) -> anyhow::Result<()> {
        let register = fetch_snapshot(&self.client)?.register;
        let entries = register
            .iter()
            .filter(|entry| is_selected(&entry.body().key));
        let register = entries.cloned().collect();
        self.replica
            .merge_register(&register, |blob| fetch_blob(&self.client, blob))
    }

    fn merge_replica(&self, mut register: Register) -> anyhow::Result<Register> {
        let mut replica = self.replica.load_register()?;
        remove_unfinished_proposals(&mut replica, self.zone);
        let entries = replica.iter().chain(&self.old_closures.entries).cloned();
        register.extend(
            entries.filter(|entry| !(self.options.accept_members && is_set_key(&entry.body().key))),
        );
        Ok(register)
    }

    fn list_missing_changes(
        &self,
        snapshot: &Snapshot,
        is_selected: fn(&Key) -> bool,
    ) -> anyhow::Result<Vec<Change>> {
        let merged = self.merge_replica(snapshot.register.clone())?;
        // Without the revocation that it was signed with, such a list would end a member's names.
        let members = self.members_view.get_members();
        let is_list_of_member = |key: &Key| matches!(key, Key::KeptNames(author) if members.iter().any(|member| member.id == *author));
        let entries = merged.iter().filter(|entry| {
            let key = &entry.body().key;
            is_selected(key) && !is_list_of_member(key)
        });
        self.replica
            .list_missing_changes(&entries.cloned().collect(), snapshot)
    }

    pub fn restore_changes(&self, changes: &[Change]) -> anyhow::Result<()> {
        for change in changes {
            match block_on(restore_change(&self.client, change)) {
                // Only a dishonest box can have put an invalid entry into the replica.
                Err(error @ ChangeError::Refused(_)) if change.records.is_empty() => {
                    eprintln!(
                        "warning: the box refused an entry of this computer's replica: {error}"
                    );
                }
                Err(ChangeError::Refused(cause)) => Err(self.options.create_refusal(cause))?,
                result => result?,
            }
        }
        Ok(())
    }
}

/// Such a proposal would reactivate its parent, even if another set has since taken over from that.
/// A handover that still needs it has stored it on the boxes.
fn remove_unfinished_proposals(register: &mut Register, zone: ZoneId) {
    while let Some(proposal) = (register.list_heads(&Key::Quorum(zone)).iter()).find(|head| {
        matches!(head.body().value, Value::Members { phase, .. } if phase == SetPhase::Proposed)
    }) {
        register.remove(&proposal.id());
    }
}

/// Omits the claim that nothing was changed.
fn describe_cause(error: &anyhow::Error) -> String {
    match error.downcast_ref() {
        Some(ChangeError::Refused(cause)) => cause.clone(),
        _ => format!("{error:#}"),
    }
}

/// Whether `error` only lacks a confirmation. The box has the change, so later steps still apply.
pub fn is_unconfirmed(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ChangeError::Unconfirmed(_)))
}

fn is_roster_key(key: &Key) -> bool {
    matches!(key, Key::Roster(_))
}

fn is_set_key(key: &Key) -> bool {
    matches!(key, Key::Quorum(_))
}

/// A box with a new or old disk looks like the first box of a new mesh. Any number of new gateways
/// look like a new zone, but a link has named a quorum set.
fn is_possibly_blank(members_view: &MeshView, register: &Register, zone: ZoneId) -> bool {
    members_view.get_members().len() < REPLICA_COUNT
        || (zone != ZoneId::FIRST
            && has_been_linked(register, zone)
            && register.list_heads(&Key::Quorum(zone)).is_empty())
}

/// Adds the boxes of `members_view` to those that a box must list before it confirms a change.
pub fn record_members(
    journal: &Journal,
    members_view: &MeshView,
    register: &Register,
    zone: ZoneId,
) {
    let is_incomplete = match journal.load_known_members(members_view, register) {
        Ok(Some(known_members)) => known_members.check_quorum(members_view).is_err(),
        _ => is_possibly_blank(members_view, register, zone),
    };
    if is_incomplete {
        return;
    }
    warn_if_unsaved(journal.update_known_members(|members| members.update(members_view)));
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
