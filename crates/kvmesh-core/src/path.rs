//! What a box has measured about the mesh between itself and others.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::identity::NodeId;

pub const LANDMARK_COUNT: usize = 8;
/// Block bytes that a transfer moves in the airtime of one full-size datagram, after headers,
/// ACKs and typical loss.
const GOODPUT_BYTES_PER_DATAGRAM: f64 = 1330.0;
/// The share of a probe's round trip that the full-size request takes. The reply is small.
const PROBE_REQUEST_SHARE: f64 = 0.8;
const DISTANCE_UNIT: Duration = Duration::from_micros(250);
/// Bounds an encoded distance to 2 bytes.
const MAX_DISTANCE_UNITS: u16 = (1 << 14) - 1;

/// The measured quality of an otherwise idle path to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PathEstimate {
    /// The goodput that a block transfer can expect.
    pub bytes_per_s: f64,
    pub round_trip_time: Duration,
}

impl PathEstimate {
    /// `datagram_time` is the interval at which the path delivers full-size datagrams.
    pub fn from_datagram_time(datagram_time: Duration, round_trip_time: Duration) -> Self {
        Self {
            bytes_per_s: GOODPUT_BYTES_PER_DATAGRAM / datagram_time.as_secs_f64().max(1e-5),
            round_trip_time,
        }
    }

    /// `probe_time` is the round trip of one full-size datagram and a small reply. Nearby hops
    /// share a channel, so a path delivers about one datagram per one-way time.
    pub fn from_probe_time(probe_time: Duration) -> Self {
        Self::from_datagram_time(probe_time.mul_f64(PROBE_REQUEST_SHARE), probe_time)
    }
}

/// A box's measured distances to a few landmark members. Two positions predict the path between
/// their boxes, so that a distant holder can be chosen without contacting it.
///
/// The encoding takes at most 32 bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// An entry whose `distance_units` is 0 is unused.
    landmarks: [LandmarkDistance; LANDMARK_COUNT],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct LandmarkDistance {
    /// Two bytes of the landmark's ID, because member lists may differ while boxes join.
    tag: [u8; 2],
    distance_units: u16,
}

impl Position {
    /// Takes the probe times of the first [`LANDMARK_COUNT`] landmarks.
    pub fn new(probe_times: impl IntoIterator<Item = (NodeId, Duration)>) -> Self {
        let mut position = Self::default();
        for (entry, (landmark, probe_time)) in position.landmarks.iter_mut().zip(probe_times) {
            let units = probe_time.div_duration_f64(DISTANCE_UNIT).round() as u16;
            *entry = LandmarkDistance {
                tag: [landmark.0[8], landmark.0[9]],
                distance_units: units.clamp(1, MAX_DISTANCE_UNITS),
            };
        }
        position
    }

    /// Predicts the goodput between two boxes, or `None` if they have no landmarks in common.
    pub fn predict_bytes_per_s(&self, other: &Self) -> Option<f64> {
        let probe_time = self.predict_probe_time(other)?;
        Some(PathEstimate::from_probe_time(probe_time).bytes_per_s)
    }

    /// By the triangle inequality, each landmark bounds the distance from below by the difference
    /// of the two distances to it. The bound is tight for a landmark in line with both boxes.
    pub fn predict_probe_time(&self, other: &Self) -> Option<Duration> {
        // Equal positions are still one hop apart.
        const MIN_PROBE_TIME: Duration = Duration::from_millis(3);
        let compute_difference = |own: &LandmarkDistance| {
            let matching = other.iter_landmarks().find(|entry| entry.tag == own.tag)?;
            Some(own.distance_units.abs_diff(matching.distance_units))
        };
        let units = self.iter_landmarks().filter_map(compute_difference).max()?;
        Some((DISTANCE_UNIT * u32::from(units)).max(MIN_PROBE_TIME))
    }

    fn iter_landmarks(&self) -> impl Iterator<Item = &LandmarkDistance> {
        self.landmarks
            .iter()
            .filter(|entry| entry.distance_units > 0)
    }
}
