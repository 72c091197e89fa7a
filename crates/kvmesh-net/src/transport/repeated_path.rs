//! Turns the [repetition](super::repetition) of packets on for an address, here or at its request.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::handle::Transport;
use super::packet::PacketSocket;
use super::packet_kind::{PacketKind, is_repeatable};
use super::repetition::{MAX_COPY_COUNT, MAX_REPLY_COPY_COUNT, ReplyRepetition};

/// The first message to a member within this time of its request counts as the reply.
const REPLY_PERIOD: Duration = Duration::from_millis(50);

/// Ends the repetition when it is dropped.
pub struct RepetitionGuard {
    socket: Arc<PacketSocket>,
    address: SocketAddr,
}

impl RepetitionGuard {
    /// For small messages with a deadline.
    pub fn maximize_copy_counts(&self) {
        (self.socket.repetitions.lock().requests)
            .insert(self.address, (MAX_COPY_COUNT, MAX_REPLY_COPY_COUNT));
    }
}

impl Drop for RepetitionGuard {
    fn drop(&mut self) {
        (self.socket.repetitions.lock().requests).remove(&self.address);
    }
}

impl Transport {
    /// Sends each datagram to `address`, and has each reply sent, `copy_count` times.
    pub fn repeat_packets(&self, address: SocketAddr, copy_count: u8) -> RepetitionGuard {
        let socket = self.socket.clone();
        (socket.repetitions.lock().requests).insert(address, (copy_count, copy_count));
        RepetitionGuard { socket, address }
    }

    pub(super) fn receive_repeated_packet(&self, source: SocketAddr, body: &[u8]) -> Option<()> {
        let (&copy_count, payload) = body.split_first()?;
        let kind = PacketKind::parse(payload).filter(|kind| is_repeatable(*kind))?;
        let now = Instant::now();
        let reply = ReplyRepetition {
            copy_count: copy_count.min(MAX_REPLY_COPY_COUNT),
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
