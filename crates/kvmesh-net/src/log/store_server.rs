//! Tells a peer which of its entries are durable here, after a short wait for those that are not.

use std::pin::pin;
use std::time::Duration;

use kvmesh_core::codec::encode;
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{StoreStatus, Summary};
use kvmesh_log::{BlobRef, EntryId};
use tokio::time::{Instant, timeout_at};

use super::handle::Log;
use super::replica::{BlobState, Rejection, Replica};
use crate::transport::Responder;

/// How long a response waits for the downloads and the write.
pub(super) const RESPONSE_DELAY: Duration = Duration::from_millis(600);

impl Replica {
    /// Returns the blob without which the entry `id` does not count as stored.
    pub(super) fn get_awaited_blob(
        &self,
        id: &EntryId,
        blobless_ids: &[EntryId],
    ) -> Option<BlobRef> {
        let blob = self.register.get(id)?.blob()?;
        (self.is_required(&blob) && !blobless_ids.contains(id)).then_some(blob)
    }

    fn is_downloaded(&self, id: &EntryId, blobless_ids: &[EntryId]) -> bool {
        let blob = self.get_awaited_blob(id, blobless_ids);
        (self.register.contains(id) || self.get_rejection(id).is_some())
            && blob.is_none_or(|blob| !self.downloads.is_missing(&blob))
    }

    fn get_store_status(&self, id: &EntryId, blobless_ids: &[EntryId]) -> StoreStatus {
        let is_stored = match self.get_rejection(id) {
            Some(Rejection::Refused) => return StoreStatus::Refused,
            // Any entry may be the one that has replaced it.
            Some(Rejection::Obsolete) => self.unsaved_ids.is_empty() && self.loaded_ids.is_empty(),
            None => {
                let blob = self.get_awaited_blob(id, blobless_ids);
                self.register.contains(id)
                    && !self.unsaved_ids.contains(id)
                    && !self.loaded_ids.contains(id)
                    && blob.is_none_or(|blob| self.blobs.get(&blob) == Some(&BlobState::Durable))
            }
        };
        match is_stored {
            true => StoreStatus::Stored,
            false => StoreStatus::Pending,
        }
    }
}

impl Log {
    /// The entries `ids` are inserted, or their download is scheduled.
    pub(super) async fn answer_store(
        self,
        ids: Vec<EntryId>,
        blobless_ids: Vec<EntryId>,
        responder: Responder,
    ) {
        let deadline = Instant::now() + RESPONSE_DELAY;
        let mut save = pin!(self.save_downloads(&ids, &blobless_ids, deadline));
        let result = timeout_at(deadline, &mut save).await.map_err(drop);
        let mut statuses: Vec<_> = {
            let mut replica = self.lock_replica();
            let get_status = |id| match (replica.get_store_status(id, &blobless_ids), result) {
                (StoreStatus::Pending, Ok(false)) => StoreStatus::WriteFailed,
                (status, _) => status,
            };
            let statuses = ids.iter().map(get_status).collect();
            // The next request may succeed.
            replica
                .rejections
                .retain(|(id, rejection)| *rejection == Rejection::Obsolete || !ids.contains(id));
            statuses
        };
        for (id, status) in std::iter::zip(&ids, &mut statuses) {
            if *status == StoreStatus::Stored && !self.request_author_save(id) {
                *status = StoreStatus::Pending;
            }
        }
        responder.respond(&encode(&statuses));
        if result.is_err() {
            // A save must not be cancelled.
            save.await;
        }
    }

    /// Saves the entries `ids` as they arrive, until `deadline`. Returns false if a write fails.
    async fn save_downloads(
        &self,
        ids: &[EntryId],
        blobless_ids: &[EntryId],
        deadline: Instant,
    ) -> bool {
        let mut changes = self.subscribe();
        let mut remaining_ids = ids.to_vec();
        loop {
            let (mut ready_ids, has_obsolete_entry) = {
                let replica = self.lock_replica();
                let is_downloaded = |id: &mut EntryId| replica.is_downloaded(id, blobless_ids);
                let mut ready_ids: Vec<_> = remaining_ids.extract_if(.., is_downloaded).collect();
                ready_ids.retain(|id| {
                    replica.get_store_status(id, blobless_ids) == StoreStatus::Pending
                });
                let has_obsolete_entry = ready_ids.iter().any(|id| !replica.register.contains(id));
                (ready_ids, has_obsolete_entry)
            };
            if has_obsolete_entry {
                ready_ids = self.list_ids();
            }
            if !ready_ids.is_empty() && self.save_entries(ready_ids).await.is_err() {
                return false;
            }
            if remaining_ids.is_empty() || timeout_at(deadline, changes.changed()).await.is_err() {
                return self.save_authors(ids).await.is_ok();
            }
        }
    }

    pub(super) async fn answer_mark_voter(
        self,
        peer: NodeId,
        summary: Summary,
        responder: Responder,
    ) {
        self.handle_summary(peer, &summary);
        if !self.lock_replica().machine.covers(&peer, &summary.digest) {
            return responder.respond(&encode(&StoreStatus::Pending));
        }
        let mut save = pin!(self.mark_voter());
        let result = timeout_at(Instant::now() + RESPONSE_DELAY, &mut save).await;
        responder.respond(&encode(&match result {
            Ok(Ok(())) if self.is_voter() => StoreStatus::Stored,
            Ok(_) => StoreStatus::WriteFailed,
            Err(_) => StoreStatus::Pending,
        }));
        if result.is_err() {
            _ = save.await;
        }
    }
}
