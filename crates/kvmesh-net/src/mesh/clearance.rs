//! Which peers a box serves after a start. No I/O happens here.
//!
//! A box cannot tell that its disk is old and lacks a revocation. It therefore serves a peer only
//! once it holds all revocations of a witness other than that peer. See journal/revocation.md.

use std::collections::BTreeSet;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_records::RecordSet;
use tokio::time::Instant;

use crate::transport::Service;

/// With two, every peer has a witness other than itself.
pub const WITNESS_COUNT: usize = 2;
/// After this time a box without a witness sends its summary, because two connected neighbors owe
/// each other their catalogs within 30 s even if they reach no third box.
pub const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Clearance {
    local_id: NodeId,
    pub start_time: Instant,
    /// Whether this box started without other members, and no join address has responded since.
    pub is_join_pending: bool,
    /// The comparisons that are downloading a revocation, which may be that of a served peer.
    pub download_count: usize,
    witnesses: BTreeSet<NodeId>,
    is_complete: bool,
}

impl Clearance {
    pub fn new(local_id: NodeId, is_join_pending: bool) -> Self {
        Self {
            local_id,
            start_time: Instant::now(),
            is_join_pending,
            download_count: 0,
            witnesses: BTreeSet::new(),
            is_complete: false,
        }
    }

    /// Whether this box serves every member, for the rest of the process.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// A box that has yet to join lists no other member, but is not alone. The last box of a mesh
    /// lists none either, but has their revocations.
    pub fn has_yet_to_join(&self, records: &RecordSet) -> bool {
        self.is_join_pending && !records.has_revocations()
    }

    pub fn has_witness(&self) -> bool {
        !self.witnesses.is_empty()
    }

    pub fn is_overdue(&self) -> bool {
        self.start_time.elapsed() >= CATCH_UP_TIMEOUT
    }

    /// Accepts `peers`, all of whose revocations are in `records`, unless a download is running.
    /// A dishonest peer can prolong a download, so that exception ends with [`CATCH_UP_TIMEOUT`].
    pub fn add_witnesses(&mut self, peers: &BTreeSet<NodeId>, records: &RecordSet) {
        if self.is_complete || (self.download_count > 0 && !self.is_overdue()) {
            return;
        }
        self.witnesses.extend(peers);
        self.is_complete = self.witnesses.len() >= WITNESS_COUNT
            || self.lists_only(records, |id| self.witnesses.contains(id));
    }

    /// Whether `peer` gets records other than revocations, blocks, texts and hints.
    pub fn is_cleared(&self, peer: &NodeId, records: &RecordSet) -> bool {
        self.is_complete
            || self.witnesses.iter().any(|witness| witness != peer)
            || self.lists_only(records, |id| id == peer)
    }

    pub fn may_serve(&self, peer: &NodeId, service: Service, records: &RecordSet) -> bool {
        match service {
            // The mesh filters its own messages, and neighbor discovery carries only distances.
            Service::Records | Service::Neighbors => true,
            Service::Summaries if self.is_overdue() => true,
            _ => self.is_cleared(peer, records),
        }
    }

    /// Whether the member list is known, and every other member satisfies `condition`.
    fn lists_only(&self, records: &RecordSet, condition: impl Fn(&NodeId) -> bool) -> bool {
        !self.has_yet_to_join(records)
            && (records.members().keys()).all(|id| *id == self.local_id || condition(id))
    }
}
