//! Chooses the prefixes that every box prepares.
//!
//! The prefixes form a trie of tools. A node costs its own size, and saves that size for each
//! household that reaches it, so the most probable nodes are the best.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;

use crate::profile::{ClientProfile, MAX_PREFIX_COUNT, PreparedPrefix};

/// Of the trie, as compact JSON. That is about 16,000 tokens.
const MAX_PREPARED_BYTES: usize = 54_000;
/// The assumed share of households that edit the client's first paragraph.
const EDIT_PROBABILITY: f64 = 0.15;
/// Demonstration homes do not show how common a group is.
const OPTIONAL_GROUP_PROBABILITY: f64 = 0.5;
/// Bounds the search, which also visits nodes that cost nothing.
const MAX_VISITED_NODE_COUNT: usize = 1024;

/// Tools that a household is expected to have all or none of.
pub(crate) struct ToolGroup {
    pub tool_indexes: Range<usize>,
    pub size_bytes: usize,
    /// Every recording has it.
    pub is_universal: bool,
    /// It has a household's own names, so no later group can be prepared.
    pub has_open_enum: bool,
}

#[derive(Default)]
struct Plan {
    /// With each prefix, whether it must stay a whole request, which includes the text after the last tool.
    prefixes: Vec<(PreparedPrefix, bool)>,
    nodes: BTreeSet<PreparedPrefix>,
    size_bytes: usize,
}

/// `recorded_prefixes` are those of the recordings, largest first.
pub(crate) fn plan_prefixes(
    profile: &ClientProfile,
    groups: &[ToolGroup],
    mut recorded_prefixes: Vec<PreparedPrefix>,
) -> Vec<PreparedPrefix> {
    let mut roots = vec![(1.0 - EDIT_PROBABILITY, true)];
    if !profile.paragraphs.is_empty() {
        roots.push((EDIT_PROBABILITY, false));
        recorded_prefixes.push(PreparedPrefix {
            has_paragraphs: false,
            ..recorded_prefixes[0].clone()
        });
    }
    let tool_sizes = profile.list_tool_sizes();
    let mut plan = Plan::default();
    for prefix in recorded_prefixes.into_iter().unique() {
        if !prefix.tool_indexes.is_empty() || plan.prefixes.is_empty() {
            plan.insert_prefix(prefix, true, &tool_sizes);
        }
    }

    let universal_probability = estimate_universal_probability(groups);
    // The probability that a household's tools start with the prefix and lack the groups up to the index.
    let mut frontier = Vec::from_iter(roots.into_iter().map(|(probability, has_paragraphs)| {
        let prefix = PreparedPrefix {
            has_paragraphs,
            tool_indexes: Vec::new(),
        };
        (probability, prefix, 0)
    }));
    let get_probability = |index: usize| match groups.get(index) {
        Some(group) if group.is_universal => universal_probability,
        Some(_) => OPTIONAL_GROUP_PROBABILITY,
        None => 0.0,
    };
    for _ in 0..MAX_VISITED_NODE_COUNT {
        frontier.retain(|(.., index)| *index < groups.len());
        let values =
            (frontier.iter()).map(|(probability, _, index)| probability * get_probability(*index));
        let Some(best_index) = values.position_max_by(f64::total_cmp) else {
            break;
        };
        let (probability, prefix, index) = frontier.swap_remove(best_index);
        let mut child = prefix.clone();
        child
            .tool_indexes
            .extend(groups[index].tool_indexes.clone());
        frontier.push((
            probability * (1.0 - get_probability(index)),
            prefix,
            index + 1,
        ));
        if plan.insert_prefix(child.clone(), false, &tool_sizes) && !groups[index].has_open_enum {
            frontier.push((probability * get_probability(index), child, index + 1));
        }
    }
    plan.prefixes
        .into_iter()
        .map(|(prefix, _)| prefix)
        .collect()
}

/// If the recordings differ in few tools, as those of two fully equipped homes do, the others may be
/// optional too. If they differ in most, the rest is what every home has.
fn estimate_universal_probability(groups: &[ToolGroup]) -> f64 {
    1.0 - (1.0 - OPTIONAL_GROUP_PROBABILITY) * compute_universal_share(groups).powi(3)
}

/// The share of the tools' bytes that every recording has.
pub(crate) fn compute_universal_share(groups: &[ToolGroup]) -> f64 {
    let sum_bytes = |is_universal| -> f64 {
        let groups = groups
            .iter()
            .filter(|group| group.is_universal == is_universal);
        groups.map(|group| group.size_bytes as f64).sum()
    };
    sum_bytes(true) / (sum_bytes(true) + sum_bytes(false)).max(1.0)
}

impl Plan {
    /// Returns whether the plan then covers `prefix`. The first prefix may exceed the size limit.
    fn insert_prefix(
        &mut self,
        prefix: PreparedPrefix,
        is_whole: bool,
        tool_sizes: &[usize],
    ) -> bool {
        let create_node = |tool_count| PreparedPrefix {
            has_paragraphs: prefix.has_paragraphs,
            tool_indexes: prefix.tool_indexes[..tool_count].to_vec(),
        };
        let new_nodes: Vec<_> = ((1..=prefix.tool_indexes.len()).rev().map(create_node))
            .take_while(|node| !self.nodes.contains(node))
            .collect();
        if new_nodes.is_empty() && !is_whole {
            return true;
        }
        let new_tools = prefix.tool_indexes.iter().rev().take(new_nodes.len());
        let size_bytes = self.size_bytes + new_tools.map(|index| tool_sizes[*index]).sum::<usize>();
        let extended_index = self.prefixes.iter().position(|(other, is_whole)| {
            !is_whole
                && other.has_paragraphs == prefix.has_paragraphs
                && prefix.tool_indexes.starts_with(&other.tool_indexes)
        });
        match extended_index {
            _ if size_bytes > MAX_PREPARED_BYTES && !self.prefixes.is_empty() => return false,
            Some(index) => self.prefixes[index] = (prefix, is_whole),
            None if self.prefixes.len() < MAX_PREFIX_COUNT => {
                self.prefixes.push((prefix, is_whole))
            }
            None => return false,
        }
        self.size_bytes = size_bytes;
        self.nodes.extend(new_nodes);
        true
    }
}
