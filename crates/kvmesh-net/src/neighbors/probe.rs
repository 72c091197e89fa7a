//! Paced measurements of the path to one peer.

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

/// All members may be measuring at once, and probes that collide measure each other.
const PACING_PER_MEMBER: Duration = Duration::from_micros(800);
const MAX_PACING_INTERVAL: Duration = Duration::from_millis(800);
const PROBE_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_LOST_PROBES: usize = 3;

pub struct Prober {
    pub shared: Arc<Shared>,
    pub rng: StdRng,
}

/// How to measure one round trip.
#[derive(Clone, Copy)]
pub struct Sampling {
    /// Full-size datagrams per sample. With 0, one small datagram is sent.
    pub train_length: u32,
    /// Sampling ends earlier once the two shortest samples agree.
    pub max_sample_count: usize,
    /// Pacing intervals before each sample.
    pub interval_count: u32,
}

impl Sampling {
    pub const SMALL: Self = Self {
        train_length: 0,
        max_sample_count: 1,
        interval_count: 1,
    };
    pub const SINGLE: Self = Self {
        train_length: 1,
        max_sample_count: 3,
        interval_count: 1,
    };
    pub const TRAIN: Self = Self {
        train_length: TRAIN_LENGTH,
        max_sample_count: 5,
        interval_count: 3,
    };
    /// Long paths cost the most airtime and meet the most contention.
    pub const LANDMARK: Self = Self {
        train_length: 1,
        max_sample_count: 5,
        interval_count: 6,
    };
}

impl Prober {
    pub fn get_pacing_interval(&self) -> Duration {
        let member_count = self.shared.mesh.get_members().len() as u32;
        (PACING_PER_MEMBER * member_count).min(MAX_PACING_INTERVAL)
    }

    pub async fn wait_intervals(&mut self, interval_count: u32) {
        let mean_delay = self.get_pacing_interval() * interval_count;
        sleep(mean_delay.mul_f64(self.rng.random_range(0.5..1.5))).await;
    }

    /// Returns the shortest round trip in microseconds, or `None` if `peer` does not answer.
    pub async fn measure_round_trip(&mut self, peer: NodeId, sampling: Sampling) -> Option<u32> {
        let mut samples_us: Vec<u32> = Vec::new();
        let mut lost_count = 0;
        // Establishes the session, so that no sample includes the handshake.
        if !self.shared.mesh.transport().has_session(&peer) {
            self.wait_intervals(1).await;
            lost_count += usize::from(self.time_train(peer, 0).await.is_none());
        }
        while samples_us.len() < sampling.max_sample_count && lost_count < MAX_LOST_PROBES {
            self.wait_intervals(sampling.interval_count).await;
            match self.time_train(peer, sampling.train_length).await {
                Some(sample_us) => samples_us.push(sample_us),
                None => lost_count += 1,
            }
            samples_us.sort_unstable();
            if matches!(samples_us[..], [first, second, ..] if second - first <= first / 25 + 200) {
                break;
            }
        }
        samples_us.first().copied()
    }

    /// Measures and records the probe time of `peer`. Returns whether it answered.
    pub async fn measure_peer(&mut self, peer: NodeId) -> bool {
        let probe_us = self.measure_round_trip(peer, Sampling::SINGLE).await;
        if let Some(probe_us) = probe_us {
            self.shared
                .record_measurement(peer, Measurement::from_probe_us(probe_us));
        }
        probe_us.is_some()
    }

    /// Measures and records the goodput to `peer`. Returns whether it answered.
    pub async fn measure_goodput(&mut self, peer: NodeId) -> bool {
        let Some(train_us) = self.measure_round_trip(peer, Sampling::TRAIN).await else {
            return false;
        };
        let probe_us = self
            .time_train(peer, 1)
            .await
            .unwrap_or(train_us)
            .min(train_us);
        let train_us = Some(train_us);
        self.shared
            .record_measurement(peer, Measurement { probe_us, train_us });
        true
    }

    /// Sends the datagrams back to back. Only the last is answered.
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
