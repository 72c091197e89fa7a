//! What a box has measured about the mesh between itself and others.

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub const LANDMARK_COUNT: usize = 8;
/// Block bytes that a transfer moves in the airtime of one full-size datagram, after headers,
/// ACKs and typical loss.
const GOODPUT_BYTES_PER_DATAGRAM: f64 = 1330.0;
/// A path that delivers datagrams at longer intervals is saturated, and a transfer over it makes
/// catalogs late. See journal/slow-transfers.md.
pub const MAX_DATAGRAM_TIME: Duration = Duration::from_millis(75);
/// The same for the short path to a neighbor. See journal/slow-mesh.md.
pub const MAX_NEIGHBOR_DATAGRAM_TIME: Duration = Duration::from_millis(30);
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

/// Returns the goodput of a path that delivers one full-size datagram per `datagram_time`.
pub fn compute_goodput(datagram_time: Duration) -> f64 {
    GOODPUT_BYTES_PER_DATAGRAM / datagram_time.as_secs_f64().max(1e-5)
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
    /// Takes, for the first [`LANDMARK_COUNT`] landmarks, a tag and the time that a full-size
    /// datagram takes to reach it.
    pub fn new(distances: impl IntoIterator<Item = ([u8; 2], Duration)>) -> Self {
        let mut position = Self::default();
        for (entry, (tag, distance)) in position.landmarks.iter_mut().zip(distances) {
            let units = distance.div_duration_f64(DISTANCE_UNIT).round() as u16;
            *entry = LandmarkDistance {
                tag,
                distance_units: units.clamp(1, MAX_DISTANCE_UNITS),
            };
        }
        position
    }

    /// Predicts the goodput between two boxes, or `None` if they have no landmarks in common.
    /// Distant hops can overlap in time, so a long path may be faster than predicted.
    pub fn predict_bytes_per_s(&self, other: &Self) -> Option<f64> {
        self.predict_distance(other).map(compute_goodput)
    }

    /// By the triangle inequality, each landmark bounds the distance from below by the difference
    /// of the two distances to it. The bound is tight for a landmark in line with both boxes.
    pub fn predict_distance(&self, other: &Self) -> Option<Duration> {
        // Equal positions are still one hop apart: this is a hop at 5 Mbps.
        const MIN_DISTANCE: Duration = Duration::from_micros(2600);
        let compute_difference = |own: &LandmarkDistance| {
            let matching = other.iter_landmarks().find(|entry| entry.tag == own.tag)?;
            Some(own.distance_units.abs_diff(matching.distance_units))
        };
        let units = self.iter_landmarks().filter_map(compute_difference).max()?;
        Some((DISTANCE_UNIT * u32::from(units)).max(MIN_DISTANCE))
    }

    /// The goodput to the median landmark. Landmarks are random members, so it is typical.
    pub fn estimate_typical_bytes_per_s(&self) -> Option<f64> {
        let mut distances: Vec<_> = self
            .iter_landmarks()
            .map(|entry| entry.distance_units)
            .collect();
        distances.sort_unstable();
        Some(compute_goodput(
            DISTANCE_UNIT * u32::from(*distances.get(distances.len() / 2)?),
        ))
    }

    /// The goodput to each landmark.
    pub fn iter_landmark_bytes_per_s(&self) -> impl Iterator<Item = f64> {
        (self.iter_landmarks())
            .map(|entry| compute_goodput(DISTANCE_UNIT * u32::from(entry.distance_units)))
    }

    fn iter_landmarks(&self) -> impl Iterator<Item = &LandmarkDistance> {
        self.landmarks
            .iter()
            .filter(|entry| entry.distance_units > 0)
    }
}
