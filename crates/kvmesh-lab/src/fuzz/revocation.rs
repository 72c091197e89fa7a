//! Checks that a revocation reaches connected nodes within a minute, and that they then refuse the
//! revoked node's request for a block.

use std::cell::{Ref, RefCell};
use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::Scope;

use super::Findings;
use super::changes::has_member_record;
use crate::checker::{Intervals, Timeline};
use crate::simulation::SimulatedCluster;

const MAX_REVOCATION_DELAY_S: f64 = 60.0;
const PROBED_NODE_COUNT: usize = 3;

pub struct Revocation {
    pub node: usize,
    id: NodeId,
    record: Bytes,
    /// Only these get the record.
    pub zone_nodes: Range<usize>,
    /// By node index: when its process had the record.
    known_periods: RefCell<Vec<Intervals>>,
}

impl Revocation {
    pub fn new(
        node: usize,
        id: NodeId,
        record: Bytes,
        zone_nodes: Range<usize>,
        node_count: usize,
    ) -> Self {
        Self {
            node,
            id,
            record,
            known_periods: RefCell::new(vec![Intervals::default(); node_count]),
            zone_nodes,
        }
    }

    pub fn is_known_by(&self, node: usize) -> bool {
        self.known_periods.borrow()[node].is_active()
    }

    pub fn list_members(&self) -> impl Iterator<Item = usize> {
        self.zone_nodes.clone().filter(|node| *node != self.node)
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
        let (informed, uninformed): (Vec<_>, Vec<_>) = (self.list_members())
            .filter(|node| cluster.get_node(*node).is_ok())
            .partition(|node| self.is_known_by(*node));
        // A node that lost the record in a restart must ask a member first, and all others have it.
        let catching_up = (uninformed.iter().copied())
            .filter(|node| uninformed.len() == 1 && !self.known_periods.borrow()[*node].is_empty());
        let probes = informed
            .into_iter()
            .filter_map(create_probe)
            .take(PROBED_NODE_COUNT);
        join_all(probes.chain(catching_up.filter_map(create_probe))).await;
    }

    pub fn get_known_periods(&self) -> Ref<'_, [Intervals]> {
        Ref::map(self.known_periods.borrow(), Vec::as_slice)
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
            // The delay, the source, and since when it had the record and a connection.
            let mut delays = Vec::new();
            for source in self.list_members().filter(|source| *source != receiver) {
                let mut periods =
                    timeline.subtract_outages([source, receiver], known_periods[source].to_vec());
                for node in [source, receiver] {
                    if rejoining_nodes.contains(&node) {
                        periods = timeline.subtract_outages([node, self.zone_nodes.start], periods);
                    }
                }
                for period in periods {
                    let deadline_s = period.start + MAX_REVOCATION_DELAY_S;
                    if deadline_s < period.end.min(end_s) {
                        let arrival_s = (known_periods[receiver].iter())
                            .find(|known| deadline_s < known.end)
                            .map_or(end_s, |known| known.start.max(period.start));
                        delays.push((arrival_s - period.start, source, period.start));
                    }
                }
            }
            let worst = delays
                .into_iter()
                .max_by(|left, right| left.0.total_cmp(&right.0));
            if let Some((delay_s, source, start_s)) = worst {
                findings.check_delay("revocation_delay", delay_s, MAX_REVOCATION_DELAY_S, || {
                    format!("node {source} to {receiver}, from {start_s:.1} s")
                });
            }
        }
    }
}
