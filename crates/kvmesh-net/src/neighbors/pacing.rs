//! When to probe: after the member list has stopped growing, and at a rate that the mesh can carry.
//!
//! All members may be measuring at once, and probes that collide measure each other. A box slows
//! down while other boxes probe it, and while its own samples show contention.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_platform::timing::add_jitter;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep};

use super::service::NeighborService;
use crate::mesh::Mesh;

/// The mean interval between probes is a pacing times the number of members.
const MIN_PACING: Duration = Duration::from_micros(500);
const MAX_PACING: Duration = Duration::from_millis(6);
/// Each recent probe of another box adds this much to the least pacing, up to the next value.
const PACING_PER_RECEIVED_PROBE: Duration = Duration::from_micros(300);
const CONCURRENT_SEARCH_PACING: Duration = Duration::from_millis(3);
/// A radio's range holds no more boxes than this, however large the mesh.
const MAX_PACED_MEMBER_COUNT: usize = 600;
/// In a tiny mesh, a probe would otherwise queue behind the first messages of a new neighbor.
const MIN_PACED_MEMBER_COUNT: f64 = 16.0;
/// Keeps the discovery of a small mesh within seconds.
const MAX_CONTENTION_SCALE: f64 = 2.5;
/// In equilibrium, about 4 of 10 measurements meet contention.
const SLOWDOWN_FACTOR: f64 = 1.2;
const SPEEDUP_FACTOR: f64 = 0.88;

const MEMBER_DEBOUNCE: Duration = Duration::from_millis(1500);
const MEMBER_DEBOUNCE_PER_MEMBER: Duration = Duration::from_millis(36);
const MEMBER_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MEMBER_DEBOUNCE_TIMEOUT: Duration = Duration::from_secs(600);

pub struct Pacer {
    service: Arc<NeighborService>,
    rng: StdRng,
    /// The pacing by this box's own samples.
    contention_pacing: Duration,
}

impl Pacer {
    pub fn new(service: Arc<NeighborService>) -> Self {
        Self {
            rng: service.platform.fork_rng(),
            service,
            contention_pacing: MIN_PACING,
        }
    }

    /// Waits for a random time whose mean is `interval_count` intervals, and longer in congestion.
    pub async fn wait_intervals(&mut self, interval_count: f64) {
        let mesh = &self.service.mesh;
        let factor = count_paced_members(mesh).max(MIN_PACED_MEMBER_COUNT) * interval_count;
        let mean_delay = self.compute_pacing().mul_f64(factor);
        sleep(add_jitter(mean_delay, &mut self.rng)).await;
        mesh.transport().yield_to_congestion().await;
    }

    pub fn record_measurement(&mut self, has_met_contention: bool) {
        let pacing = if has_met_contention {
            self.compute_pacing().mul_f64(SLOWDOWN_FACTOR)
        } else {
            self.contention_pacing.mul_f64(SPEEDUP_FACTOR)
        };
        self.contention_pacing = pacing.clamp(
            MIN_PACING,
            MAX_PACING.mul_f64(self.compute_contention_scale()),
        );
    }

    /// Whether no other box has probed this one lately.
    pub fn is_probing_alone(&self) -> bool {
        self.service.state.lock().received_probes.is_idle()
    }

    /// A smaller mesh has fewer boxes that probe, but also fewer radio cells to spread them over.
    fn compute_contention_scale(&self) -> f64 {
        let member_ratio = MAX_PACED_MEMBER_COUNT as f64 / count_paced_members(&self.service.mesh);
        member_ratio.sqrt().min(MAX_CONTENTION_SCALE)
    }

    fn compute_pacing(&self) -> Duration {
        let probe_count = self.service.state.lock().received_probes.compute_count();
        let scale = self.compute_contention_scale();
        (MIN_PACING + PACING_PER_RECEIVED_PROBE.mul_f64(probe_count * scale))
            .min(CONCURRENT_SEARCH_PACING.mul_f64(scale))
            .max(self.contention_pacing)
    }
}

fn count_paced_members(mesh: &Mesh) -> f64 {
    mesh.get_members().len().min(MAX_PACED_MEMBER_COUNT) as f64
}

/// Waits until the member list is complete and has stopped changing, because the downloads of
/// joining boxes distort measurements. Returns the number of members.
pub async fn wait_for_stable_members(mesh: &Mesh) -> usize {
    let start_time = Instant::now();
    let (mut change_time, mut member_count) = (start_time, mesh.get_members().len());
    while start_time.elapsed() < MEMBER_DEBOUNCE_TIMEOUT {
        sleep(MEMBER_POLL_INTERVAL).await;
        if member_count != mesh.get_members().len() {
            (change_time, member_count) = (Instant::now(), mesh.get_members().len());
        }
        let debounce =
            MEMBER_DEBOUNCE + MEMBER_DEBOUNCE_PER_MEMBER.mul_f64(count_paced_members(mesh));
        if change_time.elapsed() >= debounce && !mesh.is_catching_up() && !mesh.is_downloading() {
            break;
        }
    }
    member_count
}
