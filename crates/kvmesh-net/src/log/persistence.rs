//! Loads the log from flash, writes its entries and blobs, and deletes the blobs that it has dropped.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::backoff::Backoff;
use kvmesh_core::identity::PublicKey;
use kvmesh_log::{BlobRef, EntryId};
use kvmesh_platform::{Disk, ReadPriority, commit_file_via};
use tokio::time::{Instant, sleep};

use super::handle::Log;
use super::replica::BlobState;
use super::segments::{
    DIRECTORY, Segments, TEMPORARY_PATH, format_segment_path, parse_segment_name,
};
use super::task_state::StoredLog;

const BLOB_NAME_PREFIX: &str = "blob-";
/// The blobs of an earlier process that are in memory at once, while they are written again.
const MAX_REWRITTEN_BYTES: usize = 256 << 10;
const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(30);
const MEMBERSHIP_SAVE_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_POLL_DELAY: Duration = Duration::from_millis(10);

pub(super) fn format_blob_path(blob: &BlobRef) -> String {
    format!(
        "{DIRECTORY}/{BLOB_NAME_PREFIX}{}-{}",
        blob.digest, blob.size_bytes
    )
}

fn parse_blob_name(name: &str) -> Option<BlobRef> {
    let (digest, size_bytes) = name.strip_prefix(BLOB_NAME_PREFIX)?.split_once('-')?;
    Some(BlobRef {
        digest: digest.parse().ok()?,
        size_bytes: size_bytes.parse().ok()?,
    })
}

impl StoredLog {
    /// Reads the entries. A blob is verified whenever it is read.
    pub async fn load(disk: &dyn Disk, operator_key: PublicKey) -> io::Result<Self> {
        let mut segments = Segments::default();
        let mut entries = Vec::new();
        let mut blobs = Vec::new();
        for file in disk.list(DIRECTORY).await? {
            blobs.extend(parse_blob_name(&file.name));
            if let Some(index) = parse_segment_name(&file.name) {
                let content = disk.read(&format_segment_path(index)).await;
                entries.extend(segments.add_segment(index, content, &operator_key));
            }
        }
        Ok(Self {
            operator_key,
            segments,
            entries,
            blobs,
        })
    }
}

impl Log {
    /// Returns `None` if this box lacks `blob`, or its file is damaged. After an error the file may
    /// be intact. In each case, a required blob is downloaded again.
    pub async fn read_blob(&self, blob: &BlobRef) -> io::Result<Option<Bytes>> {
        self.read_blob_with_priority(blob, ReadPriority::Prompt)
            .await
    }

    /// Like [`Log::read_blob`], but one at a time and after a prompt's reads.
    pub(crate) async fn read_blob_for_sync(&self, blob: &BlobRef) -> io::Result<Option<Bytes>> {
        self.read_blob_with_priority(blob, ReadPriority::Upload)
            .await
    }

    pub(super) async fn read_blob_with_priority(
        &self,
        blob: &BlobRef,
        priority: ReadPriority,
    ) -> io::Result<Option<Bytes>> {
        if let Some(bytes) = self.lock_replica().get_recovered_blob(blob) {
            return Ok(Some(bytes));
        }
        let previous_state = match self.lock_replica().blobs.get(blob) {
            None => return Ok(None),
            Some(BlobState::Unsaved(bytes)) => return Ok(Some(bytes.clone())),
            Some(state) => state.clone(),
        };
        let path = format_blob_path(blob);
        let disk = &self.inner.platform.disk;
        let result = match disk.read_with_priority(&path, priority).await {
            Ok(bytes) => Ok((BlobRef::compute(&bytes) == *blob).then_some(bytes)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        };
        let state = match &result {
            Ok(Some(_)) if previous_state != BlobState::Unreadable => return result,
            Ok(Some(_)) => Some(BlobState::Loaded),
            Ok(None) => None,
            Err(_) => Some(BlobState::Unreadable),
        };
        let links = self.directory().list_working_links();
        let mut replica = self.lock_replica();
        if replica.blobs.get(blob) != Some(&previous_state) || state == Some(previous_state) {
            return result;
        }
        if let Some(state) = state {
            replica.blobs.insert(*blob, state);
        } else {
            tracing::warn!(path, "a text of the log is damaged or missing");
            replica.blobs.remove(blob);
            replica.damaged_blobs.insert(*blob);
        }
        replica.update_downloads();
        for link in links {
            replica.downloads.add_holder(link.peer, blob);
        }
        drop(replica);
        self.notify_change();
        result
    }

    /// Writes those of a command's `blobs` again whose files are damaged. Peers download from the
    /// file, which is the only copy once the command ends.
    pub(super) async fn repair_blobs(&self, blobs: &[Bytes]) -> io::Result<()> {
        for bytes in blobs {
            let blob = BlobRef::compute(bytes);
            if self.has_blob(&blob) && !matches!(self.read_blob_for_sync(&blob).await, Ok(Some(_)))
            {
                self.insert_entries(None, &[], std::slice::from_ref(bytes));
                self.flush().await?;
            }
        }
        Ok(())
    }

    /// Makes the entries `ids` durable, and those of their blobs that this box has.
    pub(crate) async fn save_entries(
        &self,
        ids: impl IntoIterator<Item = EntryId>,
    ) -> io::Result<()> {
        let mut loaded_blobs = BTreeSet::new();
        let ids: Vec<_> = ids.into_iter().collect();
        {
            let replica = &mut *self.lock_replica();
            for &id in &ids {
                replica.unsaved_ids.extend(replica.loaded_ids.take(&id));
                let blob = replica.register.get(&id).and_then(|entry| entry.blob());
                loaded_blobs.extend(blob.filter(|blob| {
                    let state = replica.blobs.get(blob);
                    matches!(state, Some(BlobState::Loaded | BlobState::Unreadable))
                }));
            }
        }
        let mut unsaved_bytes = 0;
        for blob in loaded_blobs {
            if unsaved_bytes >= MAX_REWRITTEN_BYTES {
                self.flush().await?;
                unsaved_bytes = 0;
            }
            if let Some(bytes) = self.read_blob_for_sync(&blob).await? {
                unsaved_bytes += bytes.len();
                let state = BlobState::Unsaved(bytes);
                self.lock_replica().blobs.insert(blob, state);
            }
        }
        self.flush().await?;
        self.save_authors(&ids).await
    }

    /// Returns false while the membership record of the author of the entry `id` is being written.
    /// After a power cut, a name is in effect only together with that record.
    pub(super) fn request_author_save(&self, id: &EntryId) -> bool {
        let author = self.read(|register| register.get(id)?.body().key.get_author());
        author.is_none_or(|author| self.directory().request_membership_save(&author))
    }

    pub(super) async fn save_authors(&self, ids: &[EntryId]) -> io::Result<()> {
        let deadline = Instant::now() + MEMBERSHIP_SAVE_TIMEOUT;
        let mut delay = FIRST_POLL_DELAY;
        while !ids.iter().all(|id| self.request_author_save(id)) {
            if Instant::now() >= deadline {
                return Err(io::Error::other("cannot save the member list"));
            }
            sleep(delay).await;
            delay *= 2;
        }
        Ok(())
    }

    /// Writes all unsaved entries and blobs to flash.
    pub async fn flush(&self) -> io::Result<()> {
        let result = self.save(false).await;
        self.lock_replica().is_save_failing = result.is_err();
        if result.is_err() {
            // Its retries also end the failure.
            self.inner.saver_wakeup.notify_one();
        }
        result
    }

    /// Records on flash that this log has every confirmed entry, and may answer quorum reads.
    pub async fn mark_voter(&self) -> io::Result<()> {
        self.save(true).await
    }

    async fn save(&self, marks_voter: bool) -> io::Result<()> {
        let mut segments = self.inner.segments.lock().await;
        let disk = &*self.inner.platform.disk;
        let marks_voter = marks_voter && !segments.is_voter();
        let (ids, entries, retained_blobs, unsaved_blobs) = {
            let replica = &mut *self.lock_replica();
            let retained_blobs = replica.list_retained_blobs();
            let blobs = replica.blobs.iter();
            let unsaved_blobs: Vec<_> = blobs
                .filter(|(blob, _)| retained_blobs.contains(blob))
                .filter_map(|(blob, state)| match state {
                    BlobState::Unsaved(bytes) => Some((*blob, bytes.clone())),
                    _ => None,
                })
                .collect();
            let ids = replica.unsaved_ids.clone();
            let entries = (marks_voter || !ids.is_empty()).then(|| replica.list_stored_entries());
            (ids, entries, retained_blobs, unsaved_blobs)
        };
        // Blobs come first, so that an entry that survives a power cut has its text.
        let mut blob_result = Ok(());
        for (blob, bytes) in unsaved_blobs {
            blob_result =
                commit_file_via(disk, TEMPORARY_PATH, &format_blob_path(&blob), vec![bytes]).await;
            if blob_result.is_err() {
                break;
            }
            let mut replica = self.lock_replica();
            replica.blobs.insert(blob, BlobState::Durable);
            replica.damaged_blobs.remove(&blob);
        }
        if let Some(entries) = entries {
            let saved_ids = segments
                .save(disk, &self.operator_key(), &ids, &entries, marks_voter)
                .await?;
            let mut replica = self.lock_replica();
            replica
                .unsaved_ids
                .retain(|id| !ids.contains(id) && !saved_ids.contains(id));
            replica.loaded_ids.retain(|id| !saved_ids.contains(id));
            replica.update_flash_state(&segments);
        }
        let has_all_entries = segments.is_voter() && segments.unread_indices.is_empty();
        self.delete_blobs(&retained_blobs, has_all_entries).await;
        blob_result
    }

    /// `retained_blobs` are those of the entries on flash. The unclaimed blobs stay until this box
    /// `has_all_entries`, both its own and the confirmed ones.
    async fn delete_blobs(&self, retained_blobs: &BTreeSet<BlobRef>, has_all_entries: bool) {
        let deleted_blobs: Vec<_> = {
            let replica = &mut *self.lock_replica();
            (replica.unclaimed_blobs)
                .retain(|blob| !has_all_entries && !retained_blobs.contains(blob));
            let is_dropped = |blob: &BlobRef| !retained_blobs.contains(blob);
            let mut blobs: Vec<_> = replica.blobs.keys().copied().filter(is_dropped).collect();
            blobs.retain(|blob| !replica.unclaimed_blobs.contains(blob));
            if !blobs.is_empty() {
                // Entries may have arrived during the save.
                let current_blobs = replica.list_retained_blobs();
                blobs.retain(|blob| !current_blobs.contains(blob));
                replica.blobs.retain(|blob, _| !blobs.contains(blob));
            }
            blobs.extend(replica.damaged_blobs.extract_if(.., is_dropped));
            blobs
        };
        for blob in deleted_blobs {
            let disk = &self.inner.platform.disk;
            let result = disk.remove(&format_blob_path(&blob)).await;
            if result.is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
                self.lock_replica().damaged_blobs.insert(blob);
            }
        }
    }

    pub(super) async fn run_saver(self) {
        loop {
            match self.flush().await {
                Ok(()) => self.inner.saver_wakeup.notified().await,
                Err(error) => {
                    tracing::warn!(%error, "cannot save the log; retrying");
                    self.lock_replica().drop_obsolete_unsaved_blobs();
                    sleep(SAVE_RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// An unreadable file may be the last copy, and no peer asks for it while it counts as missing.
    pub(super) async fn retry_unreadable_blobs(self) {
        let mut changes = self.subscribe();
        let mut retry_count = 0;
        loop {
            let blobs: Vec<_> = {
                let replica = self.lock_replica();
                let blobs = replica.blobs.iter();
                let blobs = blobs.filter(|(_, state)| **state == BlobState::Unreadable);
                blobs.map(|(blob, _)| *blob).collect()
            };
            if blobs.is_empty() {
                retry_count = 0;
                _ = changes.changed().await;
                continue;
            }
            sleep(Backoff::SEGMENT_READ.compute_interval(retry_count)).await;
            retry_count = retry_count.saturating_add(1);
            for blob in blobs {
                _ = self
                    .read_blob_with_priority(&blob, ReadPriority::Background)
                    .await;
            }
        }
    }

    /// A segment may hold the last copy of a confirmed change, so a read error must not hide it.
    pub(super) async fn retry_unread_segments(self) {
        for retry_count in 0.. {
            let indices = self.inner.segments.lock().await.unread_indices.clone();
            if indices.is_empty() {
                return;
            }
            sleep(Backoff::SEGMENT_READ.compute_interval(retry_count)).await;
            for index in indices {
                let disk = &self.inner.platform.disk;
                let content = disk.read(&format_segment_path(index)).await;
                // A save must not see the segment before the replica has its entries.
                let mut segments = self.inner.segments.lock().await;
                let entries = segments.add_segment(index, content, &self.operator_key());
                if !segments.unread_indices.contains(&index) {
                    let mut replica = self.lock_replica();
                    replica.restore_entries(entries);
                    replica.update_flash_state(&segments);
                    drop(replica);
                    self.notify_change();
                }
            }
        }
    }
}
