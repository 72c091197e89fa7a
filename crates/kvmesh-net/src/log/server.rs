//! Answers peers' requests. Entries hold no name or text, so they pass the revocation gate.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use kvmesh_core::codec::{decode, encode};
use kvmesh_log::currency::Freshness;
use kvmesh_log::roster;
use kvmesh_log::sync::{
    ListResponse, Listing, MAX_QUERY_COUNT_PER_PEER, Request, encode_entry_page,
};
use tokio::sync::mpsc;

use super::handle::Log;
use crate::transport::Datagram;

/// Of one peer, for flash or for an encoding. Further ones count as lost.
const MAX_WAITING_REQUEST_COUNT: usize = MAX_QUERY_COUNT_PER_PEER;

impl Log {
    pub(super) async fn serve_requests(self, mut datagrams: mpsc::Receiver<Datagram>) {
        let mut waiting_requests = BTreeMap::<_, Arc<()>>::new();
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
            let mut spawn = |task: BoxFuture<'static, ()>| {
                waiting_requests.retain(|_, token| Arc::strong_count(token) > 1);
                let token = waiting_requests.entry(peer).or_default().clone();
                // The table has one reference.
                if Arc::strong_count(&token) <= MAX_WAITING_REQUEST_COUNT + 1 {
                    self.inner.platform.spawn(async move {
                        task.await;
                        drop(token);
                    });
                }
            };
            match request {
                Request::Push {
                    is_selected,
                    summary,
                    offer,
                } => {
                    self.directory().record_link_use(peer, is_selected);
                    if let Some(summary) = self.receive_push(peer, &summary, offer) {
                        responder.respond(&encode(&summary));
                    }
                }
                Request::List { summary, range } => {
                    self.handle_summary(peer, &summary);
                    self.start_witness_check(peer);
                    let state = self.get_peer_state();
                    let mut replica = self.lock_replica();
                    let is_different = summary.digest != replica.machine.digest();
                    let response = ListResponse {
                        summary: replica.create_summary(peer),
                        state,
                        listing: is_different.then(|| Listing::create(&replica.register, range)),
                    };
                    drop(replica);
                    responder.respond(&encode(&self.attach_ages(&peer, response)));
                }
                Request::Renew => {
                    (self.inner.currency).update_freshness(Freshness::record_poll);
                    responder.respond(&encode(&self.attach_ages(&peer, self.create_summary(peer))));
                }
                Request::ListRoster(range) => {
                    let ids = self.read(roster::list_ids);
                    responder.respond(&encode(&Listing::create(&ids, range)));
                }
                Request::GetEntries { ids, offset } => {
                    let page = self.read(|register| {
                        let entries = ids.iter().map(|id| Some(register.get(id)?.encoded()));
                        encode_entry_page(entries, offset as usize)
                    });
                    responder.respond(&encode(&page));
                }
                Request::GetMember(id) if self.directory().may_serve_records(&peer) => {
                    responder.respond(&encode(&self.directory().get_membership_record(&id)));
                }
                Request::GetMember(_) | Request::Chunk(_) => {}
                Request::GetChunks(request) => {
                    self.acknowledge_by_blob_request(peer, request.blob);
                    spawn(Box::pin(self.clone().send_chunks(peer, request, responder)));
                }
                Request::Store {
                    summary,
                    offer,
                    blobless_ids,
                } => {
                    let ids = self.receive_offer(peer, &summary, offer);
                    let task = self.clone().answer_store(ids, blobless_ids, responder);
                    spawn(Box::pin(task));
                }
                Request::GetFormerNaming(request) => {
                    spawn(Box::pin(
                        self.clone().send_former_naming(peer, request, responder),
                    ));
                }
                Request::ReserveSlot(ticket) => {
                    responder.respond(&encode(&self.reserve_slot(ticket)));
                }
                Request::MarkVoter(summary) => {
                    spawn(Box::pin(
                        self.clone().answer_mark_voter(peer, summary, responder),
                    ));
                }
            }
        }
    }
}
