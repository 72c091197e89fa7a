//! Noise sessions: encrypts messages to members, with handshakes on demand.
//!
//! Nothing is retransmitted on a timer. A later message starts another handshake, so an
//! unreachable peer costs at most one packet per message.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::{KeyPair, NodeId, PublicKey};
use kvmesh_platform::MAX_UDP_PAYLOAD_BYTES;
use rand::RngExt;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};
use snow::{HandshakeState, StatelessTransportState};
use tokio::time::Instant;

use super::PeerDirectory;
use super::noise::{HANDSHAKE_OVERHEAD_BYTES, NoiseIdentity, SessionId, TAG_BYTES};
use super::packet::{PacketKind, PacketSocket, RateLimiter, take_array};
use super::replay::ReplayFilter;

/// A message waits for a handshake in progress that is younger than this.
const HANDSHAKE_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How long a message stays queued for a handshake, or stored for a resend.
const MESSAGE_LIFETIME: Duration = Duration::from_secs(5);
const MAX_HANDSHAKES_PER_PEER: usize = 3;
const MAX_SESSIONS_PER_PEER: usize = 4;
const MAX_QUEUED_MESSAGES_PER_PEER: usize = 32;
const MAX_RESENDABLE_MESSAGES: usize = 256;
const LISTED_INITIATIONS_PER_S: f64 = 1000.0;
const UNLISTED_INITIATIONS_PER_S: f64 = 200.0;
const UNKNOWN_SESSION_REPLIES_PER_S: f64 = 200.0;
/// An upper bound on a handshake packet, less its credential and its message.
const MAX_HANDSHAKE_HEADER_BYTES: usize = 1 + 4 + 32 + HANDSHAKE_OVERHEAD_BYTES + 24;

#[derive(Clone, Serialize, Deserialize)]
struct Message {
    /// Also the nonce. A resend keeps it, and so repeats a nonce only with equal plaintext.
    sequence: u32,
    plaintext: Bytes,
}

/// The encrypted payload of either handshake message.
#[derive(Serialize, Deserialize)]
struct HandshakePayload {
    epoch: [u8; 8],
    sequence: u32,
    credential: Bytes,
    is_credential_requested: bool,
    message: Option<Message>,
}

struct Session {
    id: SessionId,
    remote_epoch: u64,
    cipher: StatelessTransportState,
}

struct OutgoingHandshake {
    id: SessionId,
    started_at: Instant,
    state: Box<HandshakeState>,
}

/// A verified initiation whose response waits briefly for a message to carry.
struct IncomingHandshake {
    id: SessionId,
    remote_epoch: u64,
    is_credential_requested: bool,
    state: Box<HandshakeState>,
}

#[derive(Default)]
struct Peer {
    /// The source of the last authenticated packet.
    address: Option<SocketAddr>,
    local_epoch: u64,
    next_sequence: u32,
    replay_filter: ReplayFilter,
    /// The last one is used for sending.
    sessions: Vec<Session>,
    outgoing_handshakes: Vec<OutgoingHandshake>,
    incoming_handshake: Option<IncomingHandshake>,
    queue: VecDeque<(Instant, Message)>,
}

impl Peer {
    fn allocate_sequence(&mut self) -> u32 {
        self.next_sequence += 1;
        self.next_sequence
    }
}

struct SentMessage {
    sent_at: Instant,
    peer: NodeId,
    session_id: SessionId,
    message: Message,
}

/// The outcome of an authenticated packet.
pub(super) struct Received {
    pub peer: NodeId,
    pub plaintext: Option<Bytes>,
    /// The caller must call [`SessionTable::respond_to_handshake`] soon.
    pub is_response_deferred: bool,
}

pub(super) struct SessionTable {
    identity: NoiseIdentity,
    socket: Arc<PacketSocket>,
    directory: Arc<dyn PeerDirectory>,
    rng: StdRng,
    /// Only members, and peers that this box addressed, have an entry.
    peers: BTreeMap<NodeId, Peer>,
    /// Covers sessions and outgoing handshakes.
    session_owners: BTreeMap<SessionId, NodeId>,
    sent_messages: VecDeque<SentMessage>,
    listed_limiter: RateLimiter,
    unlisted_limiter: RateLimiter,
    unknown_session_limiter: RateLimiter,
}

impl SessionTable {
    pub fn new(
        key_pair: &KeyPair,
        socket: Arc<PacketSocket>,
        directory: Arc<dyn PeerDirectory>,
        rng: StdRng,
    ) -> Self {
        Self {
            identity: NoiseIdentity::new(key_pair),
            socket,
            directory,
            rng,
            peers: BTreeMap::new(),
            session_owners: BTreeMap::new(),
            sent_messages: VecDeque::new(),
            listed_limiter: RateLimiter::new(LISTED_INITIATIONS_PER_S),
            unlisted_limiter: RateLimiter::new(UNLISTED_INITIATIONS_PER_S),
            unknown_session_limiter: RateLimiter::new(UNKNOWN_SESSION_REPLIES_PER_S),
        }
    }

    pub fn get_address(&self, peer: &NodeId) -> Option<SocketAddr> {
        let learned_address = self.peers.get(peer).and_then(|entry| entry.address);
        learned_address.or_else(|| self.directory.get_address(peer))
    }

    /// Records an unauthenticated address, unless a session has established one.
    pub fn suggest_address(&mut self, peer: NodeId, address: SocketAddr) {
        let entry = self.get_or_insert_peer(peer);
        if entry.sessions.is_empty() {
            entry.address = Some(address);
        }
    }

    /// Falls back to the listed address, after a timeout.
    pub fn reset_address(&mut self, peer: &NodeId) {
        if self.directory.get_address(peer).is_some()
            && let Some(entry) = self.peers.get_mut(peer)
        {
            entry.address = None;
        }
    }

    pub fn has_session(&self, peer: &NodeId) -> bool {
        self.peers
            .get(peer)
            .is_some_and(|entry| !entry.sessions.is_empty())
    }

    pub fn remove_peer(&mut self, peer: &NodeId) {
        self.peers.remove(peer);
        self.session_owners.retain(|_, owner| owner != peer);
        self.sent_messages.retain(|sent| sent.peer != *peer);
    }

    pub fn send_message(&mut self, peer: NodeId, plaintext: Bytes) {
        // A new epoch, with new keys, begins long before the nonce could wrap.
        if self.get_or_insert_peer(peer).next_sequence > u32::MAX / 2 {
            self.remove_peer(&peer);
        }
        let sequence = self.get_or_insert_peer(peer).allocate_sequence();
        self.route_message(
            peer,
            Message {
                sequence,
                plaintext,
            },
        );
    }

    fn get_or_insert_peer(&mut self, peer: NodeId) -> &mut Peer {
        let create_peer = || Peer {
            local_epoch: self.rng.random(),
            ..Peer::default()
        };
        self.peers.entry(peer).or_insert_with(create_peer)
    }

    fn route_message(&mut self, peer: NodeId, message: Message) -> Option<()> {
        let address = self.get_address(&peer)?;
        let entry = self.peers.get_mut(&peer)?;
        if entry.incoming_handshake.is_some() {
            return self.send_handshake_response(peer, Some(message));
        }
        let now = Instant::now();
        let Some(session) = entry.sessions.last() else {
            let last_handshake = entry.outgoing_handshakes.last();
            if last_handshake.is_some_and(|last| now - last.started_at < HANDSHAKE_RETRY_INTERVAL) {
                return self.queue_message(peer, message);
            }
            return self.send_initiation(peer, address, message);
        };
        let mut buffer = [0; MAX_UDP_PAYLOAD_BYTES];
        let nonce = u64::from(message.sequence);
        let length = session
            .cipher
            .write_message(nonce, &message.plaintext, &mut buffer)
            .ok()?;
        let parts: [&[u8]; 3] = [
            &session.id,
            &message.sequence.to_le_bytes(),
            &buffer[..length],
        ];
        self.socket.send_packet(address, PacketKind::Data, &parts);

        while self.sent_messages.len() >= MAX_RESENDABLE_MESSAGES
            || self
                .sent_messages
                .front()
                .is_some_and(|sent| now - sent.sent_at > MESSAGE_LIFETIME)
        {
            self.sent_messages.pop_front();
        }
        let session_id = session.id;
        self.sent_messages.push_back(SentMessage {
            sent_at: now,
            peer,
            session_id,
            message,
        });
        Some(())
    }

    fn queue_message(&mut self, peer: NodeId, message: Message) -> Option<()> {
        let queue = &mut self.peers.get_mut(&peer)?.queue;
        // A retry of a request replaces the attempt that is still queued.
        queue.retain(|(queued_at, queued)| {
            queued_at.elapsed() < MESSAGE_LIFETIME
                && queued.plaintext.as_ptr() != message.plaintext.as_ptr()
        });
        if queue.len() == MAX_QUEUED_MESSAGES_PER_PEER {
            queue.pop_front();
        }
        queue.push_back((Instant::now(), message));
        Some(())
    }

    /// Encrypts a handshake message, which carries `message` if it fits, and else queues it.
    fn write_handshake(
        &mut self,
        peer: NodeId,
        state: &mut HandshakeState,
        credential: Bytes,
        is_credential_requested: bool,
        mut message: Option<Message>,
    ) -> Option<Vec<u8>> {
        let capacity =
            (MAX_UDP_PAYLOAD_BYTES - MAX_HANDSHAKE_HEADER_BYTES).saturating_sub(credential.len());
        // A peer whose credential is still to be checked must not receive the message.
        if let Some(message) =
            message.take_if(|message| is_credential_requested || message.plaintext.len() > capacity)
        {
            self.queue_message(peer, message);
        }
        let entry = self.peers.get_mut(&peer)?;
        let payload = encode(&HandshakePayload {
            epoch: entry.local_epoch.to_le_bytes(),
            sequence: entry.allocate_sequence(),
            credential,
            is_credential_requested,
            message,
        });
        let mut ciphertext = vec![0; payload.len() + HANDSHAKE_OVERHEAD_BYTES];
        state.write_message(&payload, &mut ciphertext).ok()?;
        Some(ciphertext)
    }

    fn send_initiation(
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
        let credential = self.directory.get_credential();
        let ciphertext =
            self.write_handshake(peer, &mut state, credential, is_unlisted, Some(message))?;
        let parts: [&[u8]; 3] = [&id, &self.identity.id.0, &ciphertext];
        self.socket
            .send_packet(address, PacketKind::Initiation, &parts);

        let handshakes = &mut self.peers.get_mut(&peer)?.outgoing_handshakes;
        if handshakes.len() == MAX_HANDSHAKES_PER_PEER {
            self.session_owners.remove(&handshakes.remove(0).id);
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

    fn send_handshake_response(&mut self, peer: NodeId, message: Option<Message>) -> Option<()> {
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
        let ciphertext =
            self.write_handshake(peer, &mut handshake.state, credential, false, message)?;
        self.socket.send_packet(
            address,
            PacketKind::HandshakeResponse,
            &[&handshake.id, &ciphertext],
        );
        self.install_session(peer, handshake.id, handshake.remote_epoch, *handshake.state)
    }

    fn install_session(
        &mut self,
        peer: NodeId,
        id: SessionId,
        remote_epoch: u64,
        state: HandshakeState,
    ) -> Option<()> {
        let cipher = state.into_stateless_transport_mode().ok()?;
        let entry = self.peers.get_mut(&peer)?;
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
            return None;
        }
        let entry = self.get_or_insert_peer(peer);
        let epoch = u64::from_le_bytes(payload.epoch);
        if !entry.replay_filter.insert(epoch, payload.sequence) {
            return None;
        }
        entry.address = Some(source);
        let message = payload
            .message
            .filter(|message| entry.replay_filter.insert(epoch, message.sequence));
        let plaintext = message.map(|message| message.plaintext);
        Some(Received {
            peer,
            plaintext,
            is_response_deferred: false,
        })
    }

    pub fn receive_initiation(&mut self, source: SocketAddr, mut body: &[u8]) -> Option<Received> {
        let id = take_array(&mut body)?;
        let peer = PublicKey(take_array(&mut body)?);
        if body.len() < HANDSHAKE_OVERHEAD_BYTES || self.session_owners.contains_key(&id) {
            return None;
        }
        let is_listed = self.directory.authorize_peer(&peer, &[]);
        let limiter = if is_listed {
            &mut self.listed_limiter
        } else {
            &mut self.unlisted_limiter
        };
        if !limiter.try_acquire() {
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
        let id = take_array(&mut body)?;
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

    pub fn receive_data(&mut self, source: SocketAddr, mut body: &[u8]) -> Option<Received> {
        let id: SessionId = take_array(&mut body)?;
        let sequence = u32::from_le_bytes(take_array(&mut body)?);
        let plaintext_length = body.len().checked_sub(TAG_BYTES)?;
        let location = self.session_owners.get(&id).and_then(|peer| {
            let entry = self.peers.get_mut(peer)?;
            let index = entry.sessions.iter().position(|session| session.id == id)?;
            Some((*peer, entry, index))
        });
        let Some((peer, entry, index)) = location else {
            if self.unknown_session_limiter.try_acquire() {
                let parts: [&[u8]; 2] = [&id, &sequence.to_le_bytes()];
                self.socket
                    .send_packet(source, PacketKind::UnknownSession, &parts);
            }
            return None;
        };
        let session = &entry.sessions[index];
        let mut plaintext = vec![0; plaintext_length];
        session
            .cipher
            .read_message(u64::from(sequence), body, &mut plaintext)
            .ok()?;
        if !entry.replay_filter.insert(session.remote_epoch, sequence) {
            return None;
        }
        entry.address = Some(source);
        // The peer evidently has this session, so replies use it.
        entry.sessions[index..].rotate_left(1);
        Some(Received {
            peer,
            plaintext: Some(plaintext.into()),
            is_response_deferred: false,
        })
    }

    /// Resends, under a new session, what the peer could not decrypt. The report is not
    /// authenticated, but a forged one costs only a handshake: the peer discards duplicates.
    pub fn receive_unknown_session(&mut self, mut body: &[u8]) -> Option<Received> {
        let id: SessionId = take_array(&mut body)?;
        let sequence = u32::from_le_bytes(take_array(&mut body)?);
        if let Some(entry) = self
            .session_owners
            .get(&id)
            .and_then(|peer| self.peers.get_mut(peer))
            && entry.sessions.iter().any(|session| session.id == id)
        {
            for session in entry.sessions.drain(..) {
                self.session_owners.remove(&session.id);
            }
        }
        let is_lost =
            |sent: &SentMessage| sent.session_id == id && sent.message.sequence >= sequence;
        while let Some(index) = self.sent_messages.iter().position(is_lost) {
            let sent = self.sent_messages.remove(index)?;
            self.route_message(sent.peer, sent.message);
        }
        None
    }
}

fn read_handshake(state: &mut HandshakeState, ciphertext: &[u8]) -> Option<HandshakePayload> {
    let mut buffer = [0; MAX_UDP_PAYLOAD_BYTES];
    let length = state.read_message(ciphertext, &mut buffer).ok()?;
    decode(&buffer[..length]).ok()
}
