//! Rate limits on what a member, or anyone who can send a packet, makes this box do.

use std::net::SocketAddr;
use std::sync::Arc;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_core::trace::Event;
use kvmesh_platform::Observer;
use kvmesh_platform::rate_limiter::{NestedRateLimiter, RateLimiter};
use parking_lot::Mutex;

use super::service::{SERVICE_COUNT, Service};

/// The burst covers 8 MB, several times the records that a joining box downloads.
const RECORD_MESSAGE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 6000.0,
    refill_per_s: 10.0,
};
/// The burst covers 16 MB of texts, with their requests.
const LOG_MESSAGE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 16_000.0,
    refill_per_s: 10.0,
};
/// The burst covers the largest snapshot twice in each direction.
const SUMMARY_MESSAGE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 2000.0,
    refill_per_s: 5.0,
};
const DEFAULT_MESSAGE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 1000.0,
    refill_per_s: 2.0,
};
const REPORT_LIMIT: BudgetLimit = BudgetLimit {
    burst: 1.0,
    refill_per_s: 1.0 / 600.0,
};

/// A box starts at most 5 handshakes a second with one peer.
const ADDRESS_PACKET_LIMIT: BudgetLimit = BudgetLimit {
    burst: 256.0,
    refill_per_s: 5.0,
};
/// The burst covers a whole building that joins through one box.
const TOTAL_PACKET_LIMIT: BudgetLimit = BudgetLimit {
    burst: 2000.0,
    refill_per_s: 100.0,
};

/// Returns a limiter for one kind of unauthenticated packet that costs a reply or a key exchange.
pub(super) fn create_packet_limiter() -> NestedRateLimiter<SocketAddr> {
    NestedRateLimiter::new(ADDRESS_PACKET_LIMIT, TOTAL_PACKET_LIMIT)
}

/// Limits the requests, one-way messages and incoming streams of each peer and service. Responses
/// are free. Both directions count, because a peer can also make a box send requests, for example
/// by announcing records or by claiming to lack a snapshot.
pub(super) struct PeerLimiter {
    /// By service code. The last is for pings and unknown codes.
    limiters: Vec<Mutex<RateLimiter<NodeId>>>,
    report_limiter: Mutex<RateLimiter<NodeId>>,
    observer: Arc<dyn Observer>,
}

impl PeerLimiter {
    pub fn new(observer: Arc<dyn Observer>) -> Self {
        let create_limiter = |service_code| {
            Mutex::new(RateLimiter::new(match service_code {
                code if code == Service::Records as usize => RECORD_MESSAGE_LIMIT,
                code if code == Service::Log as usize => LOG_MESSAGE_LIMIT,
                code if code == Service::Gateway as usize => LOG_MESSAGE_LIMIT,
                code if code == Service::Files as usize => LOG_MESSAGE_LIMIT,
                code if code == Service::Summaries as usize => SUMMARY_MESSAGE_LIMIT,
                _ => DEFAULT_MESSAGE_LIMIT,
            }))
        };
        Self {
            limiters: (0..=SERVICE_COUNT).map(create_limiter).collect(),
            report_limiter: Mutex::new(RateLimiter::new(REPORT_LIMIT)),
            observer,
        }
    }

    /// Counts one message, unless it must be dropped. `service_code` is `None` for a ping.
    pub fn admit_message(&self, peer: NodeId, service_code: Option<u8>) -> bool {
        let index = (service_code.map_or(usize::MAX, usize::from)).min(SERVICE_COUNT);
        let is_admitted = self.limiters[index].lock().try_spend(peer, 1.0);
        if !is_admitted && self.report_limiter.lock().try_spend(peer, 1.0) {
            tracing::warn!(
                ?peer,
                service_code,
                "dropping messages above the rate limit"
            );
            (self.observer).record_event(Event::PeerThrottled { peer, service_code });
        }
        is_admitted
    }
}
