//! The period after a start in a large mesh, in which a box samples only its direct radio peers.
//!
//! Under 802.11s, each other destination floods the mesh, and a flooded channel is as silent as a
//! partition. Boxes that reacted to that silence with further destinations would sustain it.
//! See journal/bugs/H20-power-cut-under-hwmp.md.

use std::time::Duration;

use kvmesh_core::identity::NodeId;
use tokio::time::Instant;

use super::sampling::ReconcilerInput;

/// While the box has heard nobody. With the transport's wait for a burst, this is within the 30 s in
/// which a box must catch up.
const SILENT_PERIOD: Duration = Duration::from_secs(13);
/// From the first datagram. The first contacts of 600 boxes take about as long.
pub const LOCAL_PERIOD: Duration = Duration::from_secs(18);
/// This many of the nearest neighbors are within radio range.
const DIRECT_PEER_COUNT: usize = 8;

/// `neighbors` is ordered nearest first.
pub fn select_direct_peers(neighbors: &[NodeId]) -> &[NodeId] {
    &neighbors[..neighbors.len().min(DIRECT_PEER_COUNT)]
}

pub struct LocalPeriod {
    start_time: Instant,
    /// When the box had first heard a member. The period then begins again.
    reception_time: Option<Instant>,
}

impl LocalPeriod {
    pub fn new(start_time: Instant) -> Self {
        Self {
            start_time,
            reception_time: None,
        }
    }

    pub fn has_heard_member(&self) -> bool {
        self.reception_time.is_some()
    }

    /// Returns the end of the period, or `None` without neighbors.
    pub fn update_deadline(&mut self, context: &ReconcilerInput) -> Option<Instant> {
        context.neighbors.first()?;
        if !context.peers.list_senders_since(self.start_time).is_empty() {
            self.reception_time.get_or_insert(context.now);
        }
        Some(
            self.reception_time
                .map_or(self.start_time + SILENT_PERIOD, |time| time + LOCAL_PERIOD),
        )
    }
}
