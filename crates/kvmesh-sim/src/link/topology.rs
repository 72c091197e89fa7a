//! Which links exist, their rates and loss, and which radios interfere.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::counters::CLASS_COUNT;

pub const ESTATE_ZONE_SIZE: usize = 500;
const RADIO_RANGE: f64 = 2.3;
const FRAME_OVERHEAD_NS: u64 = 200_000;
const MEAN_BURST_NS: f64 = 10e6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Topology {
    Flat,
    Building,
    /// Zones that are each a `Building`, and that a router joins by cable.
    Estate,
}

/// Returns the nodes of `zone` that have a cable: the first, and the middle one of a full zone.
pub fn list_gateway_nodes(zone: Range<usize>, zone_size: usize) -> impl Iterator<Item = usize> {
    let gateways = (zone.start..zone.end).step_by(zone_size.div_ceil(2));
    gateways.take(2)
}

#[derive(Clone, Debug)]
pub struct LinkConfig {
    pub topology: Topology,
    pub node_count: usize,
    /// Only for [`Topology::Estate`].
    pub estate_zone_size: usize,
    /// The rates at quality 0 and 1.
    pub link_mbps: [f64; 2],
    /// Each link's mean loss is uniform between 0 and twice this value.
    pub loss: f64,
    pub seed: u64,
}

impl LinkConfig {
    /// The size of a full zone. Radios of different zones neither reach nor disturb each other.
    pub fn get_zone_size(&self) -> usize {
        match self.topology {
            Topology::Flat | Topology::Building => self.node_count.max(1),
            Topology::Estate => self.estate_zone_size,
        }
    }

    /// Lossless links of 8 Mbps between all pairs.
    pub fn flat(node_count: usize) -> Self {
        Self {
            topology: Topology::Flat,
            estate_zone_size: ESTATE_ZONE_SIZE,
            node_count,
            link_mbps: [8.0, 8.0],
            loss: 0.0,
            seed: 1,
        }
    }

    /// The reference building: 2 to 8 Mbps, and 2 % loss.
    pub fn building(node_count: usize) -> Self {
        Self {
            topology: Topology::Building,
            link_mbps: [2.0, 8.0],
            loss: 0.02,
            ..Self::flat(node_count)
        }
    }
}

/// Both directions between two nodes.
#[derive(Clone, Debug)]
pub(super) struct Link {
    pub endpoints: [u32; 2],
    pub mbps: f64,
    pub loss: f64,
    pub corruption: f64,
    /// Not yet added to the counters of the nodes around the link.
    pub airtime_ns: [u64; CLASS_COUNT],
    /// When the loss state was last sampled, and whether it was in a burst.
    last_sample: Option<(u64, bool)>,
}

pub(super) fn compute_airtime_ns(size_bytes: usize, mbps: f64) -> u64 {
    FRAME_OVERHEAD_NS.saturating_add((size_bytes as f64 * 8e3 / mbps) as u64)
}

impl Link {
    pub fn compute_airtime_ns(&self, size_bytes: usize) -> u64 {
        compute_airtime_ns(size_bytes, self.mbps)
    }

    /// Samples a two-state Markov process in continuous time. Advancing it per frame instead
    /// would let one burst outlast any retransmission back-off.
    pub fn sample_loss(&mut self, now_ns: u64, rng: &mut Xoshiro256PlusPlus) -> bool {
        if self.loss <= 0.0 || self.loss >= 1.0 {
            return self.loss >= 1.0;
        }
        let probability = self.last_sample.map_or(self.loss, |(then_ns, was_lost)| {
            let correlation_ns = MEAN_BURST_NS * (1.0 - self.loss);
            let correlation = (-(now_ns.saturating_sub(then_ns) as f64) / correlation_ns).exp();
            self.loss + (f64::from(was_lost) - self.loss) * correlation
        });
        let is_lost = rng.random::<f64>() < probability;
        self.last_sample = Some((now_ns, is_lost));
        is_lost
    }
}

pub(super) struct Graph {
    pub topology: Topology,
    pub node_count: usize,
    pub zone_size: usize,
    pub links: Vec<Link>,
    /// Per node, its adjacent nodes in ascending order, each with an index into `links`.
    pub adjacency: Vec<Vec<(u32, u32)>>,
    /// By node, then by offset in its zone: whether a frame with an endpoint at one node excludes
    /// one at the other.
    interference: Vec<bool>,
}

impl Graph {
    pub fn new(config: &LinkConfig) -> Self {
        let node_count = config.node_count;
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(config.seed);
        let mut links = Vec::new();
        let mut adjacency = vec![Vec::new(); node_count];
        let zone_size = config.get_zone_size();
        let mut interference = vec![false; node_count * zone_size];
        let [low_mbps, high_mbps] = config.link_mbps;
        for first in 0..node_count {
            let zone_start = first - first % zone_size;
            interference[first * zone_size + first - zone_start] = true;
            for second in first + 1..node_count.min(zone_start + zone_size) {
                let quality = match config.topology {
                    Topology::Flat => rng.random::<f64>(),
                    Topology::Building | Topology::Estate => {
                        let distance = compute_distance(first - zone_start, second - zone_start);
                        if distance > RADIO_RANGE {
                            continue;
                        }
                        interference[first * zone_size + second - zone_start] = true;
                        interference[second * zone_size + first - zone_start] = true;
                        0.7 * (RADIO_RANGE - distance) / 1.3 + 0.3 * rng.random::<f64>()
                    }
                };
                adjacency[first].push((second as u32, links.len() as u32));
                adjacency[second].push((first as u32, links.len() as u32));
                links.push(Link {
                    endpoints: [first as u32, second as u32],
                    mbps: low_mbps + (high_mbps - low_mbps) * quality,
                    loss: 2.0 * config.loss * rng.random::<f64>(),
                    corruption: 0.0,
                    airtime_ns: [0; CLASS_COUNT],
                    last_sample: None,
                });
            }
        }
        Self {
            topology: config.topology,
            node_count,
            zone_size,
            links,
            adjacency,
            interference,
        }
    }

    pub fn find_link(&self, source: usize, destination: usize) -> Option<usize> {
        let adjacent = &self.adjacency[source];
        if self.topology == Topology::Flat && source != destination {
            return Some(adjacent[destination - usize::from(destination > source)].1 as usize);
        }
        let position = adjacent.binary_search_by_key(&(destination as u32), |entry| entry.0);
        position.ok().map(|position| adjacent[position].1 as usize)
    }

    /// The nodes of the zone of `node`.
    pub fn get_zone(&self, node: usize) -> Range<usize> {
        let start = node - node % self.zone_size;
        start..self.node_count.min(start + self.zone_size)
    }

    /// The nodes with a cable in the zone of `node`.
    pub fn list_gateways(&self, node: usize) -> impl Iterator<Item = usize> + use<> {
        list_gateway_nodes(self.get_zone(node), self.zone_size)
    }

    /// Gives two nodes the same label if they reach each other while `failed_nodes` do not forward.
    pub fn label_components(&self, failed_nodes: &[usize], uses_cables: bool) -> Vec<usize> {
        let mut labels = vec![None; self.node_count];
        failed_nodes
            .iter()
            .for_each(|&node| labels[node] = Some(node));
        let zone_starts = (0..self.node_count).step_by(self.zone_size);
        let gateways: Vec<_> = zone_starts
            .flat_map(|start| self.list_gateways(start))
            .collect();
        for first in 0..self.node_count {
            let mut pending_nodes = vec![first];
            while let Some(node) = pending_nodes.pop() {
                if labels[node].is_some() {
                    continue;
                }
                labels[node] = Some(first);
                pending_nodes.extend(self.adjacency[node].iter().map(|entry| entry.0 as usize));
                if uses_cables && gateways.contains(&node) {
                    let zone = self.get_zone(node);
                    pending_nodes.extend(gateways.iter().filter(|other| !zone.contains(other)));
                }
            }
        }
        labels.into_iter().flatten().collect()
    }

    /// Indexed by the offset in the zone of `node`.
    pub fn get_interference(&self, node: usize) -> &[bool] {
        &self.interference[node * self.zone_size..][..self.zone_size]
    }

    /// The nodes that cannot use their radio while `link` carries a frame.
    pub fn list_blocked_nodes(&self, link: &Link) -> impl Iterator<Item = usize> {
        let [first, second] = link.endpoints.map(|node| node as usize);
        let list_interfering = |node: usize| {
            let adjacent = match self.topology {
                Topology::Flat => &[][..],
                Topology::Building | Topology::Estate => &self.adjacency[node],
            };
            adjacent.iter().map(|entry| entry.0 as usize).chain([node])
        };
        let near_first = self.get_interference(first);
        let zone_start = self.get_zone(first).start;
        let is_new = move |node: &usize| !near_first[node - zone_start];
        list_interfering(first).chain(list_interfering(second).filter(is_new))
    }
}

fn compute_distance(first: usize, second: usize) -> f64 {
    let compute_coordinates = |node: usize| {
        let building = node / 100;
        [
            node % 10 + 10 * (building % 3),
            2 * (building / 3),
            node / 10 % 10,
        ]
    };
    let squares = std::iter::zip(compute_coordinates(first), compute_coordinates(second))
        .map(|(left, right)| left.abs_diff(right).pow(2));
    (squares.sum::<usize>() as f64).sqrt()
}
