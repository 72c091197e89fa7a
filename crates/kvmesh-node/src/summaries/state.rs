//! The state machine of summary replication. No I/O and no timers.
//!
//! A requester repeats an exchange until one succeeds. So an update in a response needs no
//! acknowledgment of its own: if it is lost, another request reports the version actually held.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::catalog::{Catalog, Incarnation, LocalSummary, SummaryUpdate, SummaryVersion};
use kvmesh_core::filter::BloomFilter;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockId;
use kvmesh_core::trace::Event;
use kvmesh_net::transport::MAX_DATAGRAM_BYTES;
use kvmesh_platform::Observer;

use super::messages::{
    HeldVersions, MAX_PART_BYTES, MAX_UPDATE_BYTES, Request, RequestId, Response, decode, encode,
};
use super::storage::SettledSummary;

#[derive(Default)]
struct NeighborState {
    /// The version of the local summary that the neighbor holds or is certain to obtain.
    delivered_version: Option<SummaryVersion>,
    /// The version of the stale summary that the neighbor holds of this box.
    stale_version: Option<SummaryVersion>,
    /// A request has had no response, so the neighbor may wrongly count an update as delivered.
    has_unanswered_request: bool,
    /// Whether this process has received a complete summary of the neighbor, and a partial one.
    had_complete_summary: bool,
    had_partial_summary: bool,
    last_answered_id: Option<RequestId>,
    /// The request whose update is arriving, and the parts so far.
    arriving_id: Option<RequestId>,
    arriving_update: Vec<u8>,
}

impl NeighborState {
    /// Whether the neighbor has given no sign of a restart.
    fn has_kept_running(&self) -> bool {
        self.had_complete_summary && !self.had_partial_summary
    }

    /// Returns the update once `request` completes it.
    fn assemble_update(&mut self, request: &Request) -> Option<SummaryUpdate> {
        if request.id.is_later_than(self.arriving_id) {
            self.arriving_id = Some(request.id);
            self.arriving_update.clear();
        }
        let is_next_part = self.arriving_id == Some(request.id)
            && self.arriving_update.len() == request.offset as usize
            && self.arriving_update.len() + request.update_part.len() <= MAX_UPDATE_BYTES;
        if !is_next_part {
            return None;
        }
        self.arriving_update.extend_from_slice(&request.update_part);
        if !request.is_last {
            return None;
        }
        decode(&std::mem::take(&mut self.arriving_update))?
    }
}

pub struct SyncState {
    pub local: LocalSummary,
    pub catalog: Catalog,
    neighbors: BTreeMap<NodeId, NeighborState>,
    /// From the previous process, until its blocks are due at all neighbors.
    settled_summary: Option<SettledSummary>,
    /// The sequence number of the first version that has all keys outside of `settled_summary`.
    urgent_sequence: u64,
    request_count: u64,
    observer: Arc<dyn Observer>,
}

impl SyncState {
    pub fn new(
        incarnation: Incarnation,
        summary_count: usize,
        observer: Arc<dyn Observer>,
    ) -> Self {
        Self {
            local: LocalSummary::new(incarnation, summary_count),
            catalog: Catalog::default(),
            neighbors: BTreeMap::new(),
            settled_summary: None,
            urgent_sequence: 0,
            request_count: 0,
            observer,
        }
    }

    /// Call this after the saved neighbors were added.
    pub fn restore_catalog(
        &mut self,
        summaries: Vec<(NodeId, SummaryVersion, BloomFilter)>,
        settled_summary: Option<SettledSummary>,
    ) {
        for (id, version, filter) in summaries {
            self.insert_stale_summary(id, version, filter);
        }
        self.settled_summary = settled_summary.filter(|_| self.local.is_partial());
    }

    pub fn insert_stale_summary(
        &mut self,
        id: NodeId,
        version: SummaryVersion,
        filter: BloomFilter,
    ) {
        if self.neighbors.contains_key(&id) {
            let stale_version = self.get_stale_version(&id);
            self.catalog.insert_stale_summary(id, version, filter);
            self.report_stale_summary(id, stale_version);
        }
    }

    /// Omits one from flash, which may lack the last minutes' blocks.
    pub fn get_recent_stale_summary(&self, id: &NodeId) -> Option<(SummaryVersion, &BloomFilter)> {
        (self.neighbors.get(id)?.had_complete_summary).then_some(())?;
        self.catalog.get_stale_summary(id)
    }

    /// Whether this process has received only partial summaries of `id`.
    pub fn lacks_complete_summary(&self, id: &NodeId) -> bool {
        (self.neighbors.get(id))
            .is_some_and(|neighbor| neighbor.had_partial_summary && !neighbor.had_complete_summary)
    }

    /// The same, unless the whole building has probably restarted, so that no box has a later one.
    pub fn needs_stale_summary(&self, id: &NodeId) -> bool {
        self.lacks_complete_summary(id)
            && (self.get_stale_version(id).is_none()
                || self.neighbors.values().any(NeighborState::has_kept_running))
    }

    /// The neighbors that have this box's last summary from before its restart.
    pub fn iter_stale_holders(&self) -> impl Iterator<Item = NodeId> {
        (self.neighbors.iter())
            .filter(|(_, neighbor)| neighbor.has_kept_running() && neighbor.stale_version.is_some())
            .map(|(id, _)| *id)
    }

    /// Returns whether the set of keys changed.
    pub fn insert_block(&mut self, id: &BlockId) -> bool {
        let is_new = self.local.insert(id);
        // A later block may replace a damaged one, which the complete version has removed.
        let is_settled = (self.settled_summary.as_ref())
            .filter(|_| self.local.is_next_version_partial())
            .is_some_and(|settled| settled.key_hashes.contains(&id.key.to_key_hash()));
        if is_new && !is_settled {
            self.urgent_sequence = self.local.version().sequence + 1;
        }
        is_new
    }

    /// Makes the current version due at the neighbors whose stale summaries have covered for it.
    pub fn end_deferral(&mut self) {
        self.settled_summary = None;
    }

    /// Whether `neighbor` has all keys of the local summary, some of them in its stale one. After a
    /// power cut, the snapshots of all boxes would otherwise congest the mesh.
    fn is_update_deferred(&self, neighbor: &NeighborState) -> bool {
        let is_at_least = |version: Option<SummaryVersion>, other: SummaryVersion| {
            version.is_some_and(|version| {
                version.incarnation == other.incarnation && version.sequence >= other.sequence
            })
        };
        let urgent_version = SummaryVersion {
            sequence: self.urgent_sequence,
            ..self.local.version()
        };
        is_at_least(neighbor.delivered_version, urgent_version)
            && (self.settled_summary.as_ref())
                .is_some_and(|settled| is_at_least(neighbor.stale_version, settled.version))
    }

    fn get_stale_version(&self, id: &NodeId) -> Option<SummaryVersion> {
        (self.catalog.get_stale_summary(id)).map(|(version, _)| version)
    }

    /// Records an event if the stale summary of `neighbor` no longer has `previous_version`.
    fn report_stale_summary(&self, neighbor: NodeId, previous_version: Option<SummaryVersion>) {
        let (version, summary) = self.catalog.get_stale_summary(&neighbor).unzip();
        if version != previous_version {
            let summary = summary.cloned();
            (self.observer).record_event(Event::StaleSummaryChanged { neighbor, summary });
        }
    }

    pub fn add_neighbor(&mut self, id: NodeId) {
        self.neighbors.entry(id).or_default();
    }

    pub fn remove_neighbor(&mut self, id: &NodeId) {
        self.neighbors.remove(id);
        self.catalog.remove(id);
    }

    pub fn list_neighbors(&self) -> Vec<NodeId> {
        self.neighbors.keys().copied().collect()
    }

    pub fn needs_exchange(&self, id: &NodeId) -> bool {
        self.neighbors.get(id).is_some_and(|neighbor| {
            neighbor.has_unanswered_request
                || (neighbor.delivered_version != Some(self.local.version())
                    && !self.is_update_deferred(neighbor))
        })
    }

    /// Makes `id` need an exchange although neither summary is known to have changed.
    pub fn require_exchange(&mut self, id: &NodeId) {
        if let Some(neighbor) = self.neighbors.get_mut(id) {
            neighbor.has_unanswered_request = true;
        }
    }

    /// Returns the parts of a request, or `None` if `id` needs no exchange.
    pub fn create_request(&mut self, id: &NodeId) -> Option<Vec<Request>> {
        let (needs_exchange, stale_version) = (self.needs_exchange(id), self.get_stale_version(id));
        let neighbor = self.neighbors.get_mut(id).filter(|_| needs_exchange)?;
        neighbor.has_unanswered_request = true;
        self.request_count += 1;
        let update = Bytes::from(encode(
            &(self.local)
                .create_update_after_restart(neighbor.delivered_version, neighbor.stale_version),
        ));
        let create_part = |offset: usize| {
            let end = update.len().min(offset + MAX_PART_BYTES);
            Request {
                id: RequestId {
                    incarnation: self.local.version().incarnation,
                    number: self.request_count,
                },
                held_versions: HeldVersions::new(self.catalog.get_version(id), stale_version),
                update_part: update.slice(offset..end),
                offset: offset as u32,
                is_last: end == update.len(),
            }
        };
        Some(
            (0..update.len())
                .step_by(MAX_PART_BYTES)
                .map(create_part)
                .collect(),
        )
    }

    /// Whether `request` comes from a later run of a neighbor than the summary held of it.
    pub fn is_restart(&self, id: &NodeId, request: &Request) -> bool {
        let held_version = self.catalog.get_version(id);
        request.is_last
            && held_version.is_some_and(|version| version.incarnation != request.id.incarnation)
    }

    /// Returns the payload of the response, or `None` if `id` is not a neighbor.
    pub fn handle_request(&mut self, id: NodeId, request: &Request) -> Option<Vec<u8>> {
        let update = self.neighbors.get_mut(&id)?.assemble_update(request);
        if !request.is_last {
            return Some(Vec::new());
        }
        self.apply_update(id, update);
        let stale_version = self.get_stale_version(&id);
        let neighbor = self.neighbors.get_mut(&id)?;
        neighbor.stale_version = request.held_versions.stale();
        let mut response = Response {
            held_versions: HeldVersions::new(self.catalog.get_version(&id), stale_version),
            update: (self.local).create_update_after_restart(
                request.held_versions.current(),
                neighbor.stale_version,
            ),
        };
        let is_new = request.id.is_later_than(neighbor.last_answered_id);
        if is_new {
            neighbor.last_answered_id = Some(request.id);
        }
        if encode(&response).len() > MAX_DATAGRAM_BYTES {
            response.update = None;
            neighbor.delivered_version = request.held_versions.current();
        } else if is_new {
            neighbor.delivered_version = Some(self.local.version());
        } else if response.update.is_some() {
            // The requester may have accepted an earlier response, and discard this one. Or
            // responses are being lost, and then a request of this box arrives sooner.
            neighbor.delivered_version = request.held_versions.current();
        }
        Some(encode(&response))
    }

    pub fn handle_response(&mut self, id: NodeId, response: Response) {
        self.apply_update(id, response.update);
        if let Some(neighbor) = self.neighbors.get_mut(&id) {
            neighbor.delivered_version = response.held_versions.current();
            neighbor.stale_version = response.held_versions.stale();
            neighbor.has_unanswered_request = false;
        }
    }

    /// A rejected update needs no handling: the sender learns the version held and sends another.
    fn apply_update(&mut self, neighbor: NodeId, update: Option<SummaryUpdate>) {
        let stale_version = self.get_stale_version(&neighbor);
        let is_partial = update.as_ref().is_some_and(|update| update.is_partial);
        if let Some(update) = update
            && let Some(state) = self.neighbors.get_mut(&neighbor)
            && let Ok(summary) = self.catalog.apply_update(neighbor, update)
        {
            state.had_complete_summary |= !is_partial;
            state.had_partial_summary |= is_partial;
            let summary = summary.clone();
            // In this order, a block that the catalog keeps is in the trace's copy throughout.
            let has_stale_summary = self.get_stale_version(&neighbor).is_some();
            if has_stale_summary {
                self.report_stale_summary(neighbor, stale_version);
            }
            (self.observer).record_event(Event::SummaryUpdated { neighbor, summary });
            if !has_stale_summary {
                self.report_stale_summary(neighbor, stale_version);
            }
        }
    }
}
