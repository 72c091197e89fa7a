//! Receives a batch over one edge of the tree, and sends it over the others.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::protocol::{
    Announcement, BatchId, BroadcastRequest, Chunk, ChunkResponse, DictionaryId, Epoch,
    MAX_ANNOUNCEMENT_COUNT, Request, encode_message,
};
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, RecordId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::Broadcaster;
use super::batch::{Batch, CHUNK_BYTES, CompressedBatch, WINDOW_SIZE};
use super::fallback::compute_transit_time;
use super::tree::RelayedBatch;
use crate::mesh::calls::RetryPolicy;
use crate::transport::Service;

/// An unacknowledged batch is sent again after this time, unless a later one announced its records.
pub const REPETITION_DELAY: Duration = Duration::from_secs(120);
/// Per box.
const FALLBACK_PACKET_COUNT: usize = 4;
/// How long a batch waits for the download of the earlier records that it announces.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(10);

impl Broadcaster {
    pub fn get_upstream_peer(&self) -> Option<NodeId> {
        let state = self.replica.lock_state();
        (state.broadcast.upstream_peer).filter(|peer| *peer != state.local_id)
    }

    pub(super) fn receive_chunk(
        &self,
        peer: NodeId,
        chunk: Chunk,
        dictionary_id: Option<DictionaryId>,
    ) -> Option<ChunkResponse> {
        let mut state = self.replica.lock_state();
        let dictionary =
            dictionary_id.map_or(Some(Bytes::new()), |id| state.find_dictionary(id))?;
        let broadcast = &mut state.broadcast;
        let tree = (broadcast.tree.as_mut()).filter(|tree| tree.edges.contains_key(&peer))?;
        let (epoch, batch_id, sender_status) = (tree.epoch, chunk.batch_id, chunk.sender_status);
        if let Some(compressed) = broadcast.reassembler.add_chunk(chunk, dictionary_id)
            && !broadcast.limiters.relay.is_exhausted(&())
        {
            let Some(batch) = Batch::decompress(&compressed.bytes, &dictionary) else {
                (broadcast.limiters.relay).spend((), compressed.count_chunks() as f64);
                return None;
            };
            let (broadcaster, has_lost_edges) =
                (self.clone(), tree.update_edge(peer, sender_status));
            self.replica.platform.spawn(async move {
                let source = batch.source;
                broadcaster
                    .accept_batch(peer, batch_id, batch, compressed)
                    .await;
                if has_lost_edges {
                    broadcaster.report_broken_tree(source, epoch).await;
                }
            });
        }
        Some(ChunkResponse {
            status: tree.get_status(),
            missing_indices: (broadcast.reassembler)
                .list_missing_indices((batch_id, dictionary_id)),
        })
    }

    /// Stores the records of `batch`, and sends it over all edges but that to `sender`.
    pub(super) async fn accept_batch(
        &self,
        sender: NodeId,
        id: BatchId,
        batch: Batch,
        compressed: CompressedBatch,
    ) {
        let record_ids = self.store_batch(sender, &batch, compressed.count_chunks());
        let relayed_batch = Arc::new(RelayedBatch {
            id,
            content: batch,
            compressed,
            record_ids,
            arrival_time: Instant::now(),
            holders: Mutex::new([sender].into()),
        });
        self.schedule_fallback_pushes(&relayed_batch);
        (self.download_missed_records(sender, &relayed_batch.content.announcements)).await;
        if let Some(tree) = &mut self.replica.lock_state().broadcast.tree {
            for &peer in tree.edges.keys().filter(|peer| **peer != sender) {
                let relay = (self.clone()).relay_batch(peer, tree.epoch, relayed_batch.clone());
                self.replica.platform.spawn(relay);
            }
            tree.latest_batch = Some(relayed_batch);
        }
    }

    fn store_batch(&self, sender: NodeId, batch: &Batch, chunk_count: usize) -> Vec<RecordId> {
        // While `records` is alive, `receive_records` does not verify them again.
        let records: Vec<_> = Record::verify_all(&self.replica.operator_key, &batch.records)
            .map_while(Result::ok)
            .collect();
        let ids: Vec<_> = records.iter().map(|record| record.id).collect();
        let mut state = self.replica.lock_state();
        if sender != state.local_id {
            (state.broadcast.limiters.relay).spend((), chunk_count as f64);
        }
        state.broadcast.withheld_records.begin_relay(&ids);
        state.receive_records(sender, &batch.records);
        let broadcast = &mut state.broadcast;
        broadcast.withheld_records.end_relay(&ids);
        for id in &ids {
            broadcast.recent_records.push_front((*id, Instant::now()));
        }
        broadcast.recent_records.truncate(MAX_ANNOUNCEMENT_COUNT);
        let packet_count = chunk_count + chunk_count.div_ceil(WINDOW_SIZE);
        if batch.is_paced {
            broadcast.batcher = Some(batch.source);
            broadcast.upstream_peer = Some(sender);
            broadcast.batcher_failure_time = None;
            broadcast.transit = Some((
                Instant::now() + compute_transit_time(chunk_count),
                ids.clone(),
            ));
            broadcast.budget.charge_paced(packet_count);
        } else {
            broadcast
                .budget
                .charge_unpaced(packet_count + FALLBACK_PACKET_COUNT);
        }
        ids
    }

    /// The subtree behind this box has probably missed the same records, and will ask it for them.
    async fn download_missed_records(&self, sender: NodeId, announcements: &[Announcement]) {
        let ids: Vec<_> = (announcements.iter())
            .map(|announcement| announcement.id)
            .collect();
        let mut missing_ids = ids.clone();
        missing_ids.retain(|id| {
            let state = self.replica.lock_state();
            state.needs_record(id) || state.broadcast.awaits_batch(id)
        });
        (self.replica.lock_state().broadcast.withheld_records).begin_relay(&ids);
        self.replica.receive_announcements(sender, announcements);
        let _ = timeout(
            DOWNLOAD_TIMEOUT,
            self.replica.wait_for_downloads(&missing_ids),
        )
        .await;
        self.replica
            .lock_state()
            .broadcast
            .withheld_records
            .end_relay(&ids);
    }

    pub(super) async fn relay_batch(self, peer: NodeId, epoch: Epoch, batch: Arc<RelayedBatch>) {
        let is_leaf = (self.replica.lock_state().get_tree(epoch))
            .and_then(|tree| Some(tree.edges.get(&peer)?.is_leaf))
            .unwrap_or(true);
        let needs_response = batch.content.is_reliable
            || batch.compressed.count_chunks() > 1
            || batch.compressed.dictionary_id.is_some()
            || !is_leaf;
        let result = self.send_batch(peer, epoch, &batch, needs_response).await;
        if result.is_some() && needs_response {
            batch.holders.lock().insert(peer);
            let mut state = self.replica.lock_state();
            let machine = state
                .sync
                .get_machine(kvmesh_records::SetKind::MemberRecords);
            machine.handle_offer(peer, &batch.record_ids, |_| false);
        }
        if result.is_none() && !is_leaf && self.replica.lock_state().get_tree(epoch).is_some() {
            self.report_broken_tree(batch.content.source, epoch).await;
        }
        if !needs_response {
            sleep(REPETITION_DELAY).await;
            let latest_id = (self.replica.lock_state().get_tree(epoch))
                .and_then(|tree| Some(tree.latest_batch.as_ref()?.id));
            if latest_id == Some(batch.id) {
                self.send_batch(peer, epoch, &batch, true).await;
            }
        }
    }

    /// Returns `None` if `peer` did not receive `batch`, or has lost the edges to pass it on.
    async fn send_batch(
        &self,
        peer: NodeId,
        epoch: Epoch,
        batch: &RelayedBatch,
        needs_response: bool,
    ) -> Option<()> {
        self.replica
            .lock_state()
            .get_tree(epoch)?
            .edges
            .get(&peer)?;
        let mut compressed = batch.compressed.clone();
        if compressed.dictionary_id.is_some() {
            if self
                .send_chunks(peer, epoch, batch, &compressed, needs_response)
                .await?
            {
                return Some(());
            }
            compressed = CompressedBatch {
                dictionary_id: None,
                bytes: batch.content.compress(&[]),
            };
        }
        (self
            .send_chunks(peer, epoch, batch, &compressed, needs_response)
            .await?)
            .then_some(())
    }

    /// Returns `Some(false)` if `peer` lacks the edge or the dictionary, and `None` on other failures.
    async fn send_chunks(
        &self,
        peer: NodeId,
        epoch: Epoch,
        batch: &RelayedBatch,
        compressed: &CompressedBatch,
        needs_response: bool,
    ) -> Option<bool> {
        self.replica
            .lock_state()
            .may_serve_records(&peer)
            .then_some(())?;
        let sender_status = self.replica.lock_state().get_tree(epoch)?.get_status();
        let chunks = compressed.bytes.chunks(CHUNK_BYTES);
        let chunk_count = chunks.len() as u8;
        let mut requests: Vec<(u8, Request)> = (chunks.zip(0..chunk_count))
            .map(|(data, index)| {
                let chunk = Chunk {
                    sender_status,
                    batch_id: batch.id,
                    index,
                    chunk_count,
                    data: compressed.bytes.slice_ref(data),
                };
                let request = match compressed.dictionary_id {
                    Some(id) => BroadcastRequest::DictionaryChunk(id, chunk),
                    None => BroadcastRequest::Chunk(chunk),
                };
                (index, request.into())
            })
            .collect();
        while let [leading @ .., (last_index, last)] = &requests[..requests.len().min(WINDOW_SIZE)]
        {
            for (_, request) in leading {
                if batch.content.is_paced {
                    self.replica.send_expedited(peer, request).await;
                } else {
                    // The tree has no path around a busy box, so only the whole window waits for a permit.
                    (self.replica.transport).send(peer, Service::Records, &encode_message(request));
                }
            }
            if !needs_response {
                self.replica.send_expedited(peer, last).await;
                break;
            }
            let policy = RetryPolicy::EXPEDITED.with_urgency(!batch.content.is_paced);
            let Some(response) = self
                .replica
                .call_peer::<Option<ChunkResponse>>(peer, last, policy)
                .await
            else {
                self.replica.lock_state().record_failure(&peer);
                return None;
            };
            self.replica.lock_state().sync_if_recovered(&peer);
            let Some(response) = response else {
                return Some(false);
            };
            if (self.replica.lock_state().get_tree(epoch)?).update_edge(peer, response.status) {
                return None;
            }
            // Each round removes a request, so that no response can prolong the loop.
            let last_index = *last_index;
            requests.retain(|(index, _)| {
                *index != last_index && response.missing_indices.contains(index)
            });
            if requests.len() < response.missing_indices.len() {
                return None;
            }
        }
        Some(true)
    }

    async fn report_broken_tree(&self, source: NodeId, epoch: Epoch) {
        let request = BroadcastRequest::ReportBrokenTree(epoch);
        self.call_member(source, request, RetryPolicy::EXPEDITED)
            .await;
    }

    /// Sends a request whose response is `()` to `member`, which may be this box.
    pub(super) async fn call_member(
        &self,
        member: NodeId,
        request: BroadcastRequest,
        policy: RetryPolicy,
    ) -> Option<()> {
        if member == self.replica.local_id {
            self.handle_broadcast_request(member, request);
            return Some(());
        }
        self.replica
            .call_peer(member, &request.into(), policy)
            .await
    }
}
