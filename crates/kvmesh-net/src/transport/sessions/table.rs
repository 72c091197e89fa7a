//! Encrypts and decrypts messages under the sessions with each peer.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_platform::MAX_UDP_PAYLOAD_BYTES;
use rand::RngExt;
use rand::rngs::StdRng;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::path_mtu::MAX_SAFE_BODY_BYTES;
use super::state::{
    FragmentQueue, MESSAGE_LIFETIME, Message, Peer, Received, SentMessage, SessionTable,
};
use crate::transport::chacha_poly::TAG_BYTES;
use crate::transport::limits::create_packet_limiter;
use crate::transport::noise::{NoiseIdentity, SessionId};
use crate::transport::packet::{PacketSocket, take_array};
use crate::transport::packet_kind::PacketKind;
use crate::transport::service::{PeerDirectory, Service};
use crate::transport::version::VersionRange;

/// A message waits for a handshake in progress that is younger than this.
const HANDSHAKE_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// No congestion delays the responses to all initiations for this long.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(20);
/// If the response to an initiation was lost, the initiator cannot decrypt this box's messages. After
/// sending for this long without a reply, this box starts handshakes of its own, so that a short
/// message needs one delivery instead of three.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// An earlier request to an outdated listed address may time out just after the peer was heard.
const MIN_ADDRESS_LIFETIME: Duration = Duration::from_secs(8);
/// Fits in an initiation beside any credential.
const MAX_SHORT_MESSAGE_BYTES: usize = 720;
const MAX_QUEUED_MESSAGES_PER_PEER: usize = 32;
const MAX_RESENDABLE_MESSAGES: usize = 256;
/// After this long without a packet of a peer, the next message starts afresh, as after a restart.
/// It travels in the initiation, so it takes no more packets or round trips.
const PEER_IDLE_TIMEOUT: Duration = Duration::from_secs(2 * 86_400);
/// Exceeds `PEER_IDLE_TIMEOUT`, so that a peer does not send under a session that is gone.
const PEER_RETENTION_TIME: Duration = Duration::from_secs(2 * 86_400 + 3600);

impl SessionTable {
    pub fn new(
        key_pair: &KeyPair,
        socket: Arc<PacketSocket>,
        directory: Arc<dyn PeerDirectory>,
        probe_sender: mpsc::UnboundedSender<(NodeId, Instant)>,
        rng: StdRng,
    ) -> Self {
        Self {
            identity: NoiseIdentity::new(key_pair),
            versions: VersionRange::SUPPORTED,
            socket,
            directory,
            probe_sender,
            rng,
            idempotence_checks: Default::default(),
            start_time: Instant::now(),
            silence_start_time: None,
            outage_end_time: None,
            peers: FxHashMap::default(),
            session_owners: FxHashMap::default(),
            sent_messages: VecDeque::new(),
            fragments: FragmentQueue::new(),
            listed_limiter: create_packet_limiter(),
            unlisted_limiter: create_packet_limiter(),
            unknown_session_limiter: create_packet_limiter(),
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

    pub fn discard_suggested_address(&mut self, peer: &NodeId) {
        if let Some(entry) = self.peers.get_mut(peer)
            && entry.sessions.is_empty()
        {
            entry.address = None;
        }
    }

    /// Falls back to the listed address, after a timeout.
    pub fn reset_address(&mut self, peer: &NodeId) {
        if self.directory.get_address(peer).is_some()
            && let Some(entry) = self.peers.get_mut(peer)
            && (entry.receive_time).is_none_or(|time| time.elapsed() > MIN_ADDRESS_LIFETIME)
        {
            entry.address = None;
        }
    }

    pub fn has_session(&self, peer: &NodeId) -> bool {
        self.peers
            .get(peer)
            .is_some_and(|entry| !entry.sessions.is_empty())
    }

    pub fn get_protocol_version(&self, peer: &NodeId) -> Option<u8> {
        self.peers.get(peer)?.protocol_version
    }

    pub fn remove_peer(&mut self, peer: &NodeId) {
        self.peers.remove(peer);
        self.session_owners.retain(|_, owner| owner != peer);
        self.sent_messages.retain(|sent| sent.peer != *peer);
    }

    pub fn send_message(&mut self, peer: NodeId, service: Option<Service>, plaintext: Bytes) {
        let entry = self.get_or_insert_peer(peer);
        // A new epoch, with new keys, begins long before the nonce could wrap.
        if entry.next_sequence > u32::MAX / 2 || entry.is_idle_for(PEER_IDLE_TIMEOUT) {
            self.remove_peer(&peer);
        }
        let sequence = self.get_or_insert_peer(peer).allocate_sequence();
        self.route_message(
            peer,
            Message {
                sequence,
                plaintext,
                service,
            },
        );
    }

    pub(super) fn remove_idle_peers(&mut self) {
        let idle_peers: Vec<NodeId> = (self.peers.iter())
            .filter(|(_, entry)| entry.is_idle_for(PEER_RETENTION_TIME))
            .map(|(peer, _)| *peer)
            .collect();
        idle_peers.iter().for_each(|peer| self.remove_peer(peer));
    }

    pub(super) fn get_or_insert_peer(&mut self, peer: NodeId) -> &mut Peer {
        if self.start_time.elapsed() > PEER_RETENTION_TIME && !self.peers.contains_key(&peer) {
            self.remove_idle_peers();
        }
        let mut create_peer = || Peer {
            local_epoch: self.rng.random(),
            ..Peer::default()
        };
        self.peers
            .entry(peer)
            .or_insert_with(|| Box::new(create_peer()))
    }

    /// Call for each packet of a member. After an outage, no message may wait for a lost handshake.
    /// A later one would send it, and its time in the queue would be measured as congestion.
    pub fn record_reception(&mut self) {
        let silence_start_time = self.silence_start_time.take();
        if silence_start_time.is_some_and(|time| time.elapsed() >= MIN_OUTAGE_DURATION) {
            self.outage_end_time = Some(Instant::now());
            self.peers.values_mut().for_each(|peer| peer.queue.clear());
        }
    }

    pub(super) fn route_message(&mut self, peer: NodeId, message: Message) -> Option<()> {
        let address = self.get_address(&peer)?;
        let entry = self.peers.get_mut(&peer)?;
        if entry.incoming_handshake.is_some() {
            return self.send_handshake_response(peer, Some(message));
        }
        let now = Instant::now();
        let is_handshake_recent = (entry.outgoing_handshakes.last())
            .filter(|last| Some(last.started_at) >= self.outage_end_time)
            .is_some_and(|last| now - last.started_at < HANDSHAKE_RETRY_INTERVAL);
        let Some(session) = entry.sessions.last() else {
            if is_handshake_recent {
                return self.queue_message(peer, message);
            }
            return self.send_initiation(peer, address, message);
        };
        if !session.is_confirmed
            && now - *entry.unconfirmed_send_time.get_or_insert(now) >= CONFIRMATION_TIMEOUT
            && !is_handshake_recent
            && message.plaintext.len() <= MAX_SHORT_MESSAGE_BYTES
        {
            return self.send_initiation(peer, address, message);
        }
        let mut buffer = [0; MAX_UDP_PAYLOAD_BYTES];
        let nonce = u64::from(message.sequence);
        let length = session
            .cipher
            .write_message(nonce, &message.plaintext, &mut buffer)
            .ok()?;
        let parts: [&[u8]; 3] = [
            &session.id.to_le_bytes(),
            &message.sequence.to_le_bytes(),
            &buffer[..length],
        ];
        let (session_id, body) = (session.id, parts.concat());
        self.socket.count_datagram(message.service);
        if body.len() > MAX_SAFE_BODY_BYTES {
            self.send_large_body(peer, address, body);
        } else {
            self.socket.send_packet(address, PacketKind::Data, &[&body]);
        }

        while self.sent_messages.len() >= MAX_RESENDABLE_MESSAGES
            || self
                .sent_messages
                .front()
                .is_some_and(|sent| now - sent.sent_at > MESSAGE_LIFETIME)
        {
            self.sent_messages.pop_front();
        }
        self.sent_messages.push_back(SentMessage {
            sent_at: now,
            peer,
            session_id,
            message,
        });
        Some(())
    }

    pub(super) fn queue_message(&mut self, peer: NodeId, message: Message) -> Option<()> {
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

    pub fn receive_data(&mut self, source: SocketAddr, mut body: &[u8]) -> Option<Received> {
        let id = SessionId::from_le_bytes(take_array(&mut body)?);
        let sequence = u32::from_le_bytes(take_array(&mut body)?);
        let plaintext_length = body.len().checked_sub(TAG_BYTES)?;
        let location = self.session_owners.get(&id).and_then(|peer| {
            let entry = self.peers.get_mut(peer)?;
            let index = entry.sessions.iter().position(|session| session.id == id)?;
            Some((*peer, entry, index))
        });
        let Some((peer, entry, index)) = location else {
            if self.unknown_session_limiter.try_spend(source, 1.0) {
                let parts: [&[u8]; 2] = [&id.to_le_bytes(), &sequence.to_le_bytes()];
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
        (entry.address, entry.receive_time) = (Some(source), Some(Instant::now()));
        // The peer evidently has this session, so replies use it.
        entry.sessions[index].is_confirmed = true;
        entry.unconfirmed_send_time = None;
        entry.sessions[index..].rotate_left(1);
        Some(Received {
            peer,
            plaintext: Some(plaintext.into()),
            is_response_deferred: false,
            is_peer_booting: None,
        })
    }

    /// Resends, under a new session, what the peer could not decrypt. The report is not
    /// authenticated, but a forged one costs only a handshake: the peer discards duplicates.
    pub fn receive_unknown_session(&mut self, mut body: &[u8]) -> Option<Received> {
        let id = SessionId::from_le_bytes(take_array(&mut body)?);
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
