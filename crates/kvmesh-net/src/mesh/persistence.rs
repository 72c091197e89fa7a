//! Loads the records, writes them to flash, and reads again those that failed at the start.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::backoff::Backoff;
use kvmesh_core::identity::PublicKey;
use kvmesh_log::legacy::{import_closures, import_records, is_closure_copy};
use kvmesh_log::roster::decode_closure;
use kvmesh_platform::timing::advance_deadline;
use kvmesh_platform::{Disk, retry_until_success};
use kvmesh_records::{Credentials, MeshView, Record, RecordSet, Storage, format_segment_path};
use tokio::time::Instant;

use super::replica::RecordReplica;
use crate::log::{Log, StoredLog};

const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// What a start has read from flash.
pub(super) struct StoredState {
    pub storage: Storage,
    pub records: Vec<Arc<Record>>,
    pub log: StoredLog,
}

impl StoredState {
    pub async fn load(disk: &dyn Disk, operator: PublicKey) -> io::Result<Self> {
        let (storage, records) = Storage::load(disk, &operator).await?;
        let log = StoredLog::load(disk, operator).await?;
        Ok(Self {
            storage,
            records,
            log,
        })
    }

    pub fn create_record_set(&self) -> RecordSet {
        let operator = self.log.operator_key;
        let old_entries = import_closures(&operator, &self.records).entries;
        let entries = self.log.entries.iter().chain(&old_entries);
        let closures = Vec::from_iter(entries.filter_map(decode_closure));
        RecordSet::from_stored(operator, &closures, &self.records)
    }
}

/// Reads the members, revocations and closures on the disk of a stopped box.
pub async fn load_view(disk: &dyn Disk, credentials: &Credentials) -> io::Result<MeshView> {
    let stored = StoredState::load(disk, credentials.operator).await?;
    Ok(MeshView {
        box_id: credentials.key_pair.public_key(),
        operator: credentials.operator,
        records: stored.create_record_set(),
    })
}

pub(super) struct RecordStore {
    pub replica: Arc<RecordReplica>,
    pub log: Log,
    pub storage: tokio::sync::Mutex<Storage>,
}

impl RecordStore {
    /// Moves the closures, templates and names of releases up to 0.7.0 from `stored_records` into the log.
    /// They stay in their segments until the log has them on flash.
    pub(super) fn import_old_records(self: &Arc<Self>, stored_records: &[Arc<Record>]) {
        let (mut entries, mut blobs) = (Vec::new(), Vec::new());
        let mut records = BTreeMap::new();
        for record in stored_records
            .iter()
            .filter(|record| !is_closure_copy(record, stored_records))
        {
            match import_records(&self.replica.operator_key, [record]) {
                Ok((new_entries, new_blobs)) if !new_entries.is_empty() => {
                    entries.extend(new_entries);
                    blobs.extend(new_blobs);
                    records.insert(record.id, record.clone());
                }
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, id = ?record.id, "cannot import a record"),
            }
        }
        if records.is_empty() {
            return;
        }
        let record_ids: BTreeSet<_> = records.keys().copied().collect();
        self.replica.lock_state().unimported_records.extend(records);
        let entry_ids: Vec<_> = entries.iter().map(|entry| entry.id()).collect();
        self.log.import_entries(entries, &blobs);
        let store = self.clone();
        self.replica.platform.spawn(async move {
            let save = || store.log.save_entries(entry_ids.clone());
            retry_until_success("save the imported records", save).await;
            // Otherwise every start would import them again, and withdrawn texts would stay on flash.
            let mut storage = store.storage.lock().await;
            storage.expire_segments(&record_ids);
            let mut state = store.replica.lock_state();
            state
                .unimported_records
                .retain(|id, _| !record_ids.contains(id));
            state.schedule_save();
        });
    }

    pub async fn flush(&self) {
        if let Err(error) = self.save_records().await {
            tracing::warn!(%error, "cannot save the mesh records");
        }
    }

    /// Writes all unsaved records to flash. After a failure, a retry is scheduled.
    pub(super) async fn save_records(&self) -> io::Result<()> {
        let mut storage = self.storage.lock().await;
        let (replaced_indices, records) = {
            let state = self.replica.lock_state();
            if state.unsaved_ids.is_empty() {
                return Ok(());
            }
            let get_current = |id: &_| {
                (state.records.get_by_id(id))
                    .or_else(|| state.records.get_expelled_membership(id))
                    .or_else(|| state.unimported_records.get(id))
                    .cloned()
            };
            // The new segment has the unsaved records, so their older copies are outdated.
            let (replaced_indices, mut records) = storage
                .plan_compaction(state.records.removed_bytes, |id| {
                    get_current(id).filter(|_| !state.unsaved_ids.contains(id))
                });
            records.extend(state.unsaved_ids.iter().filter_map(get_current));
            (replaced_indices, records)
        };
        let disk = &*self.replica.platform.disk;
        let result = async {
            let credentials = self
                .replica
                .lock_state()
                .own_records
                .get_unsaved_credentials();
            if let Some(credentials) = credentials {
                credentials.save(disk).await?;
                (self.replica.lock_state().own_records).mark_credentials_saved(&credentials);
            }
            storage
                .save(disk, records.clone(), &replaced_indices)
                .await?;
            let seeds = (storage.seed_members)
                .plan_update(&self.replica.lock_state().records, self.replica.local_id);
            if let Some(seeds) = seeds {
                seeds.save(disk).await?;
                storage.seed_members = seeds;
            }
            Ok(())
        }
        .await;
        let mut state = self.replica.lock_state();
        // A failing card is retried by its timer only.
        state.min_current_bytes = storage.compute_min_current_bytes() * usize::from(result.is_ok());
        if result.is_ok() {
            for record in records {
                state.unsaved_ids.remove(&record.id);
            }
        } else {
            advance_deadline(
                &mut state.save_deadline,
                Instant::now() + SAVE_RETRY_INTERVAL,
            );
            state.driver_wakeup.notify_one();
        }
        result
    }

    /// A segment may hold the last copy of a confirmed change, so a read error must not hide it.
    pub(super) async fn retry_unread_segments(self: Arc<Self>) {
        let mut indexes = std::mem::take(&mut self.storage.lock().await.unread_indexes);
        let mut retry_count = 0;
        while !indexes.is_empty() {
            tokio::time::sleep(Backoff::SEGMENT_READ.compute_interval(retry_count)).await;
            retry_count += 1;
            for index in std::mem::take(&mut indexes) {
                let Ok(content) = self
                    .replica
                    .platform
                    .disk
                    .read(&format_segment_path(index))
                    .await
                else {
                    indexes.push(index);
                    continue;
                };
                // A compaction must not see the segment before its records are current.
                let mut storage = self.storage.lock().await;
                let mut records = storage.add_segment(index, &content, &self.replica.operator_key);
                records.sort_by_key(|record| record.header.key);
                let encoded: Vec<u8> = records
                    .iter()
                    .flat_map(|record| record.encoded.clone())
                    .collect();
                self.import_old_records(&records);
                let mut state = self.replica.lock_state();
                state.receive_records(self.replica.local_id, &encoded);
            }
        }
    }
}
