//! Makes a peer write entries and their blobs to its flash, for a confirmation.

use std::collections::VecDeque;
use std::time::Duration;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{MAX_OFFERED_ID_COUNT, Request, StoreStatus, Summary};
use kvmesh_log::{BlobRef, EntryId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use super::calls::CallPolicy;
use super::handle::Log;
use super::replica::{BlobState, Replica};
use crate::transport::{Responder, Service};

/// How long a response waits for the download and the write. It precedes the next attempt.
const RESPONSE_DELAY: Duration = Duration::from_millis(600);
const ATTEMPT_COUNT: u32 = 8;
const CALL_TIMEOUT: Duration = Duration::from_secs(6);
/// The next request starts another task, and the downloads continue meanwhile.
const TASK_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_TASK_COUNT_PER_PEER: usize = 32;
/// Includes the finished tasks whose status no request has read.
const MAX_TASK_COUNT: usize = 256;
/// A request may list each ID twice.
const MAX_BATCH_LENGTH: usize = MAX_OFFERED_ID_COUNT / 2;

#[derive(Default)]
pub(super) struct StoreTasks(VecDeque<StoreTask>);

struct StoreTask {
    peer: NodeId,
    ids: Vec<EntryId>,
    start_time: Instant,
    status: watch::Receiver<StoreStatus>,
}

impl Replica {
    /// The required blobs of the entries `ids`.
    fn list_blobs_of(&self, ids: &[EntryId]) -> Vec<BlobRef> {
        let blobs = ids.iter().filter_map(|id| self.register.get(id)?.blob());
        blobs.filter(|blob| self.is_required(blob)).collect()
    }
}

impl Log {
    /// Returns `Some` once the entries `ids` are on the flash of `peer`, with those of their blobs
    /// that this box has. An entry that `peer` has replaced counts as stored. Returns `None` after
    /// about 6 s of silence, or if `peer` refuses an entry or cannot write. The future may be dropped.
    pub async fn store_on(&self, peer: NodeId, ids: &[EntryId]) -> Option<()> {
        if peer == self.local_id() {
            return self.save_entries(ids.iter().copied()).await.ok();
        }
        // This box may have replaced an entry, and then its replacement must be stored.
        let has_all = self.read(|register| ids.iter().all(|id| register.contains(id)));
        if !has_all {
            return self.store_log_on(peer).await;
        }
        for batch in ids.chunks(MAX_BATCH_LENGTH) {
            (self.store_batch_on(peer, batch).await? == StoreStatus::Stored).then_some(())?;
        }
        Some(())
    }

    /// Like [`Self::store_on`] for the whole log, except names that `peer` does not admit. Then
    /// makes `peer` a voter.
    pub async fn store_all_on(&self, peer: NodeId) -> Option<()> {
        if peer == self.local_id() {
            self.save_entries(self.list_ids()).await.ok()?;
            return self.mark_voter().await.ok();
        }
        self.store_log_on(peer).await?;
        let create_request = || Request::MarkVoter(self.create_summary(peer));
        (self.poll_status(peer, create_request).await? == StoreStatus::Stored).then_some(())
    }

    fn list_ids(&self) -> Vec<EntryId> {
        self.read(|register| register.iter().map(|entry| entry.id()).collect())
    }

    async fn store_log_on(&self, peer: NodeId) -> Option<()> {
        for batch in self.list_ids().chunks(MAX_BATCH_LENGTH) {
            (self.store_batch_on(peer, batch).await? != StoreStatus::WriteFailed).then_some(())?;
        }
        Some(())
    }

    async fn store_batch_on(&self, peer: NodeId, ids: &[EntryId]) -> Option<StoreStatus> {
        let create_request = || {
            let mut replica = self.lock_replica();
            let lacks_blob = |id: &&EntryId| {
                let blob = replica.register.get(id).and_then(|entry| entry.blob());
                blob.is_some_and(|blob| !replica.has_blob(&blob))
            };
            Request::Store {
                blobless_ids: ids.iter().filter(lacks_blob).copied().collect(),
                offer: replica.create_offer(ids),
                summary: replica.create_summary(peer),
            }
        };
        self.poll_status(peer, create_request).await
    }

    /// Repeats a request while its status is `Pending`.
    async fn poll_status(
        &self,
        peer: NodeId,
        create_request: impl Fn() -> Request,
    ) -> Option<StoreStatus> {
        loop {
            let retry_time = Instant::now() + RESPONSE_DELAY;
            let payload = encode(&create_request());
            // A call of several attempts takes no round-trip sample, in which the wait for flash
            // would look like congestion.
            let response = self
                .transport()
                .call(peer, Service::Log, &payload, ATTEMPT_COUNT, CALL_TIMEOUT)
                .await;
            match decode(&response.ok()?).ok()? {
                StoreStatus::Pending => sleep_until(retry_time).await,
                status => return Some(status),
            }
        }
    }

    pub(super) async fn answer_store(
        self,
        peer: NodeId,
        ids: Vec<EntryId>,
        blobless_ids: Vec<EntryId>,
        responder: Responder,
    ) {
        let mut status = StoreStatus::Pending;
        if let Some(mut receiver) = self.start_store_task(peer, &ids, blobless_ids) {
            let result = receiver.wait_for(|status| *status != StoreStatus::Pending);
            if let Ok(result) = timeout(RESPONSE_DELAY, result).await {
                status = result.map_or(status, |status| *status);
                let tasks = &mut self.inner.store_tasks.lock().0;
                tasks.retain(|task| (task.peer, &task.ids) != (peer, &ids));
            }
        }
        responder.respond(&encode(&status));
    }

    /// Returns the status of the task that stores `ids` for `peer`, unless too many are running.
    fn start_store_task(
        &self,
        peer: NodeId,
        ids: &[EntryId],
        blobless_ids: Vec<EntryId>,
    ) -> Option<watch::Receiver<StoreStatus>> {
        let tasks = &mut self.inner.store_tasks.lock().0;
        tasks.retain(|task| task.start_time.elapsed() < TASK_TIMEOUT + CALL_TIMEOUT);
        let mut peer_tasks = tasks.iter().filter(|task| task.peer == peer);
        let peer_task_count = peer_tasks.clone().count();
        if let Some(task) = peer_tasks.find(|task| task.ids == ids) {
            return Some(task.status.clone());
        }
        if peer_task_count >= MAX_TASK_COUNT_PER_PEER || tasks.len() >= MAX_TASK_COUNT {
            return None;
        }
        let (sender, status) = watch::channel(StoreStatus::Pending);
        tasks.push_back(StoreTask {
            peer,
            ids: ids.to_vec(),
            start_time: Instant::now(),
            status: status.clone(),
        });
        let (log, ids) = (self.clone(), ids.to_vec());
        self.inner.platform.spawn(async move {
            let download = log.download_for_store(peer, &ids, &blobless_ids);
            if let Ok(Some(result)) = timeout(TASK_TIMEOUT, download).await
                && let Some(status) = log.write_for_store(&ids, &blobless_ids, result).await
            {
                sender.send_replace(status);
            }
        });
        Some(status)
    }

    /// Returns the status that applies once the downloads are written.
    async fn download_for_store(
        &self,
        peer: NodeId,
        ids: &[EntryId],
        blobless_ids: &[EntryId],
    ) -> Option<StoreStatus> {
        // Otherwise the driver would fetch them too.
        self.lock_replica().machine.cancel_fetch(peer, ids);
        let outcome = self
            .fetch_entries(peer, ids, None, CallPolicy::CONTINUED_READ)
            .await?;
        // The next request of `peer` omits them.
        outcome.absent_ids.is_empty().then_some(())?;
        let mut changes = self.subscribe();
        loop {
            let missing_blobs: Vec<_> = {
                let replica = &mut *self.lock_replica();
                let mut blobs = replica.list_blobs_of(&exclude_ids(ids, blobless_ids));
                blobs.retain(|blob| replica.downloads.is_missing(blob));
                for blob in &blobs {
                    replica.downloads.add_holder(peer, blob);
                }
                blobs
            };
            if missing_blobs.is_empty() {
                break;
            }
            for blob in &missing_blobs {
                self.expedite_blob(blob);
            }
            changes.changed().await.ok()?;
        }
        Some(if outcome.refused_ids.is_empty() {
            StoreStatus::Stored
        } else {
            StoreStatus::Refused
        })
    }

    /// Returns `None` if a blob turns out to be damaged.
    async fn write_for_store(
        &self,
        ids: &[EntryId],
        blobless_ids: &[EntryId],
        status: StoreStatus,
    ) -> Option<StoreStatus> {
        let has_all = self.read(|register| ids.iter().all(|id| register.contains(id)));
        // What replaces an obsolete entry must be durable too.
        let saved_ids = if has_all {
            ids.to_vec()
        } else {
            self.list_ids()
        };
        if self.save_entries(saved_ids).await.is_err() {
            return Some(StoreStatus::WriteFailed);
        }
        let replica = self.lock_replica();
        let blobs = replica.list_blobs_of(&exclude_ids(ids, blobless_ids));
        let is_durable = |blob| replica.blobs.get(blob) == Some(&BlobState::Durable);
        blobs.iter().all(is_durable).then_some(status)
    }

    pub(super) async fn answer_mark_voter(
        self,
        peer: NodeId,
        summary: Summary,
        responder: Responder,
    ) {
        self.handle_summary(peer, &summary);
        let is_covered = self.lock_replica().machine.covers(&peer, &summary.digest);
        let mut status = StoreStatus::Pending;
        if is_covered {
            let (sender, receiver) = tokio::sync::oneshot::channel();
            let log = self.clone();
            // A save must not be cancelled. A later request waits for it, and then finds nothing to do.
            self.inner.platform.spawn(async move {
                _ = sender.send(log.mark_voter().await.is_ok() && log.is_voter());
            });
            status = match timeout(RESPONSE_DELAY, receiver).await {
                Ok(Ok(true)) => StoreStatus::Stored,
                Ok(_) => StoreStatus::WriteFailed,
                Err(_) => StoreStatus::Pending,
            };
        }
        responder.respond(&encode(&status));
    }
}

fn exclude_ids(ids: &[EntryId], excluded_ids: &[EntryId]) -> Vec<EntryId> {
    let ids = ids.iter().filter(|id| !excluded_ids.contains(id));
    ids.copied().collect()
}
