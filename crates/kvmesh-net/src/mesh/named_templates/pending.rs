//! Keeps each [`PendingName`] of this box, and publishes it once a quorum shows a free slot.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::backoff::Backoff;
use kvmesh_platform::retry_until_success;
use kvmesh_records::{FormerKeys, MeshError, PendingName, Record, is_same_building};
use rand::RngExt;
use tokio::time::sleep;

use super::QuorumKind;
use crate::mesh::handle::Mesh;
use crate::mesh::state::State;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// All boxes recognize their building at once, so each waits up to this long per member.
const MAX_DELAY_PER_MEMBER: Duration = Duration::from_millis(500);
/// Bounds the files of a box that never lists another.
const MAX_PENDING_WITHDRAWAL_COUNT: usize = 64;

impl State {
    /// Returns the empty record with the tag of the withdrawn name `pending`, which keeps a backup
    /// from publishing it. Signs that record unless another has the tag, or this box lists no other.
    pub(super) fn publish_pending_withdrawal(
        &mut self,
        pending: &PendingName,
    ) -> Result<Option<Arc<Record>>, MeshError> {
        let (signer, tag) = (self.local_id, pending.version_tag);
        if let Some(record) = self.records.find_tagged_record(signer, tag) {
            return Ok(pending.is_withdrawn_in(record).then(|| record.clone()));
        }
        if self.records.members().len() < 2 {
            return Ok(None);
        }
        let record = (self.own_records).sign_pending_withdrawal(&self.records, tag)?;
        if let Some(record) = &record {
            // Receivers charge it like a naming.
            self.admission.admit_naming(signer, 0, &self.records);
            self.insert(record, &[])?;
        }
        Ok(record)
    }
}

impl Mesh {
    /// Repeats failed reads in the background, and starts the replay of commands.
    pub(in crate::mesh) async fn load_pending_names(&self) {
        if self.read_pending_names().await.is_err() {
            let mesh = self.clone();
            self.inner.platform.spawn(async move {
                retry_until_success("read a named text", || mesh.read_pending_names()).await;
            });
        }
        (self.inner.platform).spawn(self.clone().replay_name_commands());
    }

    async fn read_pending_names(&self) -> io::Result<()> {
        let _writer = self.inner.storage.lock().await;
        let (names, result) = PendingName::load_all(&*self.inner.platform.disk).await;
        for pending in names {
            if self.get_pending_name(&pending.name).is_none() {
                self.insert_pending_name(pending);
            }
        }
        result
    }

    pub(super) fn get_pending_name(&self, name: &str) -> Option<PendingName> {
        (self.lock_state().own_records.pending_names.get(name)).cloned()
    }

    pub(super) fn insert_pending_name(&self, pending: PendingName) {
        let name = pending.name.clone();
        let replaced = (self.lock_state().own_records.pending_names).insert(name.clone(), pending);
        if replaced.is_none() {
            (self.inner.platform).spawn(self.clone().run_publication(name));
        }
    }

    pub(super) async fn save_pending_name(&self, name: &str, body: Bytes) -> Result<(), MeshError> {
        let _writer = self.inner.storage.lock().await;
        let pending = {
            let state = &mut *self.lock_state();
            (state.own_records).allocate_slot_for_naming(&state.records, name, &body)?;
            state.create_command(name, body)
        };
        pending.save(&*self.inner.platform.disk).await?;
        (self.lock_state().name_commands).register_command(pending.clone());
        self.insert_pending_name(pending);
        Ok(())
    }

    /// Does nothing unless `name` is pending.
    pub(super) async fn withdraw_pending_name(&self, name: &str) -> io::Result<()> {
        let _writer = self.inner.storage.lock().await;
        let Some(mut pending) = self.get_pending_name(name) else {
            return Ok(());
        };
        pending.body = Bytes::new();
        pending.save(&*self.inner.platform.disk).await?;
        self.insert_pending_name(pending);
        let excess_name = (self.lock_state().own_records.pending_names.values())
            .filter(|other| other.body.is_empty() && other.name != name)
            .nth(MAX_PENDING_WITHDRAWAL_COUNT)
            .map(|other| other.name.clone());
        match excess_name {
            Some(name) => self.remove_pending_name(&name).await,
            None => Ok(()),
        }
    }

    pub(super) async fn cancel_pending_withdrawal(&self, name: &str) -> io::Result<()> {
        let is_withdrawn =
            || (self.get_pending_name(name)).is_some_and(|name| name.body.is_empty());
        if is_withdrawn() {
            let _writer = self.inner.storage.lock().await;
            if is_withdrawn() {
                self.remove_pending_name(name).await?;
            }
        }
        Ok(())
    }

    /// The caller holds the lock of the storage.
    async fn remove_pending_name(&self, name: &str) -> io::Result<()> {
        PendingName::remove_file(&*self.inner.platform.disk, name).await?;
        self.lock_state().own_records.pending_names.remove(name);
        Ok(())
    }

    async fn run_publication(self, name: String) {
        let disk = &*self.inner.platform.disk;
        let own_keys =
            &retry_until_success("read the former keys", || FormerKeys::load(disk)).await;
        let mut failure_count = 0;
        while let Some(pending) = self.get_pending_name(&name) {
            if self.is_outdated(&pending, own_keys) {
                // The evidence ends with the revocation of its member.
                retry_until_success("keep a named text private", || self.keep_private(&name)).await;
            } else if !self.is_publishable(&pending, false) {
                sleep(POLL_INTERVAL).await;
            } else if let Err(error) = self.publish_pending_name(&pending, own_keys).await {
                if failure_count == 0 {
                    tracing::warn!(%error, "cannot offer a named text to the other boxes; retrying");
                }
                sleep(Backoff::LINK_SYNC.compute_interval(failure_count)).await;
                failure_count += 1;
            }
        }
    }

    /// Whether a name from a former mesh was removed, or may have been withdrawn under another ID.
    fn is_outdated(&self, pending: &PendingName, own_keys: &FormerKeys) -> bool {
        let may_have_withdrawn = |id, keys: &FormerKeys| {
            if !own_keys.contains_id(&id) {
                // Another copy of the author's disk has enrolled, with other tags.
                return keys.proves_former_id(id, pending.author);
            }
            (self.lock_state().records)
                .find_tagged_record(id, pending.version_tag)
                .is_some_and(|record| !pending.is_published_in(record))
        };
        pending.author != self.local_id()
            && !pending.former_member_ids.is_empty()
            && self.collect_former_keys().iter().any(|(id, keys)| {
                *id != self.local_id()
                    && (keys.shows_removal(*id, pending) || may_have_withdrawn(*id, keys))
            })
    }

    async fn keep_private(&self, name: &str) -> io::Result<()> {
        let _writer = self.inner.storage.lock().await;
        if let Some(mut pending) = self.get_pending_name(name) {
            pending.former_member_ids.clear();
            pending.save(&*self.inner.platform.disk).await?;
            self.insert_pending_name(pending);
        }
        Ok(())
    }

    fn is_publishable(&self, pending: &PendingName, verifies_signatures: bool) -> bool {
        let PendingName { name, body, .. } = pending;
        {
            let (records, id) = (&self.lock_state().records, self.local_id());
            if records.members().len() < 2 {
                return false;
            }
            if body.is_empty()
                || records
                    .find_tagged_record(id, pending.version_tag)
                    .is_some()
            {
                return true;
            }
            if records.allocate_named_slot(id, name, body, &[]).is_err() {
                return false;
            }
        }
        pending.author == self.local_id()
            || is_same_building(
                &pending.former_member_ids,
                &self.collect_former_keys(),
                verifies_signatures,
            )
    }

    /// Succeeds without effect if a command has changed `pending` meanwhile.
    async fn publish_pending_name(
        &self,
        pending: &PendingName,
        own_keys: &FormerKeys,
    ) -> Result<(), MeshError> {
        let PendingName { name, body, .. } = pending;
        let is_current = || {
            self.get_pending_name(name).is_some_and(|current| {
                (current.version_tag, &current.body) == (pending.version_tag, body)
            })
        };
        if pending.author != self.local_id() {
            let max_delay = MAX_DELAY_PER_MEMBER * self.get_members().len() as u32;
            let delay = max_delay.mul_f64(self.lock_state().rng.random());
            sleep(delay).await;
        }
        self.catch_up().await?;
        self.load_naming_debt().await;
        // Another disk may have published the name, and withdrawn it. A key replacement cannot
        // require the fixed quorum, because each repeated enrolment leaves a member that never responds.
        let quorum_kind = match self.lock_state().select_naming_quorum(name, body) {
            Ok(kind) if pending.author != self.local_id() => kind,
            _ => QuorumKind::Fixed,
        };
        if quorum_kind == QuorumKind::Fixed {
            self.sync_with_fixed_quorum().await?;
        }
        let publication_lock = self.lock_state().name_commands.publication_lock.clone();
        let _publisher = publication_lock.lock().await;
        if !is_current() || self.is_outdated(pending, own_keys) {
            return Ok(());
        }
        if !self.is_publishable(pending, true) {
            return Err(MeshError::Naming(
                "this box has no free slot, or is in another building".into(),
            ));
        }
        let tagged_record = (self.lock_state().records)
            .find_tagged_record(self.local_id(), pending.version_tag)
            .cloned();
        let records = match tagged_record {
            None if body.is_empty() => {
                Vec::from_iter(self.lock_state().publish_pending_withdrawal(pending)?)
            }
            None => self.publish_named_template(pending, false)?,
            Some(record) if body.is_empty() && pending.is_published_in(&record) => {
                let withdrawal = self
                    .lock_state()
                    .own_records
                    .sign_withdrawal(record.header)?;
                self.insert_withdrawals(name, &[withdrawal])?
            }
            Some(record) => vec![record],
        };
        if !records.is_empty() {
            self.confirm_named_records(&records, quorum_kind).await?;
        }
        let _writer = self.inner.storage.lock().await;
        if is_current() {
            self.remove_pending_name(name).await?;
        }
        Ok(())
    }
}
