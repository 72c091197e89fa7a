//! Sends several copies of each datagram packet over a very lossy path. See journal/lossy-joins.md.
//!
//! If one packet in ten arrives, one request in a hundred is answered. With 16 copies in each
//! direction, six in ten are. A [`PacketKind::Repeated`] packet asks for copies of its reply.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_platform::MAX_UDP_PAYLOAD_BYTES;
use kvmesh_platform::rate_limiter::NestedRateLimiter;
use tokio::time::Instant;

use super::packet_kind::{PacketKind, is_repeatable};

pub(super) const MAX_COPY_COUNT: u8 = 16;
/// A reply is sent only after the rare arrival of its request, so its copies cost less than further
/// attempts.
pub(super) const MAX_REPLY_COPY_COUNT: u8 = 32;
/// Longer than most bursts of loss.
pub(super) const COPY_INTERVAL: Duration = Duration::from_millis(20);
/// In bytes of copies of replies. The burst covers a join, but not the download of the member list.
const ADDRESS_COPY_LIMIT: BudgetLimit = BudgetLimit {
    burst: 200_000.0,
    refill_per_s: 2_000.0,
};
const TOTAL_COPY_LIMIT: BudgetLimit = BudgetLimit {
    burst: 2_000_000.0,
    refill_per_s: 30_000.0,
};

#[derive(Clone, Copy)]
pub(super) struct ReplyRepetition {
    pub copy_count: u8,
    pub end_time: Instant,
}

/// The addresses that get copies.
pub(super) struct RepetitionTable {
    /// The copy counts of the requests and of their replies, for each [`super::RepetitionGuard`].
    pub requests: BTreeMap<SocketAddr, (u8, u8)>,
    pub replies: BTreeMap<SocketAddr, ReplyRepetition>,
    limiter: NestedRateLimiter<SocketAddr>,
}

impl RepetitionTable {
    pub fn new() -> Self {
        Self {
            requests: BTreeMap::new(),
            replies: BTreeMap::new(),
            limiter: NestedRateLimiter::new(ADDRESS_COPY_LIMIT, TOTAL_COPY_LIMIT),
        }
    }

    /// Returns how often to send `payload`, and adds the header that asks for copies of the reply.
    pub fn prepare_copies(&mut self, destination: SocketAddr, payload: &mut Vec<u8>) -> u8 {
        let Some(kind) = PacketKind::parse(payload).filter(|kind| is_repeatable(*kind)) else {
            return 1;
        };
        let (request_count, reply_count) = self.requests.get(&destination).copied().unzip();
        let reply =
            (self.replies.get(&destination)).filter(|reply| Instant::now() < reply.end_time);
        let copy_count = (request_count.or(reply.map(|reply| reply.copy_count))).unwrap_or(1);
        // Copies of the requests that follow a reply would overflow this box's queue.
        if !matches!(
            kind,
            PacketKind::HandshakeResponse | PacketKind::FirstFragment
        ) {
            self.replies.remove(&destination);
        }
        let copy_bytes = payload.len() * usize::from(copy_count);
        // The attempts of a join bound this box's own requests.
        if copy_count <= 1
            || (request_count.is_none() && !self.limiter.try_spend(destination, copy_bytes as f64))
        {
            return 1;
        }
        if let Some(header) = reply_count.map(|count| [PacketKind::Repeated as u8, count])
            && header.len() + payload.len() <= MAX_UDP_PAYLOAD_BYTES
        {
            payload.splice(..0, header);
        }
        copy_count
    }
}
