//! Gets large datagrams across a path that silently drops them. See journal/path-mtu.md.
//!
//! Some large datagrams are probes, which the peer acknowledges. If it answers a later, small message
//! first, large datagrams go in two fragments for a while. A timeout alone would also fire in
//! congestion. The peer's replay filter discards what it gets twice.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_platform::{MAX_DATAGRAM_BYTES, SAFE_UDP_PAYLOAD_BYTES};
use tokio::time::Instant;

use super::state::{Fragment, PathState, Received, SessionTable};
use crate::transport::chacha_poly::TAG_BYTES;
use crate::transport::message::REQUEST_HEADER_BYTES;
use crate::transport::noise::SessionId;
use crate::transport::packet::{PacketSocket, take_array};
use crate::transport::packet_kind::PacketKind;

/// The session ID and the sequence number.
const HEADER_BYTES: usize = 8;
/// Of a [`PacketKind::Data`] packet, without its kind. A probe is padded to it.
const MAX_BODY_BYTES: usize = HEADER_BYTES + REQUEST_HEADER_BYTES + MAX_DATAGRAM_BYTES + TAG_BYTES;
/// Leaves room for the kind and for the header of [`PacketKind::Repeated`].
pub(super) const MAX_SAFE_BODY_BYTES: usize = SAFE_UDP_PAYLOAD_BYTES - 3;
/// The largest payload of a request that crosses every path in one packet.
pub const SAFE_DATAGRAM_BYTES: usize = MAX_DATAGRAM_BYTES - (MAX_BODY_BYTES - MAX_SAFE_BODY_BYTES);
/// In large datagrams. A route can change, so probing never ends.
const PROBE_INTERVAL: u32 = 8;
/// Lets a burst continue while the acknowledgement is in flight.
const MAX_UNACKNOWLEDGED_COUNT: u32 = 12;
/// From an unacknowledged probe to the echo request.
const ECHO_DELAY: Duration = Duration::from_millis(200);
/// After this time without any answer, the next large datagram is a probe again.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
// The messages of this module. Their types are none of those in `datagrams`.
const ACKNOWLEDGEMENT: &[u8] = &[0x40];
const ECHO_REQUEST: &[u8] = &[0x50];
const ECHO_RESPONSE: &[u8] = &[0x60];
const FRAGMENTATION_PERIOD: Duration = Duration::from_secs(60);
const MAX_PENDING_BODY_COUNT: usize = 16;
/// For all peers together. The two fragments of a datagram are sent back to back.
const MAX_STORED_FRAGMENT_COUNT: usize = 64;

fn send_probe(socket: &Arc<PacketSocket>, address: SocketAddr, body: &[u8]) {
    let padding = vec![0; MAX_BODY_BYTES - body.len()];
    socket.send_packet(
        address,
        PacketKind::Probe,
        &[&[padding.len() as u8], &padding, body],
    );
}

fn send_fragments(socket: &Arc<PacketSocket>, address: SocketAddr, body: &[u8]) {
    let (head, tail) = body.split_at(MAX_SAFE_BODY_BYTES);
    socket.send_packet(address, PacketKind::FirstFragment, &[head]);
    socket.send_packet(
        address,
        PacketKind::SecondFragment,
        &[&head[..HEADER_BYTES], tail],
    );
}

impl SessionTable {
    /// Sends the `body` of a [`PacketKind::Data`] packet that exceeds [`MAX_SAFE_BODY_BYTES`].
    pub(super) fn send_large_body(
        &mut self,
        peer: NodeId,
        address: SocketAddr,
        body: Vec<u8>,
    ) -> Option<()> {
        match &mut self.peers.get_mut(&peer)?.path_state {
            PathState::Fragmenting { end_time } if Instant::now() < *end_time => {
                send_fragments(&self.socket, address, &body);
            }
            PathState::Confirmed {
                unacknowledged_count,
            } if *unacknowledged_count < MAX_UNACKNOWLEDGED_COUNT => {
                *unacknowledged_count += 1;
                if *unacknowledged_count == PROBE_INTERVAL {
                    send_probe(&self.socket, address, &body);
                } else {
                    self.socket.send_packet(address, PacketKind::Data, &[&body]);
                }
            }
            PathState::Probing { bodies, start_time } if start_time.elapsed() < PROBE_TIMEOUT => {
                self.socket.send_packet(address, PacketKind::Data, &[&body]);
                if bodies.len() < MAX_PENDING_BODY_COUNT {
                    bodies.push(body);
                }
            }
            state => {
                send_probe(&self.socket, address, &body);
                let start_time = Instant::now();
                *state = PathState::Probing {
                    bodies: vec![body],
                    start_time,
                };
                let _ = self.probe_sender.send((peer, start_time + ECHO_DELAY));
            }
        }
        Some(())
    }

    /// The owner calls this at each time that `probe_sender` yields.
    pub fn request_echo(&mut self, peer: NodeId) {
        if (self.peers.get(&peer))
            .is_some_and(|entry| matches!(entry.path_state, PathState::Probing { .. }))
        {
            self.send_message(peer, None, ECHO_REQUEST.into());
        }
    }

    /// Returns `None` unless `message` is one of this module.
    pub fn handle_path_message(
        &mut self,
        peer: NodeId,
        source: SocketAddr,
        message: &[u8],
    ) -> Option<()> {
        match message {
            ACKNOWLEDGEMENT => {
                self.peers.get_mut(&peer)?.path_state = PathState::Confirmed {
                    unacknowledged_count: 0,
                };
            }
            ECHO_REQUEST => self.send_message(peer, None, ECHO_RESPONSE.into()),
            ECHO_RESPONSE => {
                let state = &mut self.peers.get_mut(&peer)?.path_state;
                if let PathState::Probing { bodies, .. } = state {
                    (bodies.iter()).for_each(|body| send_fragments(&self.socket, source, body));
                    let end_time = Instant::now() + FRAGMENTATION_PERIOD;
                    *state = PathState::Fragmenting { end_time };
                }
            }
            _ => return None,
        }
        Some(())
    }

    pub fn receive_probe(&mut self, source: SocketAddr, body: &[u8]) -> Option<Received> {
        let (&padding_bytes, padded_body) = body.split_first()?;
        let received = self.receive_data(source, padded_body.get(usize::from(padding_bytes)..)?)?;
        self.send_message(received.peer, None, ACKNOWLEDGEMENT.into());
        Some(received)
    }

    pub fn receive_fragment(
        &mut self,
        kind: PacketKind,
        source: SocketAddr,
        body: &[u8],
    ) -> Option<Received> {
        let header = body.get(..HEADER_BYTES)?;
        let id = SessionId::from_le_bytes(take_array(&mut &*header)?);
        if !self.session_owners.contains_key(&id) {
            // Reports the unknown session.
            return self.receive_data(source, body);
        }
        let is_counterpart =
            |other: &Fragment| other.kind != kind && other.body.starts_with(header);
        let Some(index) = self.fragments.iter().rposition(is_counterpart) else {
            if self.fragments.len() == MAX_STORED_FRAGMENT_COUNT {
                self.fragments.pop_front();
            }
            self.fragments.push_back(Fragment {
                kind,
                body: body.to_vec(),
            });
            return None;
        };
        let other_body = self.fragments.remove(index)?.body;
        let [head, tail] = match kind {
            PacketKind::FirstFragment => [body, &other_body],
            _ => [&other_body, body],
        };
        let received = self.receive_data(source, &[head, &tail[HEADER_BYTES..]].concat())?;
        // The reverse path probably has the same MTU.
        let state = &mut self.peers.get_mut(&received.peer)?.path_state;
        if let PathState::Confirmed { .. } = *state {
            *state = PathState::Unknown;
        }
        Some(received)
    }
}
