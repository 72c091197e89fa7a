//! The services that share a transport, and what the transport needs from its owner.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;

pub const MAX_CREDENTIAL_BYTES: usize = 400;

/// The protocol that a datagram or stream belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum Service {
    Records = 0,
    Join = 1,
    Neighbors = 2,
    Summaries = 3,
    Blocks = 4,
    Rendezvous = 5,
    Texts = 6,
    Status = 7,
    /// Free for protocols that the lab injects.
    Extension = 8,
    Log = 9,
    /// Has only streams. A box of another zone gets this service and `Files`.
    Gateway = 10,
    /// The files of rollouts.
    Files = 11,
}

impl Service {
    pub(super) const ALL: [Self; SERVICE_COUNT] = [
        Self::Records,
        Self::Join,
        Self::Neighbors,
        Self::Summaries,
        Self::Blocks,
        Self::Rendezvous,
        Self::Texts,
        Self::Status,
        Self::Extension,
        Self::Log,
        Self::Gateway,
        Self::Files,
    ];

    /// Whether its streams are block traffic.
    pub(super) fn is_bulk(self) -> bool {
        matches!(self, Self::Blocks | Self::Files)
    }

    pub(super) fn from_code(service_code: u8) -> Option<Self> {
        Self::ALL
            .into_iter()
            .find(|service| *service as u8 == service_code)
    }
}

pub(super) const SERVICE_COUNT: usize = Service::Files as usize + 1;

/// One bounded queue per service. It buffers from the start, before the service takes its receiver.
pub(super) struct ServiceQueues<Item> {
    senders: Vec<mpsc::Sender<Item>>,
    receivers: Mutex<Vec<Option<mpsc::Receiver<Item>>>>,
}

impl<Item> ServiceQueues<Item> {
    pub fn new(capacity: usize) -> Self {
        let (senders, receivers) = (0..SERVICE_COUNT)
            .map(|_| mpsc::channel(capacity))
            .map(|(sender, receiver)| (sender, Some(receiver)))
            .unzip();
        Self {
            senders,
            receivers: Mutex::new(receivers),
        }
    }

    /// Drops `item` if `service_code` is unknown or its queue is full.
    pub fn try_push(&self, service_code: u8, item: Item) {
        if let Some(sender) = self.senders.get(usize::from(service_code)) {
            let _ = sender.try_send(item);
        }
    }

    pub fn take_receiver(&self, service: Service) -> mpsc::Receiver<Item> {
        let receiver = self.receivers.lock()[service as usize].take();
        receiver.unwrap_or_else(|| panic!("the receiver of {service:?} was taken twice"))
    }
}

/// Decides who is a member and where members are. Its methods must not call the transport,
/// and their locks must not be held during calls to it.
pub trait PeerDirectory: Send + Sync {
    /// This box's proof of membership, at most [`MAX_CREDENTIAL_BYTES`], for peers that do not know it.
    fn get_credential(&self) -> Bytes;

    /// Whether `peer` is a member, by the member list or by `credential` (which may be empty).
    fn authorize_peer(&self, peer: &NodeId, credential: &[u8]) -> bool;

    /// Follows an authentic handshake from `source` that [`Self::authorize_peer`] has refused.
    fn record_refusal(&self, _peer: &NodeId, _credential: &[u8], _source: SocketAddr) {}

    /// A one-way message of [`Service::Records`], of at most `capacity_bytes`, that the response to
    /// the handshake of `peer` carries if `peer` does not list this box.
    fn create_introduction(&self, _peer: &NodeId, _capacity_bytes: usize) -> Option<Vec<u8>> {
        None
    }

    /// Whether this box may send anything of `service` to the member `peer`. If not, the transport
    /// drops those messages and responses, and refuses streams in both directions.
    fn may_serve(&self, _peer: &NodeId, _service: Service) -> bool {
        true
    }

    /// Whether `peer` is a box of another zone. Its datagrams are dropped, and prove no contact.
    fn is_foreign_peer(&self, _peer: &NodeId) -> bool {
        false
    }

    /// Whether the zone or one of its open invitations has reached its limit of members.
    fn is_full(&self) -> bool {
        false
    }

    /// The listed address. The transport prefers the source of a peer's last authenticated packet.
    fn get_address(&self, peer: &NodeId) -> Option<SocketAddr>;

    /// The peers that are within radio range. Unless there are none, the first requests to other
    /// peers after a start are paced.
    fn list_direct_peers(&self) -> Vec<NodeId> {
        Vec::new()
    }

    /// The reachable neighbors, nearest first.
    fn list_neighbors(&self) -> Vec<NodeId> {
        Vec::new()
    }

    /// The same, but `None` in a mesh that needs no circuit breaker.
    fn list_breaker_neighbors(&self) -> Option<Vec<NodeId>> {
        None
    }

    /// Whether this box has a recent change that it has yet to offer to other members.
    fn is_disseminating(&self) -> bool {
        false
    }

    /// When it last got such a change.
    fn get_dissemination_time(&self) -> Option<Instant> {
        None
    }

    fn list_other_members(&self) -> Vec<NodeId> {
        Vec::new()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("peer {peer:?} did not respond within {timeout:?}")]
    Timeout { peer: NodeId, timeout: Duration },
    #[error("peer {peer:?}: {cause}")]
    Failed { peer: NodeId, cause: String },
}
