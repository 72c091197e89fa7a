//! The state machine of summary replication. No I/O and no timers.
//!
//! A requester repeats an exchange until one succeeds. So an update in a response needs no
//! acknowledgment of its own: if it is lost, another request reports the version actually held.

use std::collections::BTreeMap;
use std::sync::Arc;

use kvmesh_core::catalog::{Catalog, Incarnation, LocalSummary, SummaryUpdate, SummaryVersion};
use kvmesh_core::identity::NodeId;
use kvmesh_core::trace::Event;
use kvmesh_net::transport::MAX_DATAGRAM_BYTES;
use kvmesh_platform::Observer;

use super::messages::{Report, Request, encode};

#[derive(Default)]
struct NeighborState {
    /// The version of the local summary that the neighbor holds or is certain to obtain.
    delivered_version: Option<SummaryVersion>,
    /// A request has had no response, so the neighbor may wrongly count an update as delivered.
    has_unanswered_request: bool,
    last_request: Option<(Incarnation, u64)>,
}

pub struct Replica {
    pub local: LocalSummary,
    pub catalog: Catalog,
    neighbors: BTreeMap<NodeId, NeighborState>,
    request_count: u64,
    observer: Arc<dyn Observer>,
}

impl Replica {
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

    /// Returns `None` if `id` needs no exchange.
    pub fn create_request(&mut self, id: &NodeId) -> Option<Request> {
        let needs_exchange = self.needs_exchange(id);
        let neighbor = self.neighbors.get_mut(id).filter(|_| needs_exchange)?;
        neighbor.has_unanswered_request = true;
        self.request_count += 1;
        Some(Request {
            incarnation: self.local.version().incarnation,
            request_number: self.request_count,
            report: Report {
                held_version: self.catalog.get_version(id),
                update: self.local.create_update(neighbor.delivered_version),
            },
        })
    }

    /// Whether `request` comes from a later run of a neighbor than the summary held of it.
    pub fn is_restart(&self, id: &NodeId, request: &Request) -> bool {
        let held_version = self.catalog.get_version(id);
        held_version.is_some_and(|version| version.incarnation != request.incarnation)
    }

    /// Returns the response, which fits a datagram, or `None` if `id` is not a neighbor.
    pub fn handle_request(&mut self, id: NodeId, request: Request) -> Option<Report> {
        self.apply_update(id, request.report.update);
        let neighbor = self.neighbors.get_mut(&id)?;
        let mut response = Report {
            held_version: self.catalog.get_version(&id),
            update: self.local.create_update(request.report.held_version),
        };
        let fits_datagram = encode(&response).len() <= MAX_DATAGRAM_BYTES;
        if !fits_datagram {
            response.update = None;
        }
        // The requester may have accepted the response to an earlier copy, and discard this one.
        let is_repeated = neighbor.last_request.is_some_and(|(incarnation, number)| {
            incarnation == request.incarnation && number >= request.request_number
        });
        if !is_repeated {
            neighbor.last_request = Some((request.incarnation, request.request_number));
            neighbor.delivered_version = if fits_datagram {
                Some(self.local.version())
            } else {
                request.report.held_version
            };
        } else if !fits_datagram {
            // The requester may instead accept this response, which lacks the update.
            neighbor.delivered_version = request.report.held_version;
        }
        Some(response)
    }

    pub fn handle_response(&mut self, id: NodeId, response: Report) {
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
