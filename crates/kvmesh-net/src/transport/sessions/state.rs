//! What a box keeps about its sessions, handshakes and paths.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::rate_limiter::NestedRateLimiter;
use rand::rngs::StdRng;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use snow::{HandshakeState, StatelessTransportState};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::transport::message::IdempotenceChecks;
use crate::transport::noise::{NoiseIdentity, SessionId};
use crate::transport::packet::PacketSocket;
use crate::transport::packet_kind::PacketKind;
use crate::transport::replay::ReplayFilter;
use crate::transport::service::{PeerDirectory, Service};
use crate::transport::version::VersionRange;

/// How long a message stays queued for a handshake, or stored for a resend.
pub(super) const MESSAGE_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Message {
    /// Also the nonce. A resend keeps it, and so repeats a nonce only with equal plaintext.
    pub(super) sequence: u32,
    pub(super) plaintext: Bytes,
    /// Only for the sender's counters.
    #[serde(skip)]
    pub(super) service: Option<Service>,
}

pub(super) struct Session {
    pub(super) id: SessionId,
    pub(super) remote_epoch: u64,
    pub(super) cipher: StatelessTransportState,
    /// Whether the peer is known to have this session.
    pub(super) is_confirmed: bool,
}

#[derive(Default)]
pub(super) struct Peer {
    /// The source of the last authenticated packet.
    pub(super) address: Option<SocketAddr>,
    /// When that packet arrived.
    pub(super) receive_time: Option<Instant>,
    /// Of the last handshake.
    pub(super) protocol_version: Option<u8>,
    pub(super) local_epoch: u64,
    pub(super) next_sequence: u32,
    pub(super) replay_filter: ReplayFilter,
    /// The last one is used for sending.
    pub(super) sessions: Vec<Session>,
    /// The first use of an unconfirmed session since a session was last confirmed.
    pub(super) unconfirmed_send_time: Option<Instant>,
    pub(super) outgoing_handshakes: Vec<OutgoingHandshake>,
    pub(super) incoming_handshake: Option<IncomingHandshake>,
    pub(super) queue: VecDeque<(Instant, Message)>,
    pub(super) path_state: PathState,
}

impl Peer {
    pub(super) fn is_idle_for(&self, duration: Duration) -> bool {
        self.receive_time
            .is_some_and(|time| time.elapsed() > duration)
    }

    pub(super) fn allocate_sequence(&mut self) -> u32 {
        self.next_sequence += 1;
        self.next_sequence
    }
}

pub(super) struct SentMessage {
    pub(super) sent_at: Instant,
    pub(super) peer: NodeId,
    pub(super) session_id: SessionId,
    pub(super) message: Message,
}

/// The outcome of an authenticated packet.
pub struct Received {
    pub peer: NodeId,
    pub plaintext: Option<Bytes>,
    /// The caller must call [`SessionTable::respond_to_handshake`] soon.
    pub is_response_deferred: bool,
    /// Only a handshake tells.
    pub is_peer_booting: Option<bool>,
}

pub struct SessionTable {
    pub(super) identity: NoiseIdentity,
    pub(super) versions: VersionRange,
    pub(super) socket: Arc<PacketSocket>,
    pub(super) directory: Arc<dyn PeerDirectory>,
    pub(super) probe_sender: mpsc::UnboundedSender<(NodeId, Instant)>,
    pub(super) rng: StdRng,
    pub(in crate::transport) idempotence_checks: IdempotenceChecks,
    pub(super) start_time: Instant,
    /// Of the first initiation since the last packet of any member.
    pub(super) silence_start_time: Option<Instant>,
    /// Earlier handshakes are lost.
    pub(super) outage_end_time: Option<Instant>,
    /// Only members, and peers that this box addressed, have an entry.
    pub(super) peers: FxHashMap<NodeId, Box<Peer>>,
    /// Covers sessions and outgoing handshakes.
    pub(super) session_owners: FxHashMap<SessionId, NodeId>,
    pub(super) sent_messages: VecDeque<SentMessage>,
    pub(super) fragments: FragmentQueue,
    /// For initiations from the listed address of their ID, which other senders cannot exhaust
    /// without forging addresses.
    pub(super) listed_limiter: NestedRateLimiter<SocketAddr>,
    pub(super) unlisted_limiter: NestedRateLimiter<SocketAddr>,
    pub(super) unknown_session_limiter: NestedRateLimiter<SocketAddr>,
}

pub(super) struct OutgoingHandshake {
    pub(super) id: SessionId,
    pub started_at: Instant,
    pub(super) state: Box<HandshakeState>,
}

/// A verified initiation whose response waits briefly for a message to carry.
pub(super) struct IncomingHandshake {
    pub(super) id: SessionId,
    pub(super) remote_epoch: u64,
    pub(super) is_credential_requested: bool,
    pub(super) state: Box<HandshakeState>,
}

/// Whether the path to one peer carries large datagrams.
#[derive(Default)]
pub(super) enum PathState {
    #[default]
    Unknown,
    /// The bodies are sent again in fragments if the probe turns out to be lost.
    Probing {
        bodies: Vec<Vec<u8>>,
        start_time: Instant,
    },
    Confirmed {
        unacknowledged_count: u32,
    },
    Fragmenting {
        end_time: Instant,
    },
}

pub(super) struct Fragment {
    pub(super) kind: PacketKind,
    pub(super) body: Vec<u8>,
}

/// The fragments whose counterpart has yet to arrive, oldest first.
pub(super) type FragmentQueue = VecDeque<Fragment>;
