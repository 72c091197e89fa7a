//! Paces a box's downloads, so that those of all boxes on one channel stay within a share of it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_core::path::LANDMARK_COUNT;
use kvmesh_net::neighbors::{Neighbor, NeighborConfig, Neighbors};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::chunk::CHUNK_BYTES;
use crate::environment::Environment;

/// A radio defers to the downloads of the boxes in its range, and to their uploads to boxes beyond
/// it, which add a third. The busiest radio of a mesh hears a quarter more than a typical one.
const DOWNLOADS_PER_RADIO_IN_RANGE: f64 = 4.0 / 3.0 * 1.25;
/// Landmarks are random members. If this many are near, the whole mesh shares one channel. An estimate
/// in proportion to the near ones is too high on some boxes, and those hold up all that follow them.
const MIN_SINGLE_CHANNEL_LANDMARK_COUNT: usize = LANDMARK_COUNT * 3 / 4;
/// A landmark is near if it is at most this much slower than the best links, which admits two hops.
const MAX_NEAR_SLOWDOWN: f64 = 2.5;
/// A box on a link that is up to this much slower than its best ones is charged as on those. It
/// would otherwise hold up all that follow it, such as the next building.
const MAX_UNCHARGED_SLOWDOWN: f64 = 3.0;
/// Contention only lengthens a transfer, so the shortest of this many shows a chunk's airtime.
const SAMPLE_COUNT: usize = 16;
/// Until there are this many, the probes of the neighbors' links count as a sample.
const MIN_SAMPLE_COUNT: usize = 4;
/// A link is degraded if that many chunks in a row were this much slower than its estimate.
const DEGRADATION_FACTOR: f64 = 3.0;
/// Bounds the wait for block transfers.
const MAX_YIELD_TIME: Duration = Duration::from_secs(30);
/// Also bridges the gap between two transfers of one prompt.
const YIELD_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The deadline of the catalogs after a power cut.
const CATALOG_RECOVERY_PERIOD: Duration = Duration::from_secs(60);
/// Bounds the interval at a share near 0.
const MAX_CHUNK_INTERVAL: Duration = Duration::from_secs(86_400);

#[derive(Default)]
struct History {
    /// The times of the last chunks on the radio, newest first.
    chunk_times_s: VecDeque<f64>,
    /// The goodputs of each source's last chunks, newest first.
    source_rates: BTreeMap<NodeId, [f64; MIN_SAMPLE_COUNT]>,
    /// The start of the last transfer, and its cost in seconds of the whole channel.
    last_charge: Option<(Instant, f64)>,
}

pub struct AirtimeBudget {
    env: Arc<Environment>,
    history: Mutex<History>,
    /// Held from the wait for the budget until the charge, because a box's files share it.
    pub request_lock: tokio::sync::Mutex<()>,
}

impl AirtimeBudget {
    pub fn new(env: Arc<Environment>) -> Self {
        Self {
            env,
            history: Mutex::default(),
            request_lock: Default::default(),
        }
    }

    /// Returns the downloads that share this box's channel, and the goodput of its best links.
    fn measure_channel(&self) -> (f64, Option<f64>) {
        let neighbors = self.env.peers.as_ref().map(|peers| &peers.neighbors);
        let peers = neighbors.map(Neighbors::get_neighbors).unwrap_or_default();
        let best_rate = (peers.get(peers.len() / 10)).map(|peer| peer.path.bytes_per_s);
        let position = neighbors.map(Neighbors::get_position).unwrap_or_default();
        let near_landmark_count = (position.iter_landmark_bytes_per_s())
            .filter(|rate| best_rate.is_some_and(|best| rate * MAX_NEAR_SLOWDOWN >= best))
            .count();
        let radio_count = 1 + peers.len().max(NeighborConfig::default().neighbor_count);
        let download_count = match near_landmark_count {
            MIN_SINGLE_CHANNEL_LANDMARK_COUNT.. => f64::INFINITY,
            _ => DOWNLOADS_PER_RADIO_IN_RANGE * radio_count as f64,
        };
        (
            download_count.min(self.env.count_members() as f64),
            best_rate,
        )
    }

    /// Of one chunk for every box on the channel. `None` before any link is measured.
    fn estimate_chunk_cost_s(&self) -> Option<f64> {
        let (download_count, best_rate) = self.measure_channel();
        let chunk_times_s = &self.history.lock().chunk_times_s;
        let probed_time_s = (best_rate.filter(|_| chunk_times_s.len() < MIN_SAMPLE_COUNT))
            .map(|rate| CHUNK_BYTES as f64 / rate);
        let time_s = (chunk_times_s.iter().copied().chain(probed_time_s)).reduce(f64::min)?;
        Some(download_count * time_s)
    }

    pub fn estimate_chunk_interval(&self, airtime_share: f64) -> Option<Duration> {
        let cost_s = self
            .estimate_chunk_cost_s()
            .filter(|_| airtime_share > 0.0)?;
        Some(compute_interval(cost_s, airtime_share))
    }

    /// Charges a transfer from `start_time` until now. One from another zone uses no radio.
    pub fn charge_transfer(
        &self,
        source: &NodeId,
        is_wired: bool,
        start_time: Instant,
        size_bytes: usize,
    ) {
        let mut cost_s = start_time.elapsed().as_secs_f64();
        if !is_wired {
            // The last chunk of a file may be too short to measure.
            if size_bytes >= CHUNK_BYTES {
                let chunk_time_s = cost_s / self.estimate_slowdown(source).unwrap_or(1.0);
                let history = &mut *self.history.lock();
                history.chunk_times_s.push_front(chunk_time_s);
                history.chunk_times_s.truncate(SAMPLE_COUNT);
                let rates = (history.source_rates.entry(*source)).or_insert([f64::INFINITY; _]);
                rates.rotate_right(1);
                rates[0] = size_bytes as f64 / cost_s;
            }
            let chunk_share = (size_bytes as f64 / CHUNK_BYTES as f64).min(1.0);
            cost_s = (self.estimate_chunk_cost_s()).map_or(cost_s, |cost_s| cost_s * chunk_share);
        }
        self.history.lock().last_charge = Some((start_time, cost_s));
    }

    /// Returns the measured goodput of a degraded link, and otherwise `estimated_rate`.
    pub fn limit_rate(&self, source: &NodeId, estimated_rate: f64) -> f64 {
        let rates = self.history.lock().source_rates.get(source).copied();
        (rates.into_iter().flatten().reduce(f64::max))
            .filter(|rate| rate * DEGRADATION_FACTOR < estimated_rate)
            .unwrap_or(estimated_rate)
    }

    /// The part of the link's slowdown, against this box's best links, that is not charged.
    fn estimate_slowdown(&self, source: &NodeId) -> Option<f64> {
        let path = self.env.peers.as_ref()?.neighbors.get_path(source)?;
        Some((self.measure_channel().1? / path.bytes_per_s).clamp(1.0, MAX_UNCHARGED_SLOWDOWN))
    }

    /// The time until this box has earned its last transfer.
    pub fn get_debt(&self, airtime_share: f64) -> Duration {
        (self.history.lock().last_charge).map_or(Duration::ZERO, |(start_time, cost_s)| {
            compute_interval(cost_s, airtime_share).saturating_sub(start_time.elapsed())
        })
    }

    /// Whether this box fetches or uploads blocks, for which a prompt may be waiting.
    pub fn is_transferring_blocks(&self) -> bool {
        *self.env.block_transfer_count.borrow() > 0
    }

    pub async fn yield_to_prompts(&self) {
        let deadline = Instant::now() + MAX_YIELD_TIME;
        while self.is_transferring_blocks() && Instant::now() < deadline {
            sleep(YIELD_POLL_INTERVAL).await;
        }
    }

    /// After a power cut no box has a debt or a measured chunk, so all would download at once. On slow
    /// links, that starves the relays of the first summaries. See journal/bugs/P267-rollout-delays-catalogs-on-slow-links.md.
    pub async fn yield_to_first_summaries(&self) {
        let Some(peers) = &self.env.peers else {
            return;
        };
        let is_waiting =
            |peer: &Neighbor| peer.is_reachable && peers.summaries.needs_exchange(&peer.id);
        while peers.mesh.transport().get_running_time() < CATALOG_RECOVERY_PERIOD
            && peers.neighbors.get_neighbors().iter().any(is_waiting)
        {
            sleep(YIELD_POLL_INTERVAL).await;
        }
    }
}

fn compute_interval(cost_s: f64, airtime_share: f64) -> Duration {
    Duration::from_secs_f64((cost_s / airtime_share).min(MAX_CHUNK_INTERVAL.as_secs_f64()))
}
