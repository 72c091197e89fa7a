//! Mutually authenticated, encrypted datagrams (Noise) and streams (QUIC) on one UDP socket.
#![allow(unused_variables, clippy::todo)] // INTERFACE STUB

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_platform::Platform;
use tokio::sync::mpsc;

/// The largest payload of a datagram, a request or a response.
pub const MAX_DATAGRAM_BYTES: usize = 1380;

/// The protocol that a datagram or stream belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum Service {
    Records = 0,
    Join = 1,
    Neighbors = 2,
    Summaries = 3,
    /// The only service whose streams are [`TrafficClass::Block`].
    Blocks = 4,
    Rendezvous = 5,
    Texts = 6,
    Status = 7,
    /// Free for protocols that the lab injects.
    Extension = 8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    Control,
    /// A block transfer, with its handshakes and ACKs.
    Block,
}

/// Classifies a UDP payload by its cleartext first byte.
pub fn classify_packet(payload: &[u8]) -> TrafficClass {
    todo!()
}

/// Decides who is a member and where members are.
pub trait PeerDirectory: Send + Sync {
    /// This box's proof of membership, at most 400 bytes, for peers that do not know it yet.
    fn get_credential(&self) -> Bytes;

    /// Whether `peer` is a member, by the member list or by `credential` (which may be empty).
    fn authorize_peer(&self, peer: &NodeId, credential: &[u8]) -> bool;

    /// The listed address. The transport prefers the source of a peer's last authenticated packet.
    fn get_address(&self, peer: &NodeId) -> Option<SocketAddr>;
}

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("peer {peer:?} did not respond within {timeout:?}")]
    Timeout { peer: NodeId, timeout: Duration },
    #[error("peer {peer:?}: {cause}")]
    Failed { peer: NodeId, cause: String },
}

pub struct Datagram {
    pub peer: NodeId,
    pub payload: Bytes,
    /// Set if the peer used [`Transport::call`].
    pub responder: Option<Responder>,
}

/// Answers one request. Dropping it sends nothing.
pub struct Responder {}

impl Responder {
    pub fn respond(self, payload: &[u8]) {
        todo!()
    }
}

/// A bidirectional stream. Dropping it before `finish` returns resets it in both directions, and
/// the peer stops sending at once.
pub struct Stream {}

impl Stream {
    pub fn peer(&self) -> NodeId {
        todo!()
    }

    /// Sends one length-prefixed frame. Waits while the send buffer (about 64 KB) is full, so that
    /// a sender can change what it sends next.
    pub async fn write_frame(&mut self, frame: Bytes) -> Result<(), TransportError> {
        todo!()
    }

    /// Returns the next frame, or `None` at the end. Fails on a frame above `max_bytes` before
    /// allocating it, and after `stall_timeout` without stream data arriving in any order, with
    /// stall probes meanwhile. Cancel-safe.
    pub async fn read_frame(
        &mut self,
        max_bytes: usize,
        stall_timeout: Duration,
    ) -> Result<Option<Bytes>, TransportError> {
        todo!()
    }

    /// Ends the sending direction, and waits until the peer has everything or gave up.
    pub async fn finish(&mut self) -> Result<(), TransportError> {
        todo!()
    }
}

#[derive(Clone)]
pub struct Transport {}

impl Transport {
    pub fn start(
        platform: &Platform,
        key_pair: &KeyPair,
        directory: Arc<dyn PeerDirectory>,
    ) -> Self {
        todo!()
    }

    /// Sends at most once, with a handshake if there is no session. Never blocks.
    pub fn send(&self, peer: NodeId, service: Service, payload: &[u8]) {
        todo!()
    }

    /// Sends a request up to `attempt_count` times, evenly over `timeout`, until it is answered.
    /// The peer may handle it more than once.
    pub async fn call(
        &self,
        peer: NodeId,
        service: Service,
        payload: &[u8],
        attempt_count: u32,
        timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        todo!()
    }

    /// The datagrams and requests of `service`. Called once per service. The queue is bounded.
    pub fn receive_datagrams(&self, service: Service) -> mpsc::Receiver<Datagram> {
        todo!()
    }

    /// Connects on demand. The peer sees the stream once a frame is written.
    pub async fn open_stream(
        &self,
        peer: NodeId,
        service: Service,
        timeout: Duration,
    ) -> Result<Stream, TransportError> {
        todo!()
    }

    /// The streams that peers open for `service`. Called once per service. The queue is bounded.
    pub fn accept_streams(&self, service: Service) -> mpsc::Receiver<Stream> {
        todo!()
    }

    /// Asks the box at `address` for its ID, for joining. Later traffic authenticates the answer.
    pub async fn identify_peer(&self, address: SocketAddr, timeout: Duration) -> Option<NodeId> {
        todo!()
    }

    /// Drops all sessions and connections with `peer`, after a revocation.
    pub fn disconnect_peer(&self, peer: &NodeId) {
        todo!()
    }
}
