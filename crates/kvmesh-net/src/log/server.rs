//! Answers peers' requests. Entries hold no name or text, so they pass the revocation gate.

use std::sync::Arc;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{
    ListResponse, Listing, MAX_OFFERED_ID_COUNT, Offer, Request, Summary, encode_entry_page,
};
use kvmesh_log::{Entry, EntryId, Insertion};
use tokio::sync::{Semaphore, mpsc};

use super::handle::Log;
use crate::transport::Datagram;

/// Requests that wait for flash. Further ones count as lost.
const MAX_WAITING_REQUEST_COUNT: usize = 256;

impl Log {
    pub(super) async fn serve_requests(self, mut datagrams: mpsc::Receiver<Datagram>) {
        let semaphore = Arc::new(Semaphore::new(MAX_WAITING_REQUEST_COUNT));
        while let Some(datagram) = datagrams.recv().await {
            let peer = datagram.peer;
            let (request, responder) = match (decode(&datagram.payload), datagram.responder) {
                (Ok(Request::Chunk(chunk)), _) => {
                    self.receive_chunk(peer, chunk);
                    continue;
                }
                (Ok(request), Some(responder)) => (request, responder),
                _ => continue,
            };
            let spawn = |task: futures::future::BoxFuture<'static, ()>| {
                if let Ok(permit) = semaphore.clone().try_acquire_owned() {
                    self.inner.platform.spawn(async move {
                        task.await;
                        drop(permit);
                    });
                }
            };
            match request {
                Request::Push { summary, offer } => {
                    self.receive_offer(peer, &summary, offer);
                    responder.respond(&encode(&self.create_summary(peer)));
                }
                Request::List { summary, range } => {
                    self.handle_summary(peer, &summary);
                    let state = self.get_peer_state();
                    let mut replica = self.lock_replica();
                    let is_different = summary.digest != replica.machine.digest();
                    let response = ListResponse {
                        summary: replica.create_summary(peer),
                        state,
                        listing: is_different.then(|| Listing::create(&replica.register, range)),
                    };
                    drop(replica);
                    responder.respond(&encode(&response));
                }
                Request::GetEntries { ids, offset } => {
                    let page =
                        self.read(|register| encode_entry_page(register, &ids, offset as usize));
                    responder.respond(&encode(&page));
                }
                Request::GetMember(id) if self.directory().may_serve_records(&peer) => {
                    responder.respond(&encode(&self.directory().get_membership_record(&id)));
                }
                Request::GetMember(_) | Request::Chunk(_) => {}
                Request::GetChunks(request) => {
                    spawn(Box::pin(self.clone().send_chunks(peer, request, responder)));
                }
                Request::Store {
                    summary,
                    offer,
                    blobless_ids,
                } => {
                    let ids = self.receive_offer(peer, &summary, offer);
                    let task = self
                        .clone()
                        .answer_store(peer, ids, blobless_ids, responder);
                    spawn(Box::pin(task));
                }
                Request::MarkVoter(summary) => {
                    spawn(Box::pin(
                        self.clone().answer_mark_voter(peer, summary, responder),
                    ));
                }
            }
        }
    }

    /// Inserts the entries in `offer`, and schedules the download of the others. Returns their IDs.
    fn receive_offer(&self, peer: NodeId, summary: &Summary, offer: Offer) -> Vec<EntryId> {
        let mut obsolete_ids = Vec::new();
        let mut ids = match offer {
            Offer::Ids(ids) => ids,
            Offer::Entries(encodings) => {
                // An invalid entry ends the offer, which bounds the cost of verifying it.
                let entries: Vec<_> = encodings
                    .iter()
                    .map_while(|encoded| Entry::verify(&self.operator_key(), encoded).ok())
                    .collect();
                let results = self.insert_entries(Some(peer), &entries, &[]);
                for (entry, result) in std::iter::zip(&entries, results) {
                    obsolete_ids.extend((result == Ok(Insertion::Obsolete)).then(|| entry.id()));
                }
                entries.iter().map(|entry| entry.id()).collect()
            }
        };
        ids.retain(|id| !obsolete_ids.contains(id));
        ids.truncate(MAX_OFFERED_ID_COUNT);
        self.lock_replica().handle_summary(peer, summary, &ids);
        self.inner.driver_wakeup.notify_one();
        ids
    }
}
