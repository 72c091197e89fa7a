//! Decides which records of one member topic are kept when they do not all fit.
//!
//! Records rank by how much their signer stores in lower slots, and the last in rank goes first. So
//! the members that use the most lose records, and each keeps at least an equal share. The rank does
//! not depend on the order of arrival, so boxes that exchange their records converge on one set.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::identity::NodeId;

use crate::topic::TopicLimits;

/// The memory of a record besides its body: header, signature and index entries.
const RECORD_OVERHEAD_BYTES: usize = 768;

pub struct Quota {
    limits: TopicLimits,
    /// Each signer's slots and their sizes, in slot order. Most have one or two, for which a tree
    /// would take ten times the memory.
    body_sizes: BTreeMap<NodeId, Vec<(u128, usize)>>,
    /// The rank of each signer's highest slot.
    last_ranks: BTreeSet<(usize, NodeId)>,
    total_bytes: usize,
}

impl Quota {
    pub fn new(limits: TopicLimits) -> Self {
        Self {
            limits,
            body_sizes: BTreeMap::new(),
            last_ranks: BTreeSet::new(),
            total_bytes: 0,
        }
    }

    /// Returns the slots that the record displaces, or `None`, with no change, if it does not fit.
    pub fn allocate_slot(
        &mut self,
        signer: NodeId,
        slot: u128,
        body_bytes: usize,
    ) -> Option<Vec<(NodeId, u128)>> {
        let previous_size = self.set_size(signer, slot, Some(body_bytes));
        let mut evicted = Vec::new();
        while let Some((last_signer, last_slot)) = self.find_excess_slot(&signer) {
            if (last_signer, last_slot) == (signer, slot) {
                self.set_size(signer, slot, previous_size);
                for ((signer, slot), size) in evicted {
                    self.set_size(signer, slot, size);
                }
                return None;
            }
            let size = self.set_size(last_signer, last_slot, None);
            evicted.push(((last_signer, last_slot), size));
        }
        Some(evicted.into_iter().map(|(slot, _)| slot).collect())
    }

    pub fn free_slot(&mut self, signer: NodeId, slot: u128) {
        self.set_size(signer, slot, None);
    }

    /// Returns the next slot to evict, if `signer` or the whole topic is above its limit.
    fn find_excess_slot(&self, signer: &NodeId) -> Option<(NodeId, u128)> {
        let signer_bytes: usize = self
            .body_sizes
            .get(signer)?
            .iter()
            .map(|(_, size)| size)
            .sum();
        let last_signer = if signer_bytes > self.limits.member_bytes {
            *signer
        } else if self.total_bytes > self.limits.total_bytes {
            self.last_ranks.last()?.1
        } else {
            return None;
        };
        Some((last_signer, self.body_sizes[&last_signer].last()?.0))
    }

    /// Returns the previous size. `None` is an empty slot.
    fn set_size(&mut self, signer: NodeId, slot: u128, body_bytes: Option<usize>) -> Option<usize> {
        let compute_cost = |body_bytes: &usize| body_bytes + RECORD_OVERHEAD_BYTES;
        let compute_last_rank = |sizes: &[(u128, usize)]| {
            let lower_sizes = sizes.iter().rev().skip(1);
            (
                lower_sizes.map(|(_, size)| compute_cost(size)).sum(),
                signer,
            )
        };
        let sizes = self.body_sizes.entry(signer).or_default();
        self.last_ranks.remove(&compute_last_rank(sizes));
        let location = sizes.binary_search_by_key(&slot, |(slot, _)| *slot);
        let previous_size = location.ok().map(|index| sizes.remove(index).1);
        if let Some(body_bytes) = body_bytes {
            sizes.reserve_exact(1);
            sizes.insert(location.unwrap_or_else(|index| index), (slot, body_bytes));
        }
        self.total_bytes += body_bytes.as_ref().map_or(0, compute_cost);
        self.total_bytes -= previous_size.as_ref().map_or(0, compute_cost);
        if sizes.is_empty() {
            self.body_sizes.remove(&signer);
        } else {
            self.last_ranks.insert(compute_last_rank(sizes));
        }
        previous_size
    }
}

#[cfg(test)]
mod tests;
