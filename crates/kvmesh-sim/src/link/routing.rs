//! Paths of least airtime within a zone, computed on demand for each destination.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::MTU_BYTES;
use super::topology::Graph;

#[derive(Clone, Copy)]
pub(super) struct Route {
    pub next_hop: u32,
    /// The index of the link to `next_hop`.
    pub link: u32,
    /// Of one full-size frame over the whole path.
    pub airtime_ns: u64,
}

pub(super) struct Router {
    /// The radios that routing believes to be on. This lags behind the truth.
    is_forwarding: Vec<bool>,
    /// Indexed by destination, then by the source's offset in the zone. Empty until needed.
    trees: Vec<Vec<Option<Route>>>,
}

impl Router {
    pub fn new(node_count: usize) -> Self {
        Self {
            is_forwarding: vec![true; node_count],
            trees: vec![Vec::new(); node_count],
        }
    }

    pub fn set_forwarding(&mut self, graph: &Graph, node: usize, is_forwarding: bool) {
        self.is_forwarding[node] = is_forwarding;
        self.trees[graph.get_zone(node)]
            .iter_mut()
            .for_each(Vec::clear);
    }

    pub fn invalidate_routes(&mut self) {
        self.trees.iter_mut().for_each(Vec::clear);
    }

    /// The gateway that `node` reaches with the least airtime, and that airtime.
    pub fn find_gateway(&mut self, graph: &Graph, node: usize) -> Option<(usize, u64)> {
        let gateways = graph.list_gateways(node).filter_map(|gateway| {
            let airtime_ns = if gateway == node {
                0
            } else {
                self.find_route(graph, node, gateway)?.airtime_ns
            };
            self.is_forwarding[gateway].then_some((gateway, airtime_ns))
        });
        gateways.min_by_key(|&(_, airtime_ns)| airtime_ns)
    }

    /// `source` and `destination` must be in the same zone.
    pub fn find_route(
        &mut self,
        graph: &Graph,
        source: usize,
        destination: usize,
    ) -> Option<Route> {
        if self.trees[destination].is_empty() {
            self.trees[destination] = self.compute_tree(graph, destination);
        }
        self.trees[destination][source % graph.zone_size]
    }

    /// Dijkstra's algorithm from `destination`.
    fn compute_tree(&self, graph: &Graph, destination: usize) -> Vec<Option<Route>> {
        let zone = graph.get_zone(destination);
        let mut tree: Vec<Option<Route>> = vec![None; zone.len()];
        let mut costs_ns = vec![u64::MAX; zone.len()];
        costs_ns[destination - zone.start] = 0;
        let mut frontier = BinaryHeap::from([Reverse((0, destination))]);
        while let Some(Reverse((cost_ns, node))) = frontier.pop() {
            if cost_ns > costs_ns[node - zone.start]
                || (node != destination && !self.is_forwarding[node])
            {
                continue;
            }
            for &(adjacent, link) in &graph.adjacency[node] {
                let adjacent = adjacent as usize;
                if costs_ns[adjacent - zone.start] <= cost_ns {
                    continue;
                }
                let hop_ns = graph.links[link as usize].compute_airtime_ns(MTU_BYTES);
                let airtime_ns = cost_ns.saturating_add(hop_ns);
                if airtime_ns < costs_ns[adjacent - zone.start] {
                    costs_ns[adjacent - zone.start] = airtime_ns;
                    let next_hop = node as u32;
                    tree[adjacent - zone.start] = Some(Route {
                        next_hop,
                        link,
                        airtime_ns,
                    });
                    frontier.push(Reverse((airtime_ns, adjacent)));
                }
            }
        }
        tree
    }
}
