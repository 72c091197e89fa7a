//! `flood`: a prompt that misses shared blocks probes every peer, and no summaries are kept.
//!
//! A probe is one datagram. Only holders answer, the nearest peers are probed first, and the fetch
//! starts as soon as enough holders are known.

use std::time::Duration;

use async_trait::async_trait;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, BlockKey, Scope};
use kvmesh_core::path::Position;
use kvmesh_core::trace::{Event, LookupId};
use kvmesh_engine::ModelInfo;
use kvmesh_net::transport::{Datagram, Service, Transport};
use kvmesh_node::{Candidate, HolderLocator, Node, Peers};
use kvmesh_platform::Platform;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

/// About one probe's airtime. A burst would overflow the first hops' queues.
const PROBE_INTERVAL: Duration = Duration::from_millis(1);
/// Counted from the last probe. A holder with a longer round trip is too slow to fetch from.
const REPLY_TIMEOUT: Duration = Duration::from_millis(300);
/// The fetch path contacts no more holders per block.
const SUFFICIENT_HOLDER_COUNT: usize = 3;
/// Fits one datagram, and covers the stand-in's context.
const MAX_PROBE_KEYS: usize = 40;

#[derive(Serialize, Deserialize)]
struct Probe {
    lookup_id: LookupId,
    keys: Vec<BlockKey>,
}

#[derive(Serialize, Deserialize)]
struct Reply {
    /// One per key of the probe.
    is_held: Vec<bool>,
    /// Lets the requester predict the goodput of a holder that it has not measured.
    position: Position,
}

pub(super) fn start(
    node: &Node,
    transport: &Transport,
    platform: &Platform,
    history: CancellationToken,
) {
    let mut probes = transport.receive_datagrams(Service::Extension);
    let (node, task_platform) = (node.clone(), platform.clone());
    platform.spawn(async move {
        history.cancelled().await;
        node.summaries().inspect(|summaries| summaries.stop());
        while let Some(datagram) = probes.recv().await {
            answer_probe(&node, &task_platform, datagram);
        }
    });
}

fn answer_probe(node: &Node, platform: &Platform, datagram: Datagram) -> Option<()> {
    let Probe { lookup_id, keys } = decode(&datagram.payload).ok()?;
    let is_shared =
        |key| (node.store().get(key)).is_some_and(|block| block.id.scope == Scope::Shared);
    let is_held: Vec<_> = keys.iter().map(is_shared).collect();
    platform.observer.record_event(Event::LookupReceived {
        requester: datagram.peer,
        lookup_id,
        keys,
    });
    if is_held.contains(&true) {
        let position = node.neighbors()?.get_position();
        datagram
            .responder?
            .respond(&encode(&Reply { is_held, position }));
    }
    Some(())
}

pub(super) struct FloodLocator {
    pub platform: Platform,
    /// Cancelled at the end of the history.
    pub history: CancellationToken,
}

#[async_trait]
impl HolderLocator for FloodLocator {
    async fn locate_holders(
        &self,
        peers: &Peers,
        model_info: &ModelInfo,
        lookup_id: LookupId,
        blocks: &[BlockId],
    ) -> Vec<Candidate> {
        if self.history.is_cancelled() {
            let blocks = &blocks[..blocks.len().min(MAX_PROBE_KEYS)];
            self.probe_all_peers(peers, model_info, lookup_id, blocks)
                .await
        } else {
            search_summaries(peers, blocks)
        }
    }
}

/// The lookup of `textbook`.
fn search_summaries(peers: &Peers, blocks: &[BlockId]) -> Vec<Candidate> {
    let (neighbors, summaries) = (&peers.neighbors, &peers.summaries);
    let list_candidates = |id: &BlockId| {
        let blocks = vec![*id];
        (summaries.find_holders(id.key.to_key_hash()).into_iter())
            .filter(|peer| neighbors.is_reachable(peer))
            .map(move |peer| Candidate {
                peer,
                blocks: blocks.clone(),
            })
    };
    blocks.iter().flat_map(list_candidates).collect()
}

impl FloodLocator {
    async fn probe_all_peers(
        &self,
        peers: &Peers,
        model_info: &ModelInfo,
        lookup_id: LookupId,
        blocks: &[BlockId],
    ) -> Vec<Candidate> {
        let (mesh, neighbors) = (&peers.mesh, &peers.neighbors);
        let mut peers: Vec<_> = mesh.get_members().iter().map(|member| member.id).collect();
        peers.retain(|peer| *peer != mesh.local_id());
        let measure_rate = |peer: &NodeId| neighbors.get_path(peer).map(|path| path.bytes_per_s);
        peers.sort_by_cached_key(|peer| {
            std::cmp::Reverse(measure_rate(peer).map(|rate| rate as u64))
        });
        let deadline = Instant::now() + PROBE_INTERVAL * peers.len() as u32 + REPLY_TIMEOUT;
        let keys = blocks.iter().map(|id| id.key).collect();
        let mut replies = self.send_probes(mesh.transport(), peers, &Probe { lookup_id, keys });

        let prefill_bytes_per_s =
            model_info.prefill_tokens_per_s * model_info.state_bytes_per_token as f64;
        let local_position = neighbors.get_position();
        let mut candidates = Vec::new();
        let mut holder_counts = vec![0; blocks.len()];
        while holder_counts
            .iter()
            .any(|&count| count < SUFFICIENT_HOLDER_COUNT)
            && let Ok(Some((peer, reply))) = timeout_at(deadline, replies.recv()).await
        {
            let rate =
                measure_rate(&peer).or_else(|| local_position.predict_bytes_per_s(&reply.position));
            if rate.is_some_and(|bytes_per_s| bytes_per_s < prefill_bytes_per_s) {
                continue;
            }
            let indexes =
                (0..blocks.len()).filter(|&index| reply.is_held.get(index) == Some(&true));
            let blocks = (indexes.inspect(|&index| holder_counts[index] += 1))
                .map(|index| blocks[index])
                .collect();
            candidates.push(Candidate { peer, blocks });
        }
        candidates
    }

    /// Probes all of `peers` in the background, and yields their replies.
    fn send_probes(
        &self,
        transport: &Transport,
        peers: Vec<NodeId>,
        probe: &Probe,
    ) -> mpsc::UnboundedReceiver<(NodeId, Reply)> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (transport, payload) = (transport.clone(), encode(probe));
        self.platform.spawn(async move {
            let (transport, payload, sender) = (&transport, &payload, &sender);
            let probe_peer = |(peer, position): (NodeId, u32)| async move {
                sleep(PROBE_INTERVAL * position).await;
                let call = transport.call(peer, Service::Extension, payload, 1, REPLY_TIMEOUT);
                if let Some(reply) = call.await.ok().and_then(|reply| decode(&reply).ok()) {
                    // The requester may have found enough holders.
                    let _ = sender.send((peer, reply));
                }
            };
            futures::future::join_all(peers.into_iter().zip(0..).map(probe_peer)).await;
        });
        receiver
    }
}
