//! Pushes entries over a link, and receives them.
//!
//! A link costs at least one packet in each direction. So a box sends no response where a request
//! of its own acknowledges the push: an equal push that crosses it, or the request for its blob.

use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{MAX_OFFERED_ID_COUNT, Offer, Request, SetDigest, Summary};
use kvmesh_log::{BlobRef, Entry, EntryId, Register, Value};
use tokio::sync::oneshot;

use super::handle::Log;
use super::replica::get_time;
use super::task_state::PendingPush;

/// Returns the blob of `ids`, if they are one entry or one publication. A request for it shows that
/// the peer has that entry. If the peer lacks the publication's end of a staging, a comparison brings it.
fn find_only_blob(register: &Register, ids: &[EntryId]) -> Option<BlobRef> {
    let is_end =
        |id| (register.get(id)).is_some_and(|entry| entry.body().value == Value::StagingEnd);
    match ids {
        [id] => register.get(id)?.blob(),
        [id, end] | [end, id] if is_end(end) => register.get(id)?.blob(),
        _ => None,
    }
}

impl Log {
    /// Returns whether `peer` has acknowledged the push.
    pub(super) async fn push_entries(&self, peer: NodeId, ids: &[EntryId]) -> bool {
        let is_selected = self.directory().is_link_selected(&peer);
        let (sender, acknowledgement) = oneshot::channel();
        let request = {
            let mut replica = self.lock_replica();
            let summary = replica.create_summary(peer);
            let push = PendingPush {
                summary: summary.clone(),
                blob: find_only_blob(&replica.register, ids),
                _sender: sender,
            };
            self.inner.pending_pushes.lock().insert(peer, push);
            let offer = replica.create_offer(ids);
            Request::Push {
                is_selected,
                summary,
                offer,
            }
        };
        let response = tokio::select! {
            biased;
            _ = acknowledgement => return true,
            response = self.call_peer(peer, &request, self.select_policy(&peer)) => response,
        };
        self.inner.pending_pushes.lock().remove(&peer);
        match &response {
            Some(summary) => self.handle_summary(peer, summary),
            None => self.directory().record_link_failure(&peer),
        }
        response.is_some()
    }

    /// Returns the response, if one is needed. A repeated push always gets one.
    pub(super) fn receive_push(
        &self,
        peer: NodeId,
        summary: &Summary,
        offer: Offer,
    ) -> Option<Summary> {
        let previous_digest = self.get_digest();
        self.lock_replica().machine.record_push(peer, get_time());
        let is_inline = matches!(&offer, Offer::Entries(_));
        let ids = self.receive_offer(peer, summary, offer);
        if self.acknowledge_push(peer, |push| push.summary == *summary) {
            return None;
        }
        let mut replica = self.lock_replica();
        let blob = find_only_blob(&replica.register, &ids);
        let requests_blob = is_inline
            && summary.digest != previous_digest
            && summary.digest == replica.machine.digest()
            && blob.is_some_and(|blob| replica.downloads.is_only_download(&peer, &blob));
        (!requests_blob).then(|| replica.create_summary(peer))
    }

    pub(super) fn acknowledge_by_blob_request(&self, peer: NodeId, blob: BlobRef) {
        self.acknowledge_push(peer, |push| push.blob == Some(blob));
    }

    /// Ends the push to `peer` if it satisfies `condition`, and returns whether it did.
    fn acknowledge_push(&self, peer: NodeId, condition: impl Fn(&PendingPush) -> bool) -> bool {
        let mut pushes = self.inner.pending_pushes.lock();
        pushes.get(&peer).is_some_and(condition) && pushes.remove(&peer).is_some()
    }

    pub(crate) fn get_digest(&self) -> SetDigest {
        self.lock_replica().machine.digest()
    }

    /// Inserts the entries in `offer`, and schedules the download of the others. Returns their IDs.
    pub(super) fn receive_offer(
        &self,
        peer: NodeId,
        summary: &Summary,
        offer: Offer,
    ) -> Vec<EntryId> {
        let mut ids = match offer {
            Offer::Ids(ids) => ids,
            Offer::Entries(encodings) => {
                // An invalid entry ends the offer, which bounds the cost of verifying it.
                let entries: Vec<_> = encodings
                    .iter()
                    .map_while(|encoded| Entry::verify(&self.operator_key(), encoded).ok())
                    .collect();
                self.insert_entries(Some(peer), &entries, &[]);
                entries.iter().map(|entry| entry.id()).collect()
            }
        };
        ids.truncate(MAX_OFFERED_ID_COUNT);
        self.lock_replica().handle_summary(peer, summary, &ids);
        self.inner.driver_wakeup.notify_one();
        ids
    }
}
