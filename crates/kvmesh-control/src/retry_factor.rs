//! How much faster than the base rate a neighbor is retried. No I/O.
//!
//! A dead neighbor and a lossy path look the same. One hop needs about 10 attempts and five lossy
//! hops need 50, which a mesh with a fifth of its boxes down cannot spend on every neighbor. So the
//! rate follows the evidence that a path is lossy. See journal/summary-retries.md.

use std::time::Duration;

use kvmesh_platform::timing::compute_decay_since;
use tokio::time::Instant;

use crate::peers::PeerStatus;

const MAX_RETRY_FACTOR: f64 = 16.0;
/// In a large mesh, faster retries to one neighbor can fill the queue of a congested link.
const MAX_LOSS_FACTOR: f64 = MAX_RETRY_FACTOR / MAX_SMALL_MESH_FACTOR;
/// The loss of other neighbors' paths is weaker evidence than that of a neighbor's own.
const MAX_SHARED_LOSS_FACTOR: f64 = 4.0;
const SHARED_LOSS_HALF_LIFE: Duration = Duration::from_secs(120);
/// Fewer boxes than this share the mesh's packet budget with room to spare.
const LARGE_MESH_MEMBER_COUNT: f64 = 200.0;
const MAX_SMALL_MESH_FACTOR: f64 = 3.0;
/// The probe time of the fastest hop, which bounds the number of hops of a path.
const MIN_HOP_PROBE_US: f64 = 2000.0;
/// The base rate suffices for this many hops. Each further one may lose a quarter of the packets.
const BASE_HOP_COUNT: f64 = 2.0;
const FACTOR_PER_HOP: f64 = 4.0 / 3.0;
const MAX_PATH_FACTOR: f64 = 3.0;
/// From this path factor, about eight hops, faster retries do not suffice, and attempts are copied.
const MIN_DISTANT_PATH_FACTOR: f64 = 5.0;
/// Gives 300 packets in 24 s. Of those, 15 hops that each lose a quarter deliver four.
const MAX_COPY_COUNT: f64 = 16.0;
/// For all distant neighbors together. If most seem distant, the box or its link is slow instead.
const MAX_TOTAL_COPY_COUNT: f64 = 3.0 * MAX_COPY_COUNT;

/// The largest loss factor of any neighbor, and its time. Paths share hops.
#[derive(Default)]
pub struct SharedLoss(Option<(f64, Instant)>);

/// Ordinary loss often causes a second attempt, and rarely a third.
fn compute_loss_factor(attempt_count: f64) -> f64 {
    (attempt_count - 1.0).max(1.0)
}

/// The factor that a box can afford before it has seen any loss.
pub fn compute_prior_factor(member_count: usize, probe_us: u32) -> f64 {
    let mesh_factor = LARGE_MESH_MEMBER_COUNT / member_count as f64;
    let path_factor = compute_path_factor(probe_us);
    mesh_factor.clamp(1.0, MAX_SMALL_MESH_FACTOR) * path_factor.clamp(1.0, MAX_PATH_FACTOR)
}

fn compute_path_factor(probe_us: u32) -> f64 {
    FACTOR_PER_HOP.powf(f64::from(probe_us) / MIN_HOP_PROBE_US - BASE_HOP_COUNT)
}

/// The copies of an attempt to a peer with `probe_us`, beside neighbors with `other_probes_us`.
pub fn compute_max_copy_count(probe_us: u32, other_probes_us: impl Iterator<Item = u32>) -> u8 {
    let is_distant = |probe_us: &u32| compute_path_factor(*probe_us) >= MIN_DISTANT_PATH_FACTOR;
    if !is_distant(&probe_us) {
        return 1;
    }
    let share = MAX_TOTAL_COPY_COUNT / (1 + other_probes_us.filter(is_distant).count()) as f64;
    (compute_path_factor(probe_us).min(share)).clamp(1.0, MAX_COPY_COUNT) as u8
}

/// The factor for a path that is known to be lossy.
pub fn compute_max_factor(prior_factor: f64) -> f64 {
    (prior_factor * MAX_LOSS_FACTOR).min(MAX_RETRY_FACTOR)
}

impl SharedLoss {
    pub fn record_success(&mut self, attempt_count: u32) {
        // Among 24 neighbors, one often needs a third attempt.
        let factor =
            compute_loss_factor(f64::from(attempt_count) - 1.0).min(MAX_SHARED_LOSS_FACTOR);
        if factor > self.get_factor() {
            self.0 = Some((factor, Instant::now()));
        }
    }

    pub fn compute_retry_factor(&self, status: PeerStatus, prior_factor: f64) -> f64 {
        let loss_factor = compute_loss_factor(status.attempt_count).max(self.get_factor());
        (prior_factor * loss_factor).min(compute_max_factor(prior_factor))
    }

    fn get_factor(&self) -> f64 {
        self.0.map_or(1.0, |(factor, time)| {
            (factor * compute_decay_since(time, SHARED_LOSS_HALF_LIFE)).max(1.0)
        })
    }
}
