//! The two handshake messages, each of which can carry one message of the application. That of an
//! initiation can be replayed, so it must be idempotent. See journal/bugs/S29-handshake-replay.md.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::{MAX_UDP_PAYLOAD_BYTES, SAFE_UDP_PAYLOAD_BYTES};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use snow::HandshakeState;
use tokio::time::Instant;

use super::state::{
    IncomingHandshake, MESSAGE_LIFETIME, Message, OutgoingHandshake, Received, Session,
    SessionTable,
};
use crate::transport::first_contact::BOOT_PERIOD;
use crate::transport::message::{ONE_WAY, encode_message, is_between_neighbors, is_idempotent};
use crate::transport::noise::{HANDSHAKE_OVERHEAD_BYTES, SessionId};
use crate::transport::packet::take_array;
use crate::transport::packet_kind::PacketKind;
use crate::transport::service::Service;
use crate::transport::version::VersionRange;

/// Covers the attempts of one congested round trip. With fewer, every response arrives after its
/// handshake or session was dropped, and the attempts never end.
const MAX_HANDSHAKES_PER_PEER: usize = 16;
const MAX_SESSIONS_PER_PEER: usize = MAX_HANDSHAKES_PER_PEER;
/// Older handshakes are dropped with the next one, so that a dead peer takes little memory.
const HANDSHAKE_LIFETIME: Duration = Duration::from_secs(30);
const ATTEMPTS_WITHOUT_CREDENTIAL: usize = 2;
/// An upper bound on a repeated handshake packet, less its credential and its message.
const MAX_HANDSHAKE_HEADER_BYTES: usize = 3 + 4 + 32 + HANDSHAKE_OVERHEAD_BYTES + 28;

/// The encrypted payload of either handshake message.
#[derive(Serialize, Deserialize)]
struct HandshakePayload {
    versions: VersionRange,
    /// Ignored, so that a later version can add fields.
    extensions: Bytes,
    epoch: [u8; 8],
    sequence: u32,
    credential: Bytes,
    is_credential_requested: bool,
    /// Whether the sender started within [`BOOT_PERIOD`].
    is_booting: bool,
    /// That of an initiation has the sender's lowest version.
    message: Option<Message>,
}

/// The largest message that a handshake packet can carry beside `credential`.
pub fn compute_handshake_capacity(credential: &[u8]) -> usize {
    (SAFE_UDP_PAYLOAD_BYTES - MAX_HANDSHAKE_HEADER_BYTES).saturating_sub(credential.len())
}

impl SessionTable {
    /// Encrypts a handshake message, which carries `message` if it fits, and else queues it.
    fn write_handshake(
        &mut self,
        peer: NodeId,
        state: &mut HandshakeState,
        credential: Bytes,
        is_credential_requested: bool,
        mut message: Option<Message>,
    ) -> Option<Vec<u8>> {
        let capacity = compute_handshake_capacity(&credential);
        // A peer whose credential is still to be checked must not receive the message.
        let needs_session = |Message { plaintext, .. }: &mut Message| {
            is_credential_requested
                || plaintext.len() > capacity
                || (state.is_initiator() && !is_idempotent(plaintext, &self.idempotence_checks))
        };
        if let Some(message) = message.take_if(needs_session) {
            self.queue_message(peer, message);
        }
        let entry = self.peers.get_mut(&peer)?;
        (self.socket).count_datagram(message.as_ref().and_then(|message| message.service));
        let payload = encode(&HandshakePayload {
            versions: self.versions,
            extensions: Bytes::new(),
            epoch: entry.local_epoch.to_le_bytes(),
            sequence: entry.allocate_sequence(),
            credential,
            is_credential_requested,
            is_booting: self.start_time.elapsed() < BOOT_PERIOD,
            message,
        });
        let mut ciphertext = vec![0; payload.len() + HANDSHAKE_OVERHEAD_BYTES];
        state.write_message(&payload, &mut ciphertext).ok()?;
        Some(ciphertext)
    }

    pub(super) fn send_initiation(
        &mut self,
        peer: NodeId,
        address: SocketAddr,
        message: Message,
    ) -> Option<()> {
        let id = std::iter::repeat_with(|| self.rng.random::<SessionId>())
            .find(|id| !self.session_owners.contains_key(id))?;
        let mut state = Box::new(
            self.identity
                .create_handshake(&peer, id, true, &mut self.rng)?,
        );
        let is_unlisted = !self.directory.authorize_peer(&peer, &[]);
        // After a power cut, the credential would be 40 % of the bytes of every first summary. But
        // the same power cut may have cost the peer this box's record, so later attempts carry it.
        let is_listed_by_peer = !is_unlisted
            && is_between_neighbors(&message.plaintext)
            && self.peers.get(&peer)?.outgoing_handshakes.len() < ATTEMPTS_WITHOUT_CREDENTIAL;
        let credential = if is_listed_by_peer {
            Bytes::new()
        } else {
            self.directory.get_credential()
        };
        let ciphertext =
            self.write_handshake(peer, &mut state, credential, is_unlisted, Some(message))?;
        let parts: [&[u8]; 3] = [&id.to_le_bytes(), &self.identity.id.0, &ciphertext];
        self.socket
            .send_packet(address, PacketKind::Initiation, &parts);

        self.silence_start_time.get_or_insert_with(Instant::now);
        let handshakes = &mut self.peers.get_mut(&peer)?.outgoing_handshakes;
        let is_expired =
            |old: &mut OutgoingHandshake| old.started_at.elapsed() > HANDSHAKE_LIFETIME;
        for expired in handshakes.extract_if(.., is_expired) {
            self.session_owners.remove(&expired.id);
        }
        if handshakes.len() == MAX_HANDSHAKES_PER_PEER {
            // Dropping the oldest would leave none for responses that are 16 attempts late.
            let index = self.rng.random_range(0..handshakes.len());
            self.session_owners.remove(&handshakes.remove(index).id);
        }
        handshakes.push(OutgoingHandshake {
            id,
            started_at: Instant::now(),
            state,
        });
        self.session_owners.insert(id, peer);
        Some(())
    }

    /// Sends the deferred handshake response to `peer`, unless a message has carried it already.
    pub fn respond_to_handshake(&mut self, peer: NodeId) {
        self.send_handshake_response(peer, None);
    }

    pub(super) fn send_handshake_response(
        &mut self,
        peer: NodeId,
        message: Option<Message>,
    ) -> Option<()> {
        let mut handshake = self.peers.get_mut(&peer)?.incoming_handshake.take()?;
        let address = self.get_address(&peer)?;
        if self.session_owners.contains_key(&handshake.id) {
            return None;
        }
        let credential = if handshake.is_credential_requested {
            self.directory.get_credential()
        } else {
            Bytes::new()
        };
        let message = match message {
            None if handshake.is_credential_requested => {
                self.create_introduction(peer, &credential)
            }
            message => message,
        };
        let ciphertext =
            self.write_handshake(peer, &mut handshake.state, credential, false, message)?;
        self.socket.send_packet(
            address,
            PacketKind::HandshakeResponse,
            &[&handshake.id.to_le_bytes(), &ciphertext],
        );
        self.install_session(peer, handshake.id, handshake.remote_epoch, *handshake.state)
    }

    /// An initiation that asks for the credential carries no request, so its response has room.
    fn create_introduction(&mut self, peer: NodeId, credential: &[u8]) -> Option<Message> {
        let (service, capacity) = (Service::Records, compute_handshake_capacity(credential));
        let header = ONE_WAY | service as u8;
        let payload =
            (self.directory).create_introduction(&peer, capacity - size_of_val(&header))?;
        Some(Message {
            sequence: self.peers.get_mut(&peer)?.allocate_sequence(),
            plaintext: encode_message(header, &[], &payload).ok()?,
            service: Some(service),
        })
    }

    fn install_session(
        &mut self,
        peer: NodeId,
        id: SessionId,
        remote_epoch: u64,
        state: HandshakeState,
    ) -> Option<()> {
        let is_confirmed = state.is_initiator();
        let cipher = state.into_stateless_transport_mode().ok()?;
        let entry = self.peers.get_mut(&peer)?;
        entry.unconfirmed_send_time.take_if(|_| is_confirmed);
        let is_obsolete = |session: &mut Session| session.remote_epoch != remote_epoch;
        for session in entry.sessions.extract_if(.., is_obsolete) {
            self.session_owners.remove(&session.id);
        }
        if entry.sessions.len() == MAX_SESSIONS_PER_PEER {
            self.session_owners.remove(&entry.sessions.remove(0).id);
        }
        entry.sessions.reserve_exact(1);
        entry.sessions.push(Session {
            id,
            remote_epoch,
            cipher,
            is_confirmed,
        });
        self.session_owners.insert(id, peer);
        for (queued_at, message) in std::mem::take(&mut entry.queue) {
            if queued_at.elapsed() < MESSAGE_LIFETIME {
                self.route_message(peer, message);
            }
        }
        Some(())
    }

    /// Checks the membership and freshness of a decrypted handshake message, and returns the
    /// message that it carries.
    fn accept_handshake(
        &mut self,
        peer: NodeId,
        source: SocketAddr,
        payload: HandshakePayload,
    ) -> Option<Received> {
        if !self.directory.authorize_peer(&peer, &payload.credential) {
            (self.directory).record_refusal(&peer, &payload.credential, source);
            return None;
        }
        let Some(version) = self.versions.negotiate(payload.versions) else {
            tracing::debug!(?peer, versions = ?payload.versions, "no common protocol version");
            return None;
        };
        let epoch = u64::from_le_bytes(payload.epoch);
        let entry = self.get_or_insert_peer(peer);
        if !entry.replay_filter.insert(epoch, payload.sequence) {
            return None;
        }
        (entry.address, entry.receive_time) = (Some(source), Some(Instant::now()));
        entry.protocol_version = Some(version);
        let message = payload
            .message
            .filter(|message| entry.replay_filter.insert(epoch, message.sequence));
        let plaintext = message.map(|message| message.plaintext);
        Some(Received {
            peer,
            plaintext,
            is_response_deferred: false,
            is_peer_booting: Some(payload.is_booting),
        })
    }

    pub fn receive_initiation(&mut self, source: SocketAddr, mut body: &[u8]) -> Option<Received> {
        let id = SessionId::from_le_bytes(take_array(&mut body)?);
        let peer = PublicKey(take_array(&mut body)?);
        if body.len() < HANDSHAKE_OVERHEAD_BYTES || self.session_owners.contains_key(&id) {
            return None;
        }
        let limiter = if self.directory.get_address(&peer) == Some(source) {
            &mut self.listed_limiter
        } else {
            &mut self.unlisted_limiter
        };
        if !limiter.try_spend(source, 1.0) {
            return None;
        }
        let mut state =
            Box::new(
                self.identity
                    .create_handshake(&peer, id, false, &mut self.rng)?,
            );
        let payload = read_handshake(&mut state, body)?;
        let remote_epoch = u64::from_le_bytes(payload.epoch);
        let is_credential_requested = payload.is_credential_requested;
        let mut received = self.accept_handshake(peer, source, payload)?;
        self.respond_to_handshake(peer);
        self.peers.get_mut(&peer)?.incoming_handshake = Some(IncomingHandshake {
            id,
            remote_epoch,
            is_credential_requested,
            state,
        });
        received.is_response_deferred = received.plaintext.is_some();
        if !received.is_response_deferred {
            self.respond_to_handshake(peer);
        }
        Some(received)
    }

    pub fn receive_handshake_response(
        &mut self,
        source: SocketAddr,
        mut body: &[u8],
    ) -> Option<Received> {
        let id = SessionId::from_le_bytes(take_array(&mut body)?);
        let peer = *self.session_owners.get(&id)?;
        let handshakes = &mut self.peers.get_mut(&peer)?.outgoing_handshakes;
        let index = handshakes.iter().position(|handshake| handshake.id == id)?;
        let payload = read_handshake(&mut handshakes[index].state, body)?;
        let handshake = handshakes.remove(index);
        // Responses to earlier initiations are overdue. Later ones may still carry a message.
        for earlier_handshake in handshakes.drain(..index) {
            self.session_owners.remove(&earlier_handshake.id);
        }
        handshakes.shrink_to_fit();
        self.session_owners.remove(&id);
        let remote_epoch = u64::from_le_bytes(payload.epoch);
        let received = self.accept_handshake(peer, source, payload)?;
        self.install_session(peer, id, remote_epoch, *handshake.state);
        Some(received)
    }
}

fn read_handshake(state: &mut HandshakeState, ciphertext: &[u8]) -> Option<HandshakePayload> {
    let mut buffer = [0; MAX_UDP_PAYLOAD_BYTES];
    let length = state.read_message(ciphertext, &mut buffer).ok()?;
    decode(&buffer[..length]).ok()
}

#[cfg(test)]
mod tests;
