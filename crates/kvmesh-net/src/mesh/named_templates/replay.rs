//! Repeats this box's last command for a name if a record of an earlier disk contradicts it.
//!
//! Two disks that used disjoint quorums sign records in no evident order, and a box has no reliable
//! clock. Only the author knows which command came last. See journal/bugs/L42-withdrawal-on-blank-card.md.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use kvmesh_platform::{HeaderOrder, StateFile, retry_until_success};
use kvmesh_records::{Header, MeshError, PendingName, Record, RecordId, derive_slot};
use tokio::sync::Notify;

use crate::mesh::handle::Mesh;
use crate::mesh::state::State;

const FILE: StateFile = StateFile {
    path: "records/withdrawn-names",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 3,
};
/// Bounds the memory of a process. The oldest withdrawal is dropped.
const MAX_COMMAND_COUNT: usize = 256;

#[derive(Default)]
pub struct NameCommands {
    /// This process's last command for each name, oldest first. They follow all records of other disks.
    latest: VecDeque<PendingName>,
    /// The hash of the name that each withdrawal of this disk has ended. The disk may be a backup,
    /// so an entry counts only until its record is superseded, which a later naming ensures.
    withdrawn_names: BTreeMap<RecordId, u128>,
    /// The value in the file of [`super::naming_debt`], once that has been read.
    pub(super) saved_debt: Option<f64>,
    /// Held from the signing of a pending name's record until its confirmation. Otherwise the
    /// empty records of many pending withdrawals would supersede each other without end.
    pub(super) publication_lock: Arc<tokio::sync::Mutex<()>>,
    /// Signals that a name or withdrawal of this box was inserted.
    pub wakeup: Arc<Notify>,
}

impl NameCommands {
    pub(super) fn register_command(&mut self, command: PendingName) {
        self.latest.retain(|other| other.name != command.name);
        if self.latest.len() >= MAX_COMMAND_COUNT {
            let index = self.latest.iter().position(|other| other.body.is_empty());
            self.latest.remove(index.unwrap_or(0));
        }
        self.latest.push_back(command);
    }

    pub(super) fn register_withdrawal(&mut self, id: RecordId, name: &str) {
        self.withdrawn_names.insert(id, derive_slot(name));
    }
}

impl State {
    fn list_own_names(&self) -> Vec<(String, Header)> {
        (self.records.iter_named_templates())
            .filter(|entry| entry.author.id == self.local_id)
            .filter_map(|entry| Some((entry.template.name().to_owned(), entry.header?)))
            .collect()
    }

    fn is_name_pending(&self, name: &str) -> bool {
        (self.own_records.iter_pending_entries(&self.records))
            .any(|entry| entry.template.name() == name)
    }

    /// Returns a naming of this process that was superseded by a disk that did not know it.
    fn find_lost_name(&self) -> Option<PendingName> {
        let own_names = self.list_own_names();
        let is_lost = |command: &&PendingName| {
            !command.body.is_empty()
                && own_names.iter().all(|(name, _)| *name != command.name)
                && !self.is_name_pending(&command.name)
                && (self.records)
                    .find_tagged_record(self.local_id, command.version_tag)
                    .is_none()
        };
        self.name_commands.latest.iter().find(is_lost).cloned()
    }

    /// Returns the namings in effect whose name this box has withdrawn since.
    fn list_revived_names(&self) -> Vec<(String, Header)> {
        let commands = &self.name_commands;
        let mut names = self.list_own_names();
        names.retain(|(name, header)| {
            if let Some(command) = (commands.latest.iter()).find(|command| command.name == *name) {
                return command.body.is_empty();
            }
            // After a downgrade, a naming supersedes no withdrawal.
            !header.is_legacy_naming()
                && !self.is_name_pending(name)
                && (self.records.iter_replayable_withdrawals(self.local_id)).any(|record| {
                    commands.withdrawn_names.get(&record.id) == Some(&derive_slot(name))
                })
        });
        names
    }

    /// Returns the withdrawals that another disk could replay against `name`, or against an unknown name.
    fn list_obsolete_withdrawals(&self, name: Option<&str>) -> Vec<Header> {
        (self.records.iter_replayable_withdrawals(self.local_id))
            .filter(|record| {
                (self.name_commands.withdrawn_names.get(&record.id))
                    .is_none_or(|hash| Some(*hash) == name.map(derive_slot))
            })
            .map(|record| record.header)
            .collect()
    }

    /// Returns the empty records that now supersede [`Self::list_obsolete_withdrawals`].
    pub(super) fn supersede_withdrawals(
        &mut self,
        name: Option<&str>,
    ) -> Result<Vec<Arc<Record>>, MeshError> {
        let mut records = Vec::new();
        for header in self.list_obsolete_withdrawals(name) {
            let record = self.own_records.sign_withdrawal(header)?;
            // Receivers charge it like a naming.
            self.admission.admit_naming(self.local_id, 0, &self.records);
            self.insert(&record, &[])?;
            records.push(record);
        }
        Ok(records)
    }

    fn needs_withdrawal_replay(&self) -> bool {
        !self.list_revived_names().is_empty()
            || !(self.list_obsolete_withdrawals(None).is_empty()
                || self.list_own_names().is_empty())
    }

    fn replay_withdrawals(&mut self) -> Result<(), MeshError> {
        for (name, header) in self.list_revived_names() {
            let record = self.own_records.sign_withdrawal(header)?;
            self.name_commands.register_withdrawal(record.id, &name);
            self.insert(&record, &[])?;
        }
        self.supersede_withdrawals(None).map(drop)
    }
}

impl Mesh {
    pub(super) async fn replay_name_commands(self) {
        let wakeup = self.lock_state().name_commands.wakeup.clone();
        let has_named_records =
            |state: &State| (state.records.iter_named_records(state.local_id).next()).is_some();
        if !has_named_records(&self.lock_state()) {
            wakeup.notified().await;
        }
        retry_until_success("read the withdrawn names", || self.load_withdrawn_names()).await;
        self.load_naming_debt().await;
        loop {
            retry_until_success("name a text again", || self.restore_lost_names()).await;
            if self.lock_state().needs_withdrawal_replay() {
                // A backup may have received a naming before the record that supersedes its withdrawal.
                if self.catch_up().await.is_err() {
                    continue;
                }
                let result = self.lock_state().replay_withdrawals();
                let save_result = self.save_withdrawn_names().await;
                if let Err(error) = result.and(save_result.map_err(MeshError::from)) {
                    tracing::warn!(%error, "cannot withdraw a named text again");
                }
            }
            wakeup.notified().await;
        }
    }

    async fn restore_lost_names(&self) -> io::Result<()> {
        let find_lost_name = || self.lock_state().find_lost_name();
        let _writer = self.inner.storage.lock().await;
        while let Some(pending) = find_lost_name()
            && self.get_member(&self.local_id()).is_some()
        {
            pending.save(&*self.inner.platform.disk).await?;
            self.insert_pending_name(pending);
        }
        Ok(())
    }

    async fn load_withdrawn_names(&self) -> io::Result<()> {
        let mut names = (FILE.try_load(&*self.inner.platform.disk).await?).unwrap_or_default();
        (self.lock_state().name_commands.withdrawn_names).append(&mut names);
        Ok(())
    }

    pub(super) async fn save_withdrawn_names(&self) -> io::Result<()> {
        let _writer = self.inner.storage.lock().await;
        self.load_withdrawn_names().await?;
        let save = {
            let state = &mut *self.lock_state();
            let names = &mut state.name_commands.withdrawn_names;
            names.retain(|id, _| state.records.is_in_effect(id));
            FILE.save(&*self.inner.platform.disk, names)
        };
        save.await
    }
}
