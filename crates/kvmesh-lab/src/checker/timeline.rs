//! When each node was up, and which nodes could reach each other, according to the injected faults.

use std::cell::LazyCell;
use std::ops::Range;

use kvmesh_sim::LinkModel;

use super::intervals::{Intervals, overlaps, subtract_periods};
use crate::evidence::{Evidence, Timed};
use crate::links::create_link_config;
use crate::workload::{FaultAction, LinkFault, Scenario, Topology};

/// Links that lose or corrupt this share of frames count as disconnected. It is the lowest loss at
/// which `docs/guarantees.md` excuses a deadline.
const MAX_CONNECTED_LOSS: f64 = 0.95;
/// Slower links count as disconnected: a full queue of 64 frames then takes over 7 s to drain.
const MIN_CONNECTED_MBPS: f64 = 0.1;

#[derive(Clone, Default)]
struct NodeTimeline {
    stopped: Intervals,
    paused: Intervals,
    disconnected: Intervals,
    revoked: Intervals,
    is_powered_off: bool,
    /// When a wipe or another model invalidated the node's blocks.
    reset_times_s: Vec<f64>,
    applied_changes: Vec<FaultAction>,
}

/// A period in which packets travel only between nodes of the same component.
struct Partition {
    period: Range<f64>,
    components: Components,
}

/// Each by node index.
struct Components {
    between_zones: Vec<usize>,
    within_zone: Vec<usize>,
}

/// Consecutive partitions, of which each replaces the previous one.
#[derive(Default)]
struct Partitions(Vec<Partition>);

impl Partitions {
    fn replace(&mut self, time_s: f64, components: Option<Components>) {
        if let Some(partition) = self.0.last_mut() {
            partition.period.end = partition.period.end.min(time_s);
        }
        let period = time_s..f64::INFINITY;
        (self.0).extend(components.map(|components| Partition { period, components }));
    }
}

pub(crate) struct Timeline {
    nodes: Vec<NodeTimeline>,
    zone_size: usize,
    injected_partitions: Partitions,
    /// Caused by relays that were powered off or unusable.
    routing_partitions: Partitions,
    /// When all nodes were powered off.
    power_cuts: Intervals,
}

impl Timeline {
    pub fn new(scenario: &Scenario, evidence: &Evidence) -> Self {
        let mut nodes = vec![NodeTimeline::default(); scenario.node_count];
        let mut injected_partitions = Partitions::default();
        let mut routing_partitions = Partitions::default();
        let mut failed_relays = Vec::new();
        let mut power_cuts = Intervals::default();
        let link_model = LazyCell::new(|| LinkModel::new(&create_link_config(scenario)));
        for Timed { time_s, value } in &evidence.faults {
            match value.action {
                FaultAction::Link(LinkFault::Partition) => {
                    let mut components = vec![0; nodes.len()];
                    value.nodes.iter().for_each(|&node| components[node] = 1);
                    let components = Components {
                        between_zones: components.clone(),
                        within_zone: components,
                    };
                    injected_partitions.replace(*time_s, Some(components));
                }
                FaultAction::Link(LinkFault::Heal) => injected_partitions.replace(*time_s, None),
                _ => {}
            }
            for &node in &value.nodes {
                nodes[node].apply_fault(*time_s, value.action);
            }
            power_cuts.set_active(*time_s, nodes.iter().all(|node| node.is_powered_off));
            let is_failed = |node: &usize| !nodes[*node].is_forwarding();
            let new_failed_relays: Vec<_> = (0..nodes.len()).filter(is_failed).collect();
            if new_failed_relays != failed_relays {
                failed_relays = new_failed_relays;
                let is_routed = !failed_relays.is_empty() && scenario.topology != Topology::Flat;
                let components = is_routed.then(|| Components {
                    between_zones: link_model.label_components(&failed_relays),
                    within_zone: link_model.label_radio_components(&failed_relays),
                });
                routing_partitions.replace(*time_s, components);
            }
        }
        for revocation in &evidence.revocations {
            nodes[revocation.value]
                .revoked
                .set_active(revocation.time_s, true);
        }
        Self {
            nodes,
            zone_size: create_link_config(scenario).get_zone_size(),
            injected_partitions,
            routing_partitions,
            power_cuts,
        }
    }

    /// The periods in which all nodes were powered off.
    pub fn get_power_cuts(&self) -> &[Range<f64>] {
        &self.power_cuts
    }

    /// Whether `node` was stopped or paused at any time in `period`.
    pub fn was_down(&self, node: usize, period: &Range<f64>) -> bool {
        self.nodes[node].stopped.overlaps(period) || self.was_paused(node, period)
    }

    pub fn was_paused(&self, node: usize, period: &Range<f64>) -> bool {
        self.nodes[node].paused.overlaps(period)
    }

    /// Whether a link fault kept `node` from another node that was running, at any time in `period`.
    pub fn was_separated(&self, node: usize, period: &Range<f64>) -> bool {
        let mut partitions = self
            .injected_partitions
            .0
            .iter()
            .chain(&self.routing_partitions.0);
        self.nodes[node].disconnected.overlaps(period)
            || partitions.any(|partition| {
                let is_separated = |other: usize| {
                    self.separates_nodes(partition, node, other)
                        && !self.nodes[other].stopped.overlaps(&partition.period)
                };
                overlaps(&partition.period, period) && (0..self.nodes.len()).any(is_separated)
            })
    }

    pub fn was_revoked(&self, node: usize, period: &Range<f64>) -> bool {
        self.nodes[node].revoked.overlaps(period)
    }

    /// The periods from a kill or power-off of `node` to its next start.
    pub fn get_stops(&self, node: usize) -> &[Range<f64>] {
        &self.nodes[node].stopped
    }

    /// The periods from a pause of `node` to its resumption or stop.
    pub fn get_pauses(&self, node: usize) -> &[Range<f64>] {
        &self.nodes[node].paused
    }

    /// When a wipe or another model invalidated the blocks of `node`.
    pub fn get_reset_times_s(&self, node: usize) -> &[f64] {
        &self.nodes[node].reset_times_s
    }

    /// Returns the parts of `periods` in which both nodes were up and could reach each other.
    pub fn subtract_outages(
        &self,
        [first, second]: [usize; 2],
        periods: Vec<Range<f64>>,
    ) -> Vec<Range<f64>> {
        subtract_periods(periods, self.list_outages(first, second))
    }

    fn separates_nodes(&self, partition: &Partition, first: usize, second: usize) -> bool {
        let labels = match first / self.zone_size == second / self.zone_size {
            true => &partition.components.within_zone,
            false => &partition.components.between_zones,
        };
        labels[first] != labels[second]
    }

    fn list_outages(&self, first: usize, second: usize) -> Vec<Range<f64>> {
        let node_outages = [first, second].into_iter().flat_map(|node| {
            let node = &self.nodes[node];
            [
                &node.stopped,
                &node.paused,
                &node.disconnected,
                &node.revoked,
            ]
        });
        let partitions = (self
            .injected_partitions
            .0
            .iter()
            .chain(&self.routing_partitions.0))
        .filter(|partition| self.separates_nodes(partition, first, second))
        .map(|partition| &partition.period);
        node_outages
            .flat_map(|intervals| intervals.iter())
            .chain(partitions)
            .cloned()
            .collect()
    }
}

impl NodeTimeline {
    fn is_forwarding(&self) -> bool {
        !self.is_powered_off && !self.disconnected.is_active()
    }

    fn apply_fault(&mut self, time_s: f64, action: FaultAction) {
        match action {
            FaultAction::Kill | FaultAction::PowerOff => {
                self.stopped.set_active(time_s, true);
                self.paused.set_active(time_s, false);
                self.is_powered_off |= action == FaultAction::PowerOff;
            }
            FaultAction::Start => {
                self.stopped.set_active(time_s, false);
                self.is_powered_off = false;
            }
            // The replay ignores a pause of a stopped node, which then starts unpaused.
            FaultAction::Pause => self.paused.set_active(time_s, !self.stopped.is_active()),
            FaultAction::Resume => self.paused.set_active(time_s, false),
            FaultAction::Wipe => self.reset_times_s.push(time_s),
            FaultAction::ChangeModel | FaultAction::ChangeTokenizer => {
                // A repeated change gives the same version, so the blocks stay valid.
                if !self.applied_changes.contains(&action) {
                    self.applied_changes.push(action);
                    self.reset_times_s.push(time_s);
                }
            }
            FaultAction::Link(LinkFault::Degrade {
                mbps,
                loss,
                corruption,
            }) => {
                let total_loss = loss + (1.0 - loss) * corruption;
                let is_usable = mbps >= MIN_CONNECTED_MBPS && total_loss < MAX_CONNECTED_LOSS;
                self.disconnected.set_active(time_s, !is_usable);
            }
            FaultAction::Corrupt | FaultAction::Link(_) => {}
        }
    }
}
