//! Finds the nearest box that has a chunk, and tells other boxes that this one has chunks.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{BoxStream, StreamExt};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::transport::{Priority, Service, Stream};
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::messages::{MAX_MESSAGE_BYTES, Progress, Request, STALL_TIMEOUT};
use super::{Distributor, Transfer};

const QUERY_ATTEMPT_COUNT: u32 = 3;
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const CONCURRENT_QUERY_COUNT: usize = 4;
/// They reach a holder that is nobody's neighbor, or that only boxes without space separate from this one.
const RANDOM_MEMBER_COUNT: usize = 4;
/// Lets the nearer neighbors get the first chunk, and offer it to the others over better links.
const ANNOUNCEMENT_GAP: Duration = Duration::from_secs(1);
/// A box's sources are at most this much slower than its fastest one.
const MAX_SOURCE_SLOWDOWN: f64 = 1.12;
const MAX_SOURCE_COUNT: usize = 3;
/// Bounds the queries of a comparison among many equal links.
const MAX_COMPARED_COUNT: usize = 8;

/// The peers of one file.
#[derive(Clone)]
pub struct Sources {
    pub distributor: Arc<Distributor>,
    pub transfer: Arc<Transfer>,
    pub mesh: Mesh,
}

impl Sources {
    /// With their goodputs, fastest first.
    fn list_neighbors(&self) -> Vec<(NodeId, f64)> {
        let (peers, budget) = (self.distributor.env.peers.iter(), &self.distributor.budget);
        let mut neighbors: Vec<_> = (peers.flat_map(|peers| peers.neighbors.get_neighbors()))
            .map(|neighbor| {
                (
                    neighbor.id,
                    budget.limit_rate(&neighbor.id, neighbor.path.bytes_per_s),
                )
            })
            .collect();
        neighbors.sort_by(|left, right| right.1.total_cmp(&left.1));
        neighbors
    }

    /// Up to `max_count` neighbors, and then random members if there are fewer. Nearest first.
    fn list_members(&self, max_count: usize) -> Vec<NodeId> {
        let mut ids = Vec::from_iter(self.list_neighbors().into_iter().map(|(id, _)| id));
        if ids.len() < max_count {
            let mut others = Vec::from_iter(self.mesh.get_members().iter().map(|member| member.id));
            others.retain(|id| *id != self.mesh.local_id() && !ids.contains(id));
            ids.extend(others.sample(&mut *self.distributor.env.lock_rng(), RANDOM_MEMBER_COUNT));
        }
        ids.truncate(max_count);
        ids
    }

    /// Other zones' gateways, the `max_count` nearest members, and the last box that made an offer.
    pub async fn list_candidates(&self, max_count: usize) -> Vec<NodeId> {
        let mut ids = self.mesh.gateway().identify_foreign_gateways().await;
        ids.extend(self.list_members(max_count));
        let offering_peer = self.transfer.offering_peer.lock().take();
        ids.extend(offering_peer.filter(|id| !ids.contains(id)));
        ids
    }

    /// Returns the fastest neighbors that have chunk `index`, or else `source`, which has sent it.
    pub async fn select_sources(&self, source: NodeId, index: u64) -> Vec<NodeId> {
        if self.mesh.gateway().is_foreign_peer(&source) {
            return vec![source];
        }
        let neighbors = self.list_neighbors();
        let find_min_rate = |holder: &NodeId| {
            let entry = neighbors.iter().find(|(id, _)| id == holder);
            entry.map_or(0.0, |(_, rate)| rate / MAX_SOURCE_SLOWDOWN)
        };
        let max_count = match neighbors.iter().position(|(id, _)| *id == source) {
            Some(rank) => MAX_COMPARED_COUNT.max(rank + 1),
            None => usize::MAX,
        };
        let source_min_rate = find_min_rate(&source);
        let candidates = (neighbors.iter().take(max_count))
            .filter(|(_, rate)| *rate >= source_min_rate)
            .map(|(id, _)| *id);
        let holders = self.filter_holders(candidates.collect(), index);
        let mut holders: Vec<_> = holders.take(MAX_SOURCE_COUNT).collect().await;
        let Some(min_rate) = holders.first().map(find_min_rate) else {
            return vec![source];
        };
        holders.retain(|holder| find_min_rate(holder) * MAX_SOURCE_SLOWDOWN >= min_rate);
        holders
    }

    /// Yields those of `candidates` that have chunk `index`, in order.
    pub fn filter_holders(&self, candidates: Vec<NodeId>, index: u64) -> BoxStream<'_, NodeId> {
        futures::stream::iter(candidates)
            .map(move |peer| async move {
                (self.exchange_progress(peer).await? > index).then_some(peer)
            })
            .buffered(CONCURRENT_QUERY_COUNT)
            .filter_map(std::future::ready)
            .boxed()
    }

    fn get_progress(&self) -> Progress {
        Progress {
            hash: self.transfer.id.hash,
            chunk_count: self.transfer.get_chunk_count(),
        }
    }

    /// Returns the chunk count of `peer`.
    async fn exchange_progress(&self, peer: NodeId) -> Option<u64> {
        let response = if self.mesh.gateway().is_foreign_peer(&peer) {
            let mut stream =
                (self.send_request(peer, Request::Progress(self.get_progress()))).await?;
            (stream.read_frame(MAX_MESSAGE_BYTES, QUERY_TIMEOUT).await).ok()??
        } else {
            let payload = encode(&self.get_progress());
            let call = self.mesh.transport().call_with_priority(
                peer,
                Service::Files,
                &payload,
                QUERY_ATTEMPT_COUNT,
                QUERY_TIMEOUT,
                Priority::Background,
            );
            call.await?
        };
        decode(&response).ok()
    }

    pub async fn send_request(&self, peer: NodeId, request: Request) -> Option<Stream> {
        let open = (self.mesh.transport()).open_stream(peer, Service::Files, STALL_TIMEOUT);
        let mut stream = open.await.ok()?;
        stream.write_frame(encode(&request).into()).await.ok()?;
        Some(stream)
    }

    /// An announcement ends the backoff of the boxes that have no source. A lost one costs only time.
    pub async fn run_announcements(self) {
        loop {
            self.transfer.announcement_wakeup.notified().await;
            let gateways = self.mesh.gateway().identify_foreign_gateways().await;
            futures::future::join_all(gateways.iter().map(|id| self.exchange_progress(*id))).await;
            let member_count = self.list_neighbors().len().max(RANDOM_MEMBER_COUNT);
            for peer in self.list_members(member_count) {
                let transport = self.mesh.transport();
                let permit = (transport.acquire_permit(Some(&peer), Priority::Background)).await;
                transport.send_with_permit(
                    peer,
                    Service::Files,
                    &encode(&self.get_progress()),
                    permit,
                );
                sleep(ANNOUNCEMENT_GAP).await;
            }
        }
    }
}
