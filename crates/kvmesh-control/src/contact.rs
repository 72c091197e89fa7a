//! When this box last reached a member, and whether it has noticed an outage since.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use tokio::sync::Notify;
use tokio::time::Instant;

/// A box that has reached no member for this long reports itself as cut off.
pub const ISOLATION_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Contact {
    /// Whether a periodic comparison has reached no member since `contact_time`.
    pub is_isolated: bool,
    pub isolation_timeout: Duration,
    /// Wakes the task that asks members until one responds.
    pub isolation_wakeup: Arc<Notify>,
    /// The last response of a member to a comparison, or else the start or the end of a long pause.
    pub contact_time: Instant,
    pub contact_peer: Option<NodeId>,
    /// When a member last sent this box's digest. That does not show that it hears this box.
    pub equal_query_time: Instant,
    /// Whether a peer has left a comparison unanswered since this box last asked its successors.
    pub has_unanswered_query: bool,
    /// This box's extended digest after its last periodic comparison.
    pub compared_digest: u64,
    pub periodic_packet_count: u64,
}

impl Contact {
    pub fn new(now: Instant) -> Self {
        Self {
            is_isolated: false,
            isolation_timeout: ISOLATION_TIMEOUT,
            isolation_wakeup: Arc::default(),
            contact_time: now,
            contact_peer: None,
            equal_query_time: now,
            has_unanswered_query: false,
            compared_digest: 0,
            periodic_packet_count: 0,
        }
    }

    /// Notes the end of a pause that broke the links. The network may have changed meanwhile.
    pub fn record_resumption(&mut self, now: Instant) {
        self.contact_time = now;
        self.is_isolated = false;
    }

    /// Returns whether this begins an isolation.
    pub fn record_isolation(&mut self) -> bool {
        self.isolation_wakeup.notify_one();
        !std::mem::replace(&mut self.is_isolated, true)
    }

    /// Notes a response of `peer`. Returns whether it ends an isolation.
    pub fn record_response(&mut self, peer: NodeId, now: Instant) -> bool {
        self.contact_time = now;
        self.contact_peer = Some(peer);
        std::mem::take(&mut self.is_isolated)
    }

    pub fn has_isolation_timed_out(&self, now: Instant) -> bool {
        self.is_isolated && now - self.contact_time >= self.isolation_timeout
    }
}
