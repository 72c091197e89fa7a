//! Paced measurements of the path to one peer.
//!
//! All members may be measuring at once, and probes that collide measure each other. On an idle
//! path two samples agree, so a box slows down when they do not and speeds up when they do.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep};

use super::Shared;
use super::messages::{Message, encode};
use super::table::{Measurement, TRAIN_LENGTH};
use crate::transport::Service;

/// The mean interval between probes is one of these times the number of members.
const MIN_PACING: Duration = Duration::from_micros(500);
const INITIAL_PACING: Duration = Duration::from_millis(3);
const MAX_PACING: Duration = Duration::from_millis(6);
/// A radio's range holds no more boxes than this, however large the mesh.
const MAX_PACED_MEMBER_COUNT: usize = 600;
/// In equilibrium, about 4 of 10 pairs of samples disagree.
const SLOWDOWN_FACTOR: f64 = 1.2;
const SPEEDUP_FACTOR: f64 = 0.88;
const PROBE_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_LOST_PROBES: usize = 3;
const MAX_PROBE_SAMPLES: usize = 3;
const MAX_TRAIN_SAMPLES: usize = 6;

pub struct Prober {
    pub shared: Arc<Shared>,
    pub rng: StdRng,
    pacing: Duration,
}

/// Whether two ascending round trips differ by no more than timer and scheduling noise.
fn are_consistent(shorter_us: u32, longer_us: u32) -> bool {
    longer_us - shorter_us <= shorter_us / 20 + 300
}

impl Prober {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            rng: shared.platform.fork_rng(),
            shared,
            pacing: INITIAL_PACING,
        }
    }

    /// Waits for a random time whose mean is `interval_count` pacing intervals.
    pub async fn wait_intervals(&mut self, interval_count: f64) {
        let member_count = self
            .shared
            .mesh
            .get_members()
            .len()
            .min(MAX_PACED_MEMBER_COUNT);
        let factor = member_count as f64 * interval_count * self.rng.random_range(0.5..1.5);
        sleep(self.pacing.mul_f64(factor)).await;
        self.shared.mesh.transport().yield_to_congestion().await;
    }

    /// Times one small request. Without a session it includes the handshake, a few hundred bytes.
    pub async fn time_small_probe(&mut self, peer: NodeId) -> Option<u32> {
        self.wait_intervals(0.5).await;
        self.time_train(peer, 0).await
    }

    /// Measures and records the probe time of `peer`. Returns whether it answered.
    pub async fn measure_peer(&mut self, peer: NodeId) -> bool {
        let probe_us = self.measure_round_trip(peer, 1, MAX_PROBE_SAMPLES).await;
        if let Some(probe_us) = probe_us {
            self.shared
                .record_measurement(peer, Measurement::from_probe_us(probe_us));
        }
        probe_us.is_some()
    }

    /// Measures and records the goodput to `peer`. Returns whether it answered.
    pub async fn measure_goodput(&mut self, peer: NodeId) -> bool {
        let train_us = self
            .measure_round_trip(peer, TRAIN_LENGTH, MAX_TRAIN_SAMPLES)
            .await;
        if let Some(train_us) = train_us {
            self.shared
                .record_measurement(peer, Measurement::from_train_us(train_us));
        }
        train_us.is_some()
    }

    /// Returns the shortest round trip in microseconds, or `None` if `peer` does not answer.
    /// Ends before `max_sample_count` once the two shortest agree.
    async fn measure_round_trip(
        &mut self,
        peer: NodeId,
        train_length: u32,
        max_sample_count: usize,
    ) -> Option<u32> {
        let mut samples_us: Vec<u32> = Vec::new();
        let mut lost_count = 0;
        while samples_us.len() < max_sample_count && lost_count < MAX_LOST_PROBES {
            // No sample may include a handshake.
            if !self.shared.mesh.transport().has_session(&peer) {
                lost_count += usize::from(self.time_small_probe(peer).await.is_none());
                continue;
            }
            self.wait_intervals(f64::from(train_length)).await;
            let Some(sample_us) = self.time_train(peer, train_length).await else {
                lost_count += 1;
                continue;
            };
            samples_us.push(sample_us);
            samples_us.sort_unstable();
            if let [first_us, second_us, ..] = samples_us[..] {
                let is_consistent = are_consistent(first_us, second_us);
                if samples_us.len() == 2 {
                    let factor = if is_consistent {
                        SPEEDUP_FACTOR
                    } else {
                        SLOWDOWN_FACTOR
                    };
                    self.pacing = self.pacing.mul_f64(factor).clamp(MIN_PACING, MAX_PACING);
                }
                if is_consistent {
                    break;
                }
            }
        }
        samples_us.first().copied()
    }

    /// Sends `train_length` full-size datagrams back to back, or one small one if that is 0.
    /// Only the last is answered.
    async fn time_train(&self, peer: NodeId, train_length: u32) -> Option<u32> {
        let payload = encode(&match train_length {
            0 => Message::Probe {
                padding: Vec::new(),
            },
            _ => Message::create_full_probe(),
        });
        let transport = self.shared.mesh.transport();
        let start = Instant::now();
        for _ in 1..train_length {
            transport.send(peer, Service::Neighbors, &payload);
        }
        transport
            .call(peer, Service::Neighbors, &payload, 1, PROBE_TIMEOUT)
            .await
            .ok()?;
        start.elapsed().as_micros().try_into().ok()
    }
}
