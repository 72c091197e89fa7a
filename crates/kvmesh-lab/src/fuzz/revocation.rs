//! Checks that a revocation reaches connected nodes within a minute, and that they then refuse the
//! revoked node.

use std::cell::RefCell;

use bytes::Bytes;
use futures::future::join_all;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::Scope;
use kvmesh_core::trace::Event;

use super::Findings;
use super::changes::has_member_record;
use crate::checker::{Intervals, MAX_PACKET_DELAY_S, Timeline};
use crate::evidence::Evidence;
use crate::simulation::SimulatedCluster;

const MAX_REVOCATION_DELAY_S: f64 = 60.0;
const PROBED_NODE_COUNT: usize = 3;
/// The node whose address all nodes join through.
const JOIN_NODE: usize = 0;

pub struct Revocation {
    pub node: usize,
    id: NodeId,
    record: Bytes,
    /// By node index: when its process had the record.
    known_periods: RefCell<Vec<Intervals>>,
}

impl Revocation {
    pub fn new(node: usize, id: NodeId, record: Bytes, node_count: usize) -> Self {
        Self {
            node,
            id,
            record,
            known_periods: RefCell::new(vec![Intervals::default(); node_count]),
        }
    }

    pub fn is_known_by(&self, node: usize) -> bool {
        self.known_periods.borrow()[node].is_active()
    }

    pub fn list_members(&self) -> impl Iterator<Item = usize> {
        (0..self.known_periods.borrow().len()).filter(|node| *node != self.node)
    }

    /// Notes the nodes that have received the record since the last call.
    pub fn poll_nodes(&self, cluster: &SimulatedCluster, time_s: f64) {
        for node in self.list_members().filter(|node| !self.is_known_by(*node)) {
            if cluster.get_mesh(node).is_ok_and(|mesh| {
                mesh.get_member(&self.id).is_none() && has_member_record(&mesh, &self.record)
            }) {
                self.known_periods.borrow_mut()[node].set_active(time_s, true);
            }
        }
    }

    pub fn record_stop(&self, node: usize, time_s: f64) {
        self.known_periods.borrow_mut()[node].set_active(time_s, false);
    }

    /// Makes the revoked node ask for blocks that members hold.
    pub async fn probe_members(&self, cluster: &SimulatedCluster, findings: &Findings) {
        let Ok(revoked_node) = cluster.get_node(self.node) else {
            return;
        };
        let create_probe = |holder: usize| {
            let holder_node = cluster.get_node(holder).ok()?;
            let mut blocks = holder_node.store().list_blocks().into_iter();
            let id = blocks.find(|block| block.id.scope == Scope::Shared)?.id;
            let (requester, holder_id) = (revoked_node.clone(), holder_node.mesh()?.local_id());
            let is_same_model =
                holder_node.model_info().fingerprint == requester.model_info().fingerprint;
            let fetch = async move { Ok(requester.fetch_blocks(holder_id, &[id]).await) };
            is_same_model.then_some(async move {
                if let Ok(blocks) = cluster.run_on_node(self.node, fetch).await {
                    findings.check("revoked_fetch", blocks.is_empty(), || {
                        format!(
                            "node {holder} served a block to the revoked node {}",
                            self.node
                        )
                    });
                }
            })
        };
        let holders = self.list_members().filter(|node| self.is_known_by(*node));
        join_all(holders.filter_map(create_probe).take(PROBED_NODE_COUNT)).await;
    }

    /// `rejoining_nodes` may have no member list, and then need the node with the join address.
    pub fn check_delays(
        &self,
        timeline: &Timeline,
        end_s: f64,
        rejoining_nodes: &[usize],
        findings: &Findings,
    ) {
        let known_periods = self.known_periods.borrow();
        for receiver in self.list_members() {
            let mut deadlines = Vec::new();
            for source in self.list_members().filter(|source| *source != receiver) {
                let mut periods =
                    timeline.subtract_outages([source, receiver], known_periods[source].to_vec());
                for node in [source, receiver]
                    .into_iter()
                    .filter(|node| rejoining_nodes.contains(node))
                {
                    periods = timeline.subtract_outages([node, JOIN_NODE], periods);
                }
                deadlines.extend(periods.iter().filter_map(|period| {
                    let deadline_s = period.start + MAX_REVOCATION_DELAY_S;
                    (deadline_s < period.end.min(end_s)).then_some((source, deadline_s))
                }));
            }
            for &(source, deadline_s) in &deadlines {
                let start_s = deadline_s - MAX_REVOCATION_DELAY_S;
                let arrival_s = (known_periods[receiver].iter())
                    .find(|period| deadline_s < period.end)
                    .map_or(end_s, |period| period.start.max(start_s));
                (findings.worst_delays.borrow_mut()).record(
                    "revocation_delay",
                    arrival_s - start_s,
                    MAX_REVOCATION_DELAY_S,
                    || format!("node {source} to {receiver}, from {start_s:.1} s"),
                );
            }
            let missed_deadline = deadlines.iter().find(|(_, deadline_s)| {
                !known_periods[receiver]
                    .iter()
                    .any(|period| period.contains(deadline_s))
            });
            if let Some((source, deadline_s)) = missed_deadline.or(deadlines.first()) {
                findings.check("revocation_delay", missed_deadline.is_none(), || {
                    format!(
                        "node {receiver} lacked the revocation of node {} at {deadline_s:.1} s, after \
                         {MAX_REVOCATION_DELAY_S} s of connection to node {source}, which had it; \
                         it had it in {:.0?}",
                        self.node, &*known_periods[receiver]
                    )
                });
            }
        }
    }

    /// While a node has the revocation, it exchanges no lookup or summary with the revoked node.
    pub fn check_isolation(&self, evidence: &Evidence, timeline: &Timeline, findings: &Findings) {
        for (member, periods) in self.known_periods.borrow().iter().enumerate() {
            let pair = [member, self.node];
            let list_contacts = |[receiver, sender]: [usize; 2]| {
                evidence.traces[receiver].iter().filter(move |event| {
                    matches!(event.value,
                        Event::LookupReceived { requester: id, .. } | Event::SummaryUpdated { neighbor: id, .. }
                            if id == evidence.node_ids[sender])
                })
            };
            for period in periods.iter() {
                // An earlier packet may be in flight, or in the socket of a paused node.
                let is_excused = |time_s: f64| {
                    let resumed_s = time_s - MAX_PACKET_DELAY_S;
                    resumed_s < period.start
                        || pair
                            .iter()
                            .any(|node| timeline.was_paused(*node, &(resumed_s..time_s)))
                };
                let contact = (list_contacts(pair).chain(list_contacts([self.node, member])))
                    .find(|event| period.contains(&event.time_s) && !is_excused(event.time_s));
                findings.check("revoked_contact", contact.is_none(), || {
                    format!(
                        "node {member} had the revocation of node {} since {:.1} s, but they exchanged {contact:?}",
                        self.node, period.start
                    )
                });
            }
        }
    }
}
