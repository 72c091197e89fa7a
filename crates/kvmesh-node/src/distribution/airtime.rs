//! Paces a box's downloads, so that those of all boxes on one channel stay within a share of it.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_net::neighbors::NeighborConfig;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::chunk::CHUNK_BYTES;
use crate::demand::pacing::count_members_in_range;
use crate::environment::Environment;

/// A radio defers to the downloads of the boxes in its range, and to their uploads to boxes beyond it.
const DOWNLOADS_PER_RADIO_IN_RANGE: f64 = 1.35;
/// A chunk costs its measured time once that exceeds this multiple of its time on a typical link.
/// Below that, all boxes keep one pace, because a slower box would hold up all that follow it.
const MAX_UNCHARGED_SLOWDOWN: f64 = 4.0;
/// Bounds the wait for block transfers, so that a busy holder still passes a file on.
pub const MAX_YIELD_TIME: Duration = Duration::from_secs(30);
/// Also bridges the gap between two transfers of one prompt.
const YIELD_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the interval at a share near 0.
const MAX_CHUNK_INTERVAL: Duration = Duration::from_secs(86_400);

pub struct AirtimeBudget {
    env: Arc<Environment>,
    /// The start of the last transfer, and its cost in seconds of the whole channel.
    last_charge: Mutex<Option<(Instant, f64)>>,
    /// Held from the wait for the budget until the charge, because a box's files share it.
    pub request_lock: tokio::sync::Mutex<()>,
}

impl AirtimeBudget {
    pub fn new(env: Arc<Environment>) -> Self {
        Self {
            env,
            last_charge: Mutex::default(),
            request_lock: Default::default(),
        }
    }

    /// Returns the downloads that share this box's channel, and a chunk's time on a typical link.
    fn measure_channel(&self) -> (f64, Option<f64>) {
        let member_count = self.env.count_members();
        let (mut neighbor_count, mut sampled_count) = (NeighborConfig::default().neighbor_count, 0);
        let mut chunk_time_s = None;
        if let Some(neighbors) = self.env.peers.as_ref().map(|peers| &peers.neighbors) {
            let rates = Vec::from_iter(
                (neighbors.get_neighbors().iter()).map(|peer| peer.path.bytes_per_s),
            );
            neighbor_count = neighbor_count.max(rates.len());
            sampled_count = count_members_in_range(member_count, &rates, &neighbors.get_position());
            // A source is one of the nearest few.
            chunk_time_s = (rates.get(rates.len() / 10)).map(|rate| CHUNK_BYTES as f64 / rate);
        }
        let download_count = (DOWNLOADS_PER_RADIO_IN_RANGE * (neighbor_count + 1) as f64)
            .max(sampled_count as f64)
            .min(member_count as f64);
        (download_count, chunk_time_s)
    }

    pub fn estimate_chunk_interval(&self, airtime_share: f64) -> Option<Duration> {
        let (download_count, chunk_time_s) = self.measure_channel();
        let cost_s = (chunk_time_s.map(|time_s| time_s * download_count))
            .or(self.last_charge.lock().map(|(_, cost_s)| cost_s))?;
        (airtime_share > 0.0).then(|| compute_interval(cost_s, airtime_share))
    }

    /// Charges a transfer from `start_time` until now. One from another zone uses no radio.
    pub fn charge_transfer(&self, start_time: Instant, is_wired: bool) {
        let duration_s = start_time.elapsed().as_secs_f64();
        let cost_s = match self.measure_channel() {
            _ if is_wired => duration_s,
            (count, Some(time_s)) => count * time_s.max(duration_s / MAX_UNCHARGED_SLOWDOWN),
            (count, None) => count * duration_s,
        };
        *self.last_charge.lock() = Some((start_time, cost_s));
    }

    /// The time until this box has earned its last transfer.
    pub fn get_debt(&self, airtime_share: f64) -> Duration {
        (self.last_charge.lock()).map_or(Duration::ZERO, |(start_time, cost_s)| {
            compute_interval(cost_s, airtime_share).saturating_sub(start_time.elapsed())
        })
    }

    /// Waits while this box fetches or uploads blocks, for which a prompt may be waiting.
    pub async fn yield_to_prompts(&self) {
        let deadline = Instant::now() + MAX_YIELD_TIME;
        while *self.env.block_transfer_count.borrow() > 0 && Instant::now() < deadline {
            sleep(YIELD_POLL_INTERVAL).await;
        }
    }
}

fn compute_interval(cost_s: f64, airtime_share: f64) -> Duration {
    Duration::from_secs_f64((cost_s / airtime_share).min(MAX_CHUNK_INTERVAL.as_secs_f64()))
}
