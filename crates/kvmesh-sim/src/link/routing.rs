//! Paths of least airtime, computed on demand for each destination.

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
    /// Indexed by destination, then by source. Empty until needed.
    trees: Vec<Vec<Option<Route>>>,
}

impl Router {
    pub fn new(node_count: usize) -> Self {
        Self {
            is_forwarding: vec![true; node_count],
            trees: vec![Vec::new(); node_count],
        }
    }

    pub fn set_forwarding(&mut self, node: usize, is_forwarding: bool) {
        self.is_forwarding[node] = is_forwarding;
        self.invalidate_routes();
    }

    pub fn invalidate_routes(&mut self) {
        self.trees.iter_mut().for_each(Vec::clear);
    }

    pub fn find_route(
        &mut self,
        graph: &Graph,
        source: usize,
        destination: usize,
    ) -> Option<Route> {
        if self.trees[destination].is_empty() {
            self.trees[destination] = self.compute_tree(graph, destination);
        }
        self.trees[destination][source]
    }

    /// Dijkstra's algorithm from `destination`.
    fn compute_tree(&self, graph: &Graph, destination: usize) -> Vec<Option<Route>> {
        let mut tree: Vec<Option<Route>> = vec![None; graph.node_count];
        let mut costs_ns = vec![u64::MAX; graph.node_count];
        costs_ns[destination] = 0;
        let mut frontier = BinaryHeap::from([Reverse((0, destination))]);
        while let Some(Reverse((cost_ns, node))) = frontier.pop() {
            if cost_ns > costs_ns[node] || (node != destination && !self.is_forwarding[node]) {
                continue;
            }
            for &(adjacent, link) in &graph.adjacency[node] {
                let adjacent = adjacent as usize;
                if costs_ns[adjacent] <= cost_ns {
                    continue;
                }
                let hop_ns = graph.links[link as usize].compute_airtime_ns(MTU_BYTES);
                let airtime_ns = cost_ns.saturating_add(hop_ns);
                if airtime_ns < costs_ns[adjacent] {
                    costs_ns[adjacent] = airtime_ns;
                    let next_hop = node as u32;
                    tree[adjacent] = Some(Route {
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
