//! Makes a peer write entries and their blobs to its flash, for a confirmation.
//!
//! The peer gets them like any other box, from its neighbors if it can. One request at a time asks
//! it for the status of all entries that commands wait for.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_log::EntryId;
use kvmesh_log::sync::{MAX_OFFERED_ID_COUNT, Request, StoreStatus};
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::handle::Log;
use super::replica::BlobState;
use super::store_server::RESPONSE_DELAY;
use super::task_state::PendingStore;
use crate::transport::Service;

const ATTEMPT_COUNT: u32 = 8;
const MIN_RESPONSE_TIMEOUT: Duration = Duration::from_millis(150);
/// A request may list each ID twice.
const MAX_BATCH_LENGTH: usize = MAX_OFFERED_ID_COUNT / 2;

/// The entries of one request, and whether each may omit a blob that this box lacks.
type Batch = BTreeMap<EntryId, bool>;

impl Log {
    /// Returns `Some` once the entries `ids` and their blobs are on the flash of `peer`. An entry
    /// that `peer` has replaced counts as stored. Returns `None` after about 6 s of silence, or if
    /// `peer` refuses an entry or cannot write. The future may be dropped.
    pub async fn store_on(&self, peer: NodeId, ids: &[EntryId]) -> Option<()> {
        if peer == self.local_id() {
            self.save_entries(ids.iter().copied()).await.ok()?;
            let replica = self.lock_replica();
            let is_stored = |id| {
                let blob = replica.get_awaited_blob(id, &[]);
                blob.is_none_or(|blob| replica.blobs.get(&blob) == Some(&BlobState::Durable))
            };
            return ids.iter().all(is_stored).then_some(());
        }
        let statuses = self.store_entries_on(peer, ids, false).await?;
        let is_stored = statuses.iter().all(|status| *status == StoreStatus::Stored);
        if !self.read(|register| ids.iter().all(|id| register.contains(id))) {
            // This box has replaced an entry, so its replacement must be stored.
            return self.store_log_on(peer).await;
        }
        is_stored.then_some(())
    }

    /// Like [`Self::store_on`] for the whole log, except names that `peer` does not admit, and blobs
    /// that this box lacks. Then makes `peer` a voter.
    pub async fn store_all_on(&self, peer: NodeId) -> Option<()> {
        if peer == self.local_id() {
            self.save_entries(self.list_ids()).await.ok()?;
            return self.mark_voter().await.ok();
        }
        self.store_log_on(peer).await?;
        loop {
            let retry_time = Instant::now() + RESPONSE_DELAY;
            let request = Request::MarkVoter(self.create_summary(peer));
            match self.poll_peer(peer, &request).await? {
                StoreStatus::Pending => sleep_until(retry_time).await,
                status => return (status == StoreStatus::Stored).then_some(()),
            }
        }
    }

    pub(super) fn list_ids(&self) -> Vec<EntryId> {
        self.read(|register| register.iter().map(|entry| entry.id()).collect())
    }

    async fn store_log_on(&self, peer: NodeId) -> Option<()> {
        let statuses = self.store_entries_on(peer, &self.list_ids(), true).await?;
        (!statuses.contains(&StoreStatus::WriteFailed)).then_some(())
    }

    /// Returns the final status of each of `ids`, or `None` if `peer` is silent.
    async fn store_entries_on(
        &self,
        peer: NodeId,
        ids: &[EntryId],
        may_omit_blob: bool,
    ) -> Option<Vec<StoreStatus>> {
        let mut receivers = Vec::new();
        for id in ids {
            let mut queues = self.inner.store_queues.lock();
            if !queues.contains_key(&peer) {
                self.inner.platform.spawn(self.clone().poll_queue(peer));
            }
            let (sender, receiver) = oneshot::channel();
            queues.entry(peer).or_default().push_back(PendingStore {
                id: *id,
                may_omit_blob,
                sender,
            });
            receivers.push(receiver);
        }
        let results = join_all(receivers).await;
        results.into_iter().map(Result::ok).collect()
    }

    async fn poll_queue(self, peer: NodeId) {
        while let Some(batch) = self.select_batch(peer) {
            let retry_time = Instant::now() + RESPONSE_DELAY;
            let (request, offered_ids) = self.create_store_request(peer, &batch);
            let response: Option<Vec<StoreStatus>> = self.poll_peer(peer, &request).await;
            let Some(statuses) = response.filter(|list| list.len() == offered_ids.len()) else {
                self.inner.store_queues.lock().remove(&peer);
                return;
            };
            let statuses: BTreeMap<_, _> = std::iter::zip(offered_ids, statuses).collect();
            let has_progress = self.finish_batch(peer, &batch, &statuses);
            if !has_progress {
                sleep_until(retry_time).await;
            }
        }
    }

    /// Removes the queue of `peer` if nothing in it is awaited.
    fn select_batch(&self, peer: NodeId) -> Option<Batch> {
        let mut queues = self.inner.store_queues.lock();
        let queue = queues.get_mut(&peer)?;
        queue.retain(|store| !store.sender.is_closed());
        let mut batch = Batch::new();
        for store in queue.iter().take(MAX_BATCH_LENGTH) {
            *batch.entry(store.id).or_insert(true) &= store.may_omit_blob;
        }
        if batch.is_empty() {
            queues.remove(&peer);
            return None;
        }
        // An entry that stays pending must not hold up the later ones.
        queue.rotate_left(queue.len().min(MAX_BATCH_LENGTH));
        Some(batch)
    }

    /// Also returns the IDs of `batch` that this box still has.
    fn create_store_request(&self, peer: NodeId, batch: &Batch) -> (Request, Vec<EntryId>) {
        let mut replica = self.lock_replica();
        let entries = batch.keys().filter_map(|id| replica.register.get(id));
        let offered_ids: Vec<_> = entries.clone().map(|entry| entry.id()).collect();
        let blobless_ids = entries
            .filter(|entry| batch[&entry.id()])
            .filter(|entry| entry.blob().is_some_and(|blob| !replica.has_blob(&blob)))
            .map(|entry| entry.id())
            .collect();
        let request = Request::Store {
            blobless_ids,
            offer: replica.create_offer(&offered_ids),
            summary: replica.create_summary(peer),
        };
        (request, offered_ids)
    }

    /// Returns whether any entry of `batch` has its final status.
    fn finish_batch(
        &self,
        peer: NodeId,
        batch: &Batch,
        statuses: &BTreeMap<EntryId, StoreStatus>,
    ) -> bool {
        let mut queues = self.inner.store_queues.lock();
        let queue = queues.entry(peer).or_default();
        let initial_length = queue.len();
        for store in std::mem::take(queue) {
            // A confirmation can be queued during a transfer's request for the same entry.
            let is_requested = (batch.get(&store.id))
                .is_some_and(|may_omit_blob| store.may_omit_blob || !may_omit_blob);
            match statuses.get(&store.id).unwrap_or(&StoreStatus::Refused) {
                status if is_requested && *status != StoreStatus::Pending => {
                    _ = store.sender.send(*status);
                }
                _ => queue.push_back(store),
            }
        }
        queue.len() < initial_length
    }

    async fn poll_peer<T: DeserializeOwned>(&self, peer: NodeId, request: &Request) -> Option<T> {
        let (transport, payload) = (self.transport(), encode(request));
        let interval = RESPONSE_DELAY + MIN_RESPONSE_TIMEOUT.max(transport.get_loss_timeout(&peer));
        // A call of several attempts takes no round-trip sample, in which the wait for flash would
        // look like congestion.
        let timeout = ATTEMPT_COUNT * interval;
        let call = transport.call(peer, Service::Log, &payload, ATTEMPT_COUNT, timeout);
        decode(&call.await.ok()?).ok()
    }
}
