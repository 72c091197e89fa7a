//! How much faster than the base rate a neighbor is retried. No I/O.
//!
//! A dead neighbor and a lossy path look the same. One hop needs about 10 attempts and five lossy
//! hops need 50, which a mesh with a fifth of its boxes down cannot spend on every neighbor. So the
//! rate follows the evidence that a path is lossy. See journal/summary-retries.md.

use std::collections::BTreeMap;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use tokio::time::Instant;

use crate::timing::compute_decay_since;

const MAX_RETRY_FACTOR: f64 = 16.0;
/// In a large mesh, faster retries to one neighbor can fill the queue of a congested link.
const MAX_LOSS_FACTOR: f64 = MAX_RETRY_FACTOR / MAX_SMALL_MESH_FACTOR;
/// The loss of other neighbors' paths is weaker evidence than that of a neighbor's own.
const MAX_SHARED_LOSS_FACTOR: f64 = 4.0;
const SHARED_LOSS_HALF_LIFE: Duration = Duration::from_secs(120);
/// A running neighbor that timed out this often in a row is behind a one-way partition.
const MAX_TIMEOUT_COUNT: u32 = 2;
/// After a pause, many pings arrive at once. One pong suffices.
const MIN_PONG_INTERVAL: Duration = Duration::from_millis(20);
/// Fewer boxes than this share the mesh's packet budget with room to spare.
const LARGE_MESH_MEMBER_COUNT: f64 = 200.0;
const MAX_SMALL_MESH_FACTOR: f64 = 3.0;
/// The probe time of the fastest hop, which bounds the number of hops of a path.
const MIN_HOP_PROBE_US: f64 = 2000.0;
/// The base rate suffices for this many hops. Each further one may lose a quarter of the packets.
const BASE_HOP_COUNT: f64 = 2.0;
const FACTOR_PER_HOP: f64 = 4.0 / 3.0;
const MAX_PATH_FACTOR: f64 = 3.0;

#[derive(Default)]
struct PathHistory {
    /// The attempts that recent exchanges needed: a maximum that decays with each exchange.
    attempt_count: f64,
    /// Since the last successful exchange.
    timeout_count: u32,
    pong_time: Option<Instant>,
}

#[derive(Default)]
pub struct RetryHistory {
    /// Neighbors only.
    paths: BTreeMap<NodeId, PathHistory>,
    /// The largest loss factor of any neighbor, and its time. Paths share hops.
    shared_loss: Option<(f64, Instant)>,
}

/// Ordinary loss often causes a second attempt, and rarely a third.
fn compute_loss_factor(attempt_count: f64) -> f64 {
    (attempt_count - 1.0).max(1.0)
}

/// The factor that a box can afford before it has seen any loss.
pub fn compute_prior_factor(member_count: usize, probe_us: u32) -> f64 {
    let mesh_factor = LARGE_MESH_MEMBER_COUNT / member_count as f64;
    let path_factor = FACTOR_PER_HOP.powf(f64::from(probe_us) / MIN_HOP_PROBE_US - BASE_HOP_COUNT);
    mesh_factor.clamp(1.0, MAX_SMALL_MESH_FACTOR) * path_factor.clamp(1.0, MAX_PATH_FACTOR)
}

/// The factor for a path that is known to be lossy.
pub fn compute_max_factor(prior_factor: f64) -> f64 {
    (prior_factor * MAX_LOSS_FACTOR).min(MAX_RETRY_FACTOR)
}

impl RetryHistory {
    pub fn record_success(&mut self, peer: NodeId, attempt_count: u32) {
        let attempt_count = f64::from(attempt_count);
        let path = self.paths.entry(peer).or_default();
        path.attempt_count = attempt_count.max(path.attempt_count * 0.75);
        path.timeout_count = 0;
        // Among 24 neighbors, one often needs a third attempt.
        let factor = compute_loss_factor(attempt_count - 1.0).min(MAX_SHARED_LOSS_FACTOR);
        if factor > self.get_shared_loss_factor() {
            self.shared_loss = Some((factor, Instant::now()));
        }
    }

    pub fn record_timeout(&mut self, peer: NodeId) {
        let path = self.paths.entry(peer).or_default();
        path.timeout_count = path.timeout_count.saturating_add(1);
    }

    /// Returns whether a ping of `peer` needs a pong.
    pub fn record_ping(&mut self, peer: NodeId) -> bool {
        let pong_time = &mut self.paths.entry(peer).or_default().pong_time;
        let previous_time = pong_time.replace(Instant::now());
        previous_time.is_none_or(|time| time.elapsed() >= MIN_PONG_INTERVAL)
    }

    pub fn remove_peer(&mut self, peer: &NodeId) {
        self.paths.remove(peer);
    }

    pub fn has_repeated_timeouts(&self, peer: &NodeId) -> bool {
        (self.paths.get(peer)).is_some_and(|path| path.timeout_count >= MAX_TIMEOUT_COUNT)
    }

    pub fn get_retry_factor(&self, peer: &NodeId, prior_factor: f64) -> f64 {
        let attempt_count = self.paths.get(peer).map_or(0.0, |path| path.attempt_count);
        let loss_factor = compute_loss_factor(attempt_count).max(self.get_shared_loss_factor());
        (prior_factor * loss_factor).min(compute_max_factor(prior_factor))
    }

    fn get_shared_loss_factor(&self) -> f64 {
        self.shared_loss.map_or(1.0, |(factor, time)| {
            (factor * compute_decay_since(time, SHARED_LOSS_HALF_LIFE)).max(1.0)
        })
    }
}
