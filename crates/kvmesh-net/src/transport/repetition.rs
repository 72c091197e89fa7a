//! Sends several copies of each datagram packet over a very lossy path. See journal/lossy-joins.md.
//!
//! If one packet in ten arrives, one request in a hundred is answered. With 16 copies in each
//! direction, six in ten are. A [`PacketKind::Repeated`] packet asks for copies of its reply.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_platform::MAX_UDP_PAYLOAD_BYTES;
use tokio::time::Instant;

use super::Transport;
use super::packet::{PacketKind, PacketSocket};
use crate::rate_limiter::NestedRateLimiter;

pub(super) const MAX_COPY_COUNT: u8 = 16;
/// Longer than most bursts of loss.
pub(super) const COPY_INTERVAL: Duration = Duration::from_millis(20);
/// The packets to a member within this time of its request count as the reply.
const REPLY_PERIOD: Duration = Duration::from_millis(50);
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
struct ReplyRepetition {
    copy_count: u8,
    end_time: Instant,
}

/// The addresses that get copies.
pub(super) struct RepetitionTable {
    /// The copy count of each [`RepetitionGuard`].
    requests: BTreeMap<SocketAddr, u8>,
    replies: BTreeMap<SocketAddr, ReplyRepetition>,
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
        if !PacketKind::parse(payload).is_some_and(is_repeatable) {
            return 1;
        }
        let request_count = self.requests.get(&destination).copied();
        let reply =
            (self.replies.get(&destination)).filter(|reply| Instant::now() < reply.end_time);
        let copy_count = (request_count.or(reply.map(|reply| reply.copy_count))).unwrap_or(1);
        let copy_bytes = payload.len() * usize::from(copy_count);
        // The attempts of a join bound this box's own requests.
        if copy_count <= 1
            || (request_count.is_none() && !self.limiter.try_spend(destination, copy_bytes as f64))
        {
            return 1;
        }
        let header = [PacketKind::Repeated as u8, copy_count];
        if request_count.is_some() && header.len() + payload.len() <= MAX_UDP_PAYLOAD_BYTES {
            payload.splice(..0, header);
        }
        copy_count
    }
}

/// Whether a packet of `kind` is authenticated, and its receiver discards duplicates.
fn is_repeatable(kind: PacketKind) -> bool {
    matches!(
        kind,
        PacketKind::Data
            | PacketKind::Probe
            | PacketKind::FirstFragment
            | PacketKind::SecondFragment
            | PacketKind::Initiation
            | PacketKind::HandshakeResponse
    )
}

/// Ends the repetition when it is dropped.
pub struct RepetitionGuard {
    socket: Arc<PacketSocket>,
    address: SocketAddr,
}

impl Drop for RepetitionGuard {
    fn drop(&mut self) {
        (self.socket.repetitions.lock().requests).remove(&self.address);
    }
}

impl Transport {
    /// Sends each datagram to `address`, and has each reply sent, `copy_count` times. Boxes before
    /// 0.4.0 drop such datagrams, so `copy_count` must be that of an [`super::Identification`].
    pub fn repeat_packets(&self, address: SocketAddr, copy_count: u8) -> RepetitionGuard {
        let socket = self.socket.clone();
        (socket.repetitions.lock().requests).insert(address, copy_count);
        RepetitionGuard { socket, address }
    }

    pub(super) fn receive_repeated_packet(&self, source: SocketAddr, body: &[u8]) -> Option<()> {
        let (&copy_count, payload) = body.split_first()?;
        let kind = PacketKind::parse(payload).filter(|kind| is_repeatable(*kind))?;
        let now = Instant::now();
        let reply = ReplyRepetition {
            copy_count: copy_count.min(MAX_COPY_COUNT),
            end_time: now + REPLY_PERIOD,
        };
        // The entry must precede the authentication, which may send a handshake response at once.
        let previous_reply = self.socket.repetitions.lock().replies.insert(source, reply);
        let is_authenticated = self.datagrams.receive_packet(kind, source, &payload[1..]);
        let replies = &mut self.socket.repetitions.lock().replies;
        if !is_authenticated {
            replies.remove(&source);
            replies.extend(previous_reply.map(|reply| (source, reply)));
        }
        replies.retain(|_, reply| now < reply.end_time);
        Some(())
    }
}
