//! Measurements of the path to one peer.
//!
//! Contention only adds delay, so the shortest sample counts. One sample suffices if it is within
//! a bound that is known from other measurements. Otherwise a probe takes a second sample, and two
//! samples of a train must agree.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use tokio::time::Instant;

use super::messages::{Message, ProbeResponse, decode, encode};
use super::pacing::Pacer;
use super::service::NeighborService;
use super::table::{Measurement, TRAIN_LENGTH};
use crate::transport::{MAX_DATAGRAM_BYTES, SAFE_DATAGRAM_BYTES, Service};

const PROBE_TIMEOUT: Duration = Duration::from_millis(700);
/// While no other box probes, a first attempt times out after this many loss timeouts.
const FIRST_TIMEOUT_FACTOR: u32 = 4;
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(150);
const MAX_LOST_PROBES: usize = 3;
const MAX_PROBE_SAMPLES: usize = 2;
const MAX_TRAIN_SAMPLES: usize = 6;
/// The headers and the channel access of one frame take about as long as this much payload.
const FRAME_OVERHEAD_BYTES: usize = 200;
/// A single probe is as small as a handshake, but a [`Measurement`] is that of full-size datagrams.
const FULL_SIZE_FACTOR: f64 = (MAX_DATAGRAM_BYTES + FRAME_OVERHEAD_BYTES) as f64
    / (SAFE_DATAGRAM_BYTES + FRAME_OVERHEAD_BYTES) as f64;

/// The bounds with which a measurement takes one sample, or at least two.
pub const ANY_SAMPLE: u32 = u32::MAX;
pub const NO_BOUND: u32 = 0;

pub struct Prober {
    service: Arc<NeighborService>,
    pub pacer: Pacer,
    /// Whether the box started with a member list, but without neighbors. Not in a small mesh, whose
    /// search reads every member's list.
    pub has_lost_state: bool,
    /// Of the last probe.
    pub last_response: Option<ProbeResponse>,
}

/// Whether two ascending round trips differ by no more than timer and scheduling noise.
fn are_consistent(shorter_us: u32, longer_us: u32) -> bool {
    longer_us - shorter_us <= shorter_us / 20 + 300
}

/// Whether the longer round trip waited for other frames. The jitter of Wi-Fi is less than that.
fn indicates_contention(shorter_us: u32, longer_us: u32) -> bool {
    longer_us - shorter_us > shorter_us / 4 + 300
}

impl Prober {
    pub fn new(service: Arc<NeighborService>) -> Self {
        let has_searched = service.state.lock().saved.searched_member_count > 0;
        Self {
            pacer: Pacer::new(service.clone()),
            has_lost_state: !has_searched && !service.is_small_mesh(),
            service,
            last_response: None,
        }
    }

    /// Times one small request. Without a session it includes the handshake, a few hundred bytes.
    pub async fn time_small_probe(&mut self, peer: NodeId, lost_count: usize) -> Option<u32> {
        self.pacer.wait_intervals(0.5).await;
        self.time_train(peer, 1, 0, self.compute_timeout(&peer, lost_count))
            .await
    }

    /// Measures and records the probe time of `peer`. The first sample of at most `bound_us` ends
    /// the measurement. Returns whether `peer` answered.
    pub async fn measure_peer(&mut self, peer: NodeId, bound_us: u32) -> bool {
        let probe_us = (self.measure_round_trip(peer, 1, bound_us, MAX_PROBE_SAMPLES)).await;
        if let Some(probe_us) = probe_us {
            (self.service).record_measurement(peer, Measurement::from_probe_us(probe_us));
        }
        probe_us.is_some()
    }

    /// Measures and records the goodput to `peer`. Returns whether it answered.
    pub async fn measure_goodput(&mut self, peer: NodeId) -> bool {
        // A small mesh probes at short intervals, and can afford a second sample of every path.
        let measurement =
            (self.service.get_measurement(&peer)).filter(|_| !self.service.is_small_mesh());
        let bound_us = measurement.map_or(NO_BOUND, Measurement::compute_train_bound_us);
        let train_us =
            (self.measure_round_trip(peer, TRAIN_LENGTH, bound_us, MAX_TRAIN_SAMPLES)).await;
        if let Some(train_us) = train_us {
            (self.service).record_measurement(peer, Measurement::from_train_us(train_us));
        }
        train_us.is_some()
    }

    /// Returns the shortest round trip in microseconds, or `None` if `peer` does not answer.
    async fn measure_round_trip(
        &mut self,
        peer: NodeId,
        train_length: u32,
        bound_us: u32,
        max_sample_count: usize,
    ) -> Option<u32> {
        let transport = self.service.mesh.transport().clone();
        let mut samples_us: Vec<u32> = Vec::new();
        let mut lost_count = 0;
        while samples_us.len() < max_sample_count && lost_count < MAX_LOST_PROBES {
            // A single probe fills the handshake's packet, but a train would wait for its end.
            if train_length > 1 && !transport.has_session(&peer) {
                lost_count += usize::from(self.time_small_probe(peer, lost_count).await.is_none());
                continue;
            }
            self.pacer.wait_intervals(f64::from(train_length)).await;
            let (size_bytes, time_factor) = match train_length {
                1 => (transport.get_packet_capacity(&peer), FULL_SIZE_FACTOR),
                _ => (MAX_DATAGRAM_BYTES, 1.0),
            };
            let timeout = self.compute_timeout(&peer, lost_count);
            let Some(sample_us) = self
                .time_train(peer, train_length, size_bytes, timeout)
                .await
            else {
                lost_count += 1;
                continue;
            };
            samples_us.push((f64::from(sample_us) * time_factor) as u32);
            samples_us.sort_unstable();
            let is_within_bound = samples_us[0] <= bound_us;
            match samples_us[..] {
                [_] if is_within_bound => self.pacer.record_measurement(false),
                [first_us, second_us] => {
                    (self.pacer).record_measurement(indicates_contention(first_us, second_us));
                }
                _ => {}
            }
            let is_confirmed = (samples_us.get(1))
                .is_some_and(|second_us| are_consistent(samples_us[0], *second_us));
            if is_within_bound || is_confirmed {
                break;
            }
        }
        samples_us.first().copied()
    }

    /// `lost_count` is the number of unanswered probes in this measurement.
    fn compute_timeout(&self, peer: &NodeId, lost_count: usize) -> Duration {
        if lost_count > 0 || !self.pacer.is_probing_alone() {
            return PROBE_TIMEOUT;
        }
        let loss_timeout = self.service.mesh.transport().get_loss_timeout(peer);
        (FIRST_TIMEOUT_FACTOR * loss_timeout).clamp(MIN_PROBE_TIMEOUT, PROBE_TIMEOUT)
    }

    /// Sends `train_length` probes of `size_bytes` back to back. Only the last is answered.
    async fn time_train(
        &mut self,
        peer: NodeId,
        train_length: u32,
        size_bytes: usize,
        timeout: Duration,
    ) -> Option<u32> {
        let payload = encode(&match self.has_lost_state {
            true => Message::create_relation_probe(size_bytes),
            false => Message::create_probe(size_bytes),
        });
        let transport = self.service.mesh.transport();
        let start_time = Instant::now();
        for _ in 1..train_length {
            transport.send(peer, Service::Neighbors, &payload);
        }
        let call = transport.call(peer, Service::Neighbors, &payload, 1, timeout);
        let response = call.await.ok();
        self.last_response = response.as_deref().and_then(decode);
        if (self.last_response.as_ref()).is_some_and(|response| response.is_neighbor) {
            self.service.confirm_neighbor(&peer);
        }
        response?;
        start_time.elapsed().as_micros().try_into().ok()
    }
}
