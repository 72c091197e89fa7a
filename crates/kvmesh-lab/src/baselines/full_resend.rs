//! `full-resend`: `textbook`, and every node sends a 64 KB filter to each neighbor every 10 s.
//!
//! The policy measures what that traffic does to a mesh. Deltas keep running, so catalogs are never
//! older than the filters would make them, and receivers need not keep the filters. A node has one
//! transfer in flight, and skips the rounds that the mesh cannot carry.

use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::encode;
use kvmesh_core::filter::BloomFilter;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::Scope;
use kvmesh_net::transport::{Service, Stream, Transport, TransportError};
use kvmesh_node::Node;
use kvmesh_platform::Platform;
use rand::RngExt;
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use tokio_util::sync::CancellationToken;

const FILTER_BYTES: usize = 64_000;
const MAX_FRAME_BYTES: usize = FILTER_BYTES + 16;
const RESEND_INTERVAL: Duration = Duration::from_secs(10);
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn start(
    node: &Node,
    transport: &Transport,
    platform: &Platform,
    history: CancellationToken,
) {
    let mut streams = transport.accept_streams(Service::Extension);
    let task_platform = platform.clone();
    platform.spawn(async move {
        while let Some(stream) = streams.recv().await {
            task_platform.spawn(receive_filter(stream));
        }
    });

    let phase = RESEND_INTERVAL.mul_f64(platform.fork_rng().random());
    let (node, transport) = (node.clone(), transport.clone());
    platform.spawn(async move {
        history.cancelled().await;
        let mut rounds = interval_at(Instant::now() + phase, RESEND_INTERVAL);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while let Some(neighbors) = node.neighbors() {
            rounds.tick().await;
            let filter = encode_filter(&node);
            for neighbor in neighbors.get_neighbors() {
                if neighbor.is_reachable {
                    // The next round is the retry.
                    let _ = send_filter(&transport, neighbor.id, filter.clone()).await;
                }
            }
        }
    });
}

fn encode_filter(node: &Node) -> Bytes {
    let key_hashes = (node.store().list_blocks().into_iter())
        .filter(|block| block.id.scope == Scope::Shared)
        .map(|block| block.id.key.to_key_hash());
    encode(&BloomFilter::from_keys(FILTER_BYTES, key_hashes)).into()
}

async fn send_filter(
    transport: &Transport,
    peer: NodeId,
    filter: Bytes,
) -> Result<(), TransportError> {
    let mut stream = transport
        .open_stream(peer, Service::Extension, STALL_TIMEOUT)
        .await?;
    stream.write_frame(filter).await?;
    stream.finish().await
}

async fn receive_filter(mut stream: Stream) {
    while let Ok(Some(_)) = stream.read_frame(MAX_FRAME_BYTES, STALL_TIMEOUT).await {}
}
