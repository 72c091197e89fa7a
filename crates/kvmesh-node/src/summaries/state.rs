//! The state machine of summary replication. No I/O and no timers.
//!
//! A requester repeats an exchange until one succeeds. So an update in a response needs no
//! acknowledgment of its own: if it is lost, another request reports the version actually held.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::catalog::{Catalog, Incarnation, LocalSummary, SummaryUpdate, SummaryVersion};
use kvmesh_core::identity::NodeId;
use kvmesh_core::trace::Event;
use kvmesh_net::transport::MAX_DATAGRAM_BYTES;
use kvmesh_platform::Observer;

use super::messages::{
    MAX_PART_BYTES, MAX_UPDATE_BYTES, Request, RequestId, Response, decode, encode,
};

#[derive(Default)]
struct NeighborState {
    /// The version of the local summary that the neighbor holds or is certain to obtain.
    delivered_version: Option<SummaryVersion>,
    /// A request has had no response, so the neighbor may wrongly count an update as delivered.
    has_unanswered_request: bool,
    last_answered_id: Option<RequestId>,
    /// The request whose update is arriving, and the parts so far.
    arriving_id: Option<RequestId>,
    arriving_update: Vec<u8>,
}

impl NeighborState {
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
            request_count: 0,
            observer,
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
                || neighbor.delivered_version != Some(self.local.version())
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
        let needs_exchange = self.needs_exchange(id);
        let neighbor = self.neighbors.get_mut(id).filter(|_| needs_exchange)?;
        neighbor.has_unanswered_request = true;
        self.request_count += 1;
        let update = Bytes::from(encode(
            &self.local.create_update(neighbor.delivered_version),
        ));
        let create_part = |offset: usize| {
            let end = update.len().min(offset + MAX_PART_BYTES);
            Request {
                id: RequestId {
                    incarnation: self.local.version().incarnation,
                    number: self.request_count,
                },
                held_version: self.catalog.get_version(id),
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
        let neighbor = self.neighbors.get_mut(&id)?;
        let mut response = Response {
            held_version: self.catalog.get_version(&id),
            update: self.local.create_update(request.held_version),
        };
        let is_new = request.id.is_later_than(neighbor.last_answered_id);
        if is_new {
            neighbor.last_answered_id = Some(request.id);
        }
        if encode(&response).len() > MAX_DATAGRAM_BYTES {
            response.update = None;
            neighbor.delivered_version = request.held_version;
        } else if is_new {
            neighbor.delivered_version = Some(self.local.version());
        } else if response.update.is_some() {
            // The requester may have accepted an earlier response, and discard this one. Or
            // responses are being lost, and then a request of this box arrives sooner.
            neighbor.delivered_version = request.held_version;
        }
        Some(encode(&response))
    }

    pub fn handle_response(&mut self, id: NodeId, response: Response) {
        self.apply_update(id, response.update);
        if let Some(neighbor) = self.neighbors.get_mut(&id) {
            neighbor.delivered_version = response.held_version;
            neighbor.has_unanswered_request = false;
        }
    }

    /// A rejected update needs no handling: the sender learns the version held and sends another.
    fn apply_update(&mut self, neighbor: NodeId, update: Option<SummaryUpdate>) {
        if let Some(update) = update
            && self.neighbors.contains_key(&neighbor)
            && let Ok(summary) = self.catalog.apply_update(neighbor, update)
        {
            let summary = summary.clone();
            self.observer
                .record_event(Event::SummaryUpdated { neighbor, summary });
        }
    }
}
