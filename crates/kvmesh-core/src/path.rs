//! What a box has measured about the mesh between itself and others.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The measured quality of an otherwise idle path to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PathEstimate {
    /// The goodput that a block transfer can expect.
    pub bytes_per_s: f64,
    pub round_trip_time: Duration,
}

/// A box's measured distances to a few landmark members. Two positions predict the path between
/// their boxes, so that a distant holder can be chosen without contacting it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {}

impl Position {
    /// Predicts the goodput between two boxes, or `None` if they have no landmarks in common.
    pub fn predict_bytes_per_s(&self, _other: &Self) -> Option<f64> {
        None
    }
}
