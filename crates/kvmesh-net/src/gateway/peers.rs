//! Lets the transport authenticate boxes of other zones, which get only the gateway service.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use kvmesh_core::codec::decode;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_records::{Certificate, Credentials, MAX_MEMBER_COUNT, ZoneId};
use parking_lot::Mutex;

#[derive(Clone, Copy)]
pub(super) struct ForeignPeer {
    pub zone: ZoneId,
    pub invitation: PublicKey,
    /// The gateway's address at which it last responded.
    address: Option<SocketAddr>,
}

pub struct ZoneBoundary {
    operator: PublicKey,
    zone: ZoneId,
    /// Never shrinks, because the session of a forgotten peer would pass for that of a member.
    peers: Mutex<BTreeMap<NodeId, ForeignPeer>>,
}

impl ZoneBoundary {
    pub fn new(credentials: &Credentials) -> Arc<Self> {
        Arc::new(Self {
            operator: credentials.operator,
            zone: credentials.zone(),
            peers: Mutex::default(),
        })
    }

    pub(super) fn get_peer(&self, id: &NodeId) -> Option<ForeignPeer> {
        self.peers.lock().get(id).copied()
    }

    pub(super) fn set_address(&self, id: &NodeId, address: SocketAddr) {
        if let Some(peer) = self.peers.lock().get_mut(id) {
            peer.address = Some(address);
        }
    }

    /// Returns whether to accept `peer`, or `None` unless it belongs to another zone.
    pub fn authorize_peer(&self, peer: &NodeId, credential: &[u8]) -> Option<bool> {
        let is_known = self.contains_peer(peer);
        let certificate = decode::<Certificate>(credential).ok();
        let Some(certificate) = certificate.filter(|certificate| certificate.zone != self.zone)
        else {
            return is_known.then_some(true);
        };
        let mut peers = self.peers.lock();
        if (!is_known && peers.len() >= MAX_MEMBER_COUNT)
            || !certificate.is_valid(&self.operator, peer)
        {
            return Some(false);
        }
        let foreign_peer = ForeignPeer {
            zone: certificate.zone,
            invitation: certificate.invitation,
            address: peers.get(peer).and_then(|known| known.address),
        };
        peers.insert(*peer, foreign_peer);
        Some(true)
    }

    pub fn contains_peer(&self, peer: &NodeId) -> bool {
        self.peers.lock().contains_key(peer)
    }

    pub fn get_address(&self, peer: &NodeId) -> Option<SocketAddr> {
        self.get_peer(peer)?.address
    }
}
