//! Links to any member with this box's fingerprint, while no neighbor has it.
//!
//! A search takes minutes in a busy mesh, and may have run while the few boxes with this
//! fingerprint were unreachable. This task depends on no search. Nearer peers later replace its link.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kvmesh_control::backoff::Backoff;
use kvmesh_core::identity::NodeId;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::service::NeighborService;
use super::table::Measurement;

/// The time in which a search can find a near peer for the link.
const SEARCH_HEAD_START: Duration = Duration::from_secs(30);
/// A random member of 600 is up to 18 hops away, where a lossy or slow path cannot keep a catalog
/// current. The nearest of this many is about three hops away.
const SAMPLE_SIZE: usize = 16;
const PING_INTERVAL: Duration = Duration::from_millis(250);
const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// Later attempts of one outage take no sample, so that a long one costs few packets.
const SAMPLING_PERIOD: Duration = Duration::from_secs(120);

pub async fn ensure_matching_neighbor(service: Arc<NeighborService>) {
    let mut rng = service.platform.fork_rng();
    wait_until_unmatched(&service).await;
    sleep(SEARCH_HEAD_START).await;
    // The few members that such a box knows are behind paths that cannot keep a catalog current.
    if service.mesh.is_in_lossy_join() {
        while service.mesh.is_in_lossy_join() {
            sleep(Backoff::FALLBACK_LINK.min_interval).await;
        }
        sleep(SEARCH_HEAD_START).await;
    }
    loop {
        wait_until_unmatched(&service).await;
        let start_time = Instant::now();
        let mut attempted_peers = BTreeSet::new();
        while lacks_matching_neighbor(&service) {
            let candidates = list_candidates(&service, &attempted_peers, &mut rng);
            if let Some(mut peer) = candidates.first().copied() {
                if candidates.len() > 1 && start_time.elapsed() < SAMPLING_PERIOD {
                    peer = find_nearest_peer(&service, candidates)
                        .await
                        .unwrap_or(peer);
                }
                if !lacks_matching_neighbor(&service) {
                    break;
                }
                attempted_peers.insert(peer);
                propose_fallback_link(&service, peer).await;
                sleep(Backoff::FALLBACK_LINK.compute_interval_after(start_time.elapsed())).await;
            } else {
                attempted_peers.clear();
            }
        }
    }
}

/// Takes no measurement first, because probes time out in a congested mesh.
async fn propose_fallback_link(service: &Arc<NeighborService>, peer: NodeId) {
    if service.get_measurement(&peer).is_none() {
        service.record_measurement(peer, Measurement::PLACEHOLDER);
    }
    service.propose_link(peer, true).await;
    let is_neighbor = service.state.lock().is_neighbor(&peer);
    if !is_neighbor && service.get_measurement(&peer) == Some(Measurement::PLACEHOLDER) {
        service.forget_peer(&peer);
    }
}

async fn wait_until_unmatched(service: &NeighborService) {
    while !lacks_matching_neighbor(service) {
        service.fallback_wakeup.notified().await;
    }
}

fn lacks_matching_neighbor(service: &NeighborService) -> bool {
    let matching_count = service.state.lock().saved.table.count_matching_neighbors();
    matching_count == 0 && !service.list_matching_members(1).is_empty()
}

/// Returns the nearest measured peers, followed by random ones.
fn list_candidates(
    service: &NeighborService,
    attempted_peers: &BTreeSet<NodeId>,
    rng: &mut StdRng,
) -> Vec<NodeId> {
    let mut peers = service.list_matching_members(usize::MAX);
    peers.retain(|id| !attempted_peers.contains(id));
    peers.shuffle(rng);
    peers.sort_by_cached_key(|id| {
        (service.get_measurement(id)).map_or(u32::MAX, |measurement| measurement.probe_us)
    });
    peers.truncate(SAMPLE_SIZE);
    peers
}

async fn find_nearest_peer(service: &NeighborService, peers: Vec<NodeId>) -> Option<NodeId> {
    let pings = peers.into_iter().zip(0..).map(|(peer, index)| async move {
        sleep(PING_INTERVAL * index).await;
        let round_trip_time = service
            .mesh
            .transport()
            .time_ping(peer, PING_TIMEOUT)
            .await?;
        Some((round_trip_time, peer))
    });
    let (_, peer) = join_all(pings).await.into_iter().flatten().min()?;
    Some(peer)
}
