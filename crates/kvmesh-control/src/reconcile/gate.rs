//! Which peers a box serves after a start.
//!
//! A box cannot tell that its disk is old and lacks a revocation. It therefore serves a peer only
//! once it holds all revocations of a *synced peer* other than that peer.
//! See journal/revocation.md.

use std::collections::BTreeSet;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_records::RecordSet;
use tokio::time::Instant;

/// With two, every peer has a synced peer other than itself.
pub const SYNCED_PEER_COUNT: usize = 2;
/// After this time a box without a synced peer answers their periodic comparisons.
pub const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct RevocationSyncGate {
    local_id: NodeId,
    start_time: Instant,
    is_join_pending: bool,
    synced_peers: BTreeSet<NodeId>,
    is_open: bool,
}

impl RevocationSyncGate {
    pub(super) fn new(start_time: Instant, local_id: NodeId, is_join_pending: bool) -> Self {
        Self {
            local_id,
            start_time,
            is_join_pending,
            synced_peers: BTreeSet::new(),
            is_open: false,
        }
    }

    pub fn start_time(&self) -> Instant {
        self.start_time
    }

    /// Whether this box started without other members, and no join address has responded since.
    pub fn is_join_pending(&self) -> bool {
        self.is_join_pending
    }

    pub(super) fn finish_join(&mut self) {
        self.is_join_pending = false;
    }

    /// Whether this box serves every member, for the rest of the process.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// A box that has yet to join lists no other member, but is not alone. The last box of a mesh
    /// lists none either, but has their revocations.
    pub fn has_yet_to_join(&self, records: &RecordSet) -> bool {
        self.is_join_pending && !records.may_be_last_box(&self.local_id)
    }

    pub fn has_synced_peer(&self) -> bool {
        !self.synced_peers.is_empty()
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        now >= self.start_time + CATCH_UP_TIMEOUT
    }

    /// Accepts `peers`, all of whose revocations are in `records`.
    pub(super) fn add_synced_peers(&mut self, peers: &BTreeSet<NodeId>, records: &RecordSet) {
        if self.is_open {
            return;
        }
        self.synced_peers.extend(peers);
        self.is_open = self.synced_peers.len() >= SYNCED_PEER_COUNT
            || self.lists_only(records, |id| self.synced_peers.contains(id));
    }

    /// Whether `peer` gets records other than revocations, blocks, texts and hints.
    pub fn is_open_to(&self, peer: &NodeId, records: &RecordSet) -> bool {
        self.is_open
            || self.synced_peers.iter().any(|other| other != peer)
            || self.lists_only(records, |id| id == peer)
    }

    /// Whether the member list is known, and every other member satisfies `condition`.
    fn lists_only(&self, records: &RecordSet, condition: impl Fn(&NodeId) -> bool) -> bool {
        !self.has_yet_to_join(records)
            && (records.members().keys()).all(|id| *id == self.local_id || condition(id))
    }
}
