//! Expands unions and intersections for one value at a time, so that no expansion multiplies
//! with those of other values.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::scalars::Constants;
use super::schemas::{Node, NodeId, Schemas, Types};
use super::units::Units;

/// Bounds the steps of one expansion, and the constraints of a value and its containers together.
/// A value past either limit is only validated. A request's schemas have at most 4,096 values.
pub const MAX_EXPANDED_SIZE: usize = 32_768;

/// Subschemas that all describe one value.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Intersection {
    nodes: Vec<NodeId>,
    /// See [`Node::conditional_nodes`].
    conditional_nodes: Vec<NodeId>,
}

impl Intersection {
    pub fn from_node(id: NodeId) -> Self {
        Self {
            nodes: vec![id],
            conditional_nodes: Vec::new(),
        }
    }

    /// Returns the subschemas of a property or an item.
    pub fn select_child(
        &self,
        schemas: &Schemas,
        get_child: impl Fn(&Node) -> Option<NodeId>,
    ) -> Self {
        let list_children = |ids: &[NodeId]| {
            let children = ids.iter().filter_map(|&id| get_child(&schemas[id]));
            children.collect()
        };
        Self {
            nodes: list_children(&self.nodes),
            conditional_nodes: list_children(&self.conditional_nodes),
        }
    }

    /// Returns the intersections without unions that together equal this one, or `None` once
    /// `remaining_steps` is exhausted.
    fn expand(&self, schemas: &Schemas, remaining_steps: &mut usize) -> Option<Vec<Self>> {
        let mut results = Vec::new();
        let mut branches = vec![(self.nodes.clone(), BTreeSet::new())];
        'branches: while let Some((mut pending_ids, mut visited_ids)) = branches.pop() {
            while let Some(id) = pending_ids.pop() {
                if !visited_ids.insert(id) {
                    continue;
                }
                let node = &schemas[id];
                pending_ids.extend(&node.all_of);
                let copied_count = node.any_of.len() * (pending_ids.len() + visited_ids.len());
                *remaining_steps =
                    remaining_steps.checked_sub(1 + node.all_of.len() + copied_count)?;
                for &branch in &node.any_of {
                    branches.push(([&pending_ids[..], &[branch]].concat(), visited_ids.clone()));
                }
                if !node.any_of.is_empty() {
                    continue 'branches;
                }
            }
            results.push(self.add_conditions(schemas, visited_ids, remaining_steps)?);
        }
        Some(results)
    }

    fn add_conditions(
        &self,
        schemas: &Schemas,
        ids: BTreeSet<NodeId>,
        remaining_steps: &mut usize,
    ) -> Option<Self> {
        let mut pending_ids = self.conditional_nodes.clone();
        pending_ids.extend(ids.iter().flat_map(|&id| &schemas[id].conditional_nodes));
        let mut conditional_ids = BTreeSet::new();
        while let Some(id) = pending_ids.pop() {
            *remaining_steps = remaining_steps.checked_sub(1)?;
            if conditional_ids.insert(id) {
                let node = &schemas[id];
                pending_ids.extend(&node.all_of);
                pending_ids.extend(&node.any_of);
                pending_ids.extend(&node.conditional_nodes);
            }
        }
        // Without the other nodes, the references of a recursive union give equal results.
        let select_constraints = |ids: BTreeSet<NodeId>| {
            let has_constraint = |id: &NodeId| schemas[*id].count_constraints() > 0;
            ids.into_iter().filter(has_constraint).collect()
        };
        Some(Self {
            nodes: select_constraints(ids),
            conditional_nodes: select_constraints(conditional_ids),
        })
    }

    pub fn list_all_nodes<'a>(&self, schemas: &'a Schemas) -> impl Iterator<Item = &'a Node> {
        let ids = self.nodes.iter().chain(&self.conditional_nodes);
        ids.map(|&id| &schemas[id])
    }
}

/// One of the forms that a value may have.
pub struct Alternative {
    pub intersection: Intersection,
    /// The indices of the container's alternatives that allow it.
    pub parent_indices: BTreeSet<usize>,
    pub types: Types,
    /// `None` allows any string.
    pub strings: Option<BTreeSet<Arc<str>>>,
    /// `None` allows any key.
    pub keys: Option<BTreeSet<Arc<str>>>,
    pub required_keys: BTreeSet<Arc<str>>,
    pub units: Units,
}

impl Alternative {
    fn new(schemas: &Schemas, intersection: Intersection, parent_indices: BTreeSet<usize>) -> Self {
        let nodes = Vec::from_iter(intersection.nodes.iter().map(|&id| &schemas[id]));
        let mut types = !Types::from_iter(nodes.iter().map(|node| node.excluded_types));
        let implied_types = Types::from_iter(nodes.iter().map(|node| node.implied_types));
        if types.is_all() && !implied_types.is_empty() {
            types = implied_types;
        }
        let string_sets = nodes.iter().filter_map(|node| node.strings.clone());
        let strings = string_sets.reduce(|left, right| &left & &right);
        if strings.as_ref().is_some_and(BTreeSet::is_empty) {
            types -= Types::STRING;
        }
        Self {
            keys: list_allowed_keys(schemas, &intersection, &nodes),
            required_keys: nodes
                .iter()
                .flat_map(|node| node.required_keys.clone())
                .collect(),
            units: nodes.iter().map(|node| node.units).collect(),
            intersection,
            parent_indices,
            types,
            strings,
        }
    }
}

/// An object with properties gets only the keys that its subschemas name, unless one has a rule
/// for others. The schema of a format is not in the prompt, so the model could not know them.
fn list_allowed_keys(
    schemas: &Schemas,
    intersection: &Intersection,
    nodes: &[&Node],
) -> Option<BTreeSet<Arc<str>>> {
    let is_unsatisfiable = |id: NodeId| schemas[id].excluded_types.is_all();
    let named_keys = intersection
        .list_all_nodes(schemas)
        .flat_map(Node::list_keys);
    let mut keys = BTreeSet::from_iter(named_keys.cloned());
    let mut is_closed = nodes.iter().any(|node| !node.properties.is_empty())
        && nodes
            .iter()
            .all(|node| node.other_property.is_none() && node.min_key_count <= keys.len());
    for node in nodes {
        if node.other_property.is_some_and(is_unsatisfiable) {
            is_closed = true;
            keys.retain(|key| node.properties.contains_key(key));
        }
        for (key, _) in node
            .properties
            .iter()
            .filter(|(_, id)| is_unsatisfiable(**id))
        {
            keys.remove(key);
        }
    }
    is_closed.then_some(keys)
}

/// All forms that a value may have. There is at least one.
pub struct Alternatives {
    pub items: Vec<Alternative>,
    /// The strings of all items. `None` allows any string.
    pub strings: Option<Constants>,
    /// The part of [`MAX_EXPANDED_SIZE`] that is left for nested values.
    pub remaining_size: usize,
}

impl Alternatives {
    /// `intersections` has the value's subschemas for each alternative of its container, by index.
    pub fn expand(
        schemas: &Schemas,
        intersections: &[(usize, Intersection)],
        max_size: usize,
    ) -> Self {
        let (items, remaining_size) = try_expand(schemas, intersections, max_size)
            .filter(|(items, _)| !items.is_empty())
            .unwrap_or_else(|| {
                let parent_indices = intersections.iter().map(|(index, _)| *index).collect();
                let any_value = Alternative::new(schemas, Intersection::default(), parent_indices);
                (vec![any_value], max_size)
            });
        let string_items = items
            .iter()
            .filter(|item| item.types.contains(Types::STRING));
        Self {
            strings: merge_sets(string_items.map(|item| item.strings.as_ref()))
                .map(|strings| strings.into_iter().collect()),
            items,
            remaining_size,
        }
    }
}

/// Returns the satisfiable alternatives and the rest of `remaining_size`, or `None` past a limit.
fn try_expand(
    schemas: &Schemas,
    intersections: &[(usize, Intersection)],
    mut remaining_size: usize,
) -> Option<(Vec<Alternative>, usize)> {
    let mut remaining_steps = MAX_EXPANDED_SIZE;
    let mut parents = BTreeMap::<Intersection, BTreeSet<usize>>::new();
    for (parent_index, intersection) in intersections {
        for result in intersection.expand(schemas, &mut remaining_steps)? {
            parents.entry(result).or_default().insert(*parent_index);
        }
    }
    let mut items = Vec::new();
    for (intersection, parent_indices) in parents {
        let nodes = intersection.list_all_nodes(schemas);
        let constraint_count: usize = nodes.map(Node::count_constraints).sum();
        remaining_size = remaining_size.checked_sub(constraint_count + parent_indices.len())?;
        items.push(Alternative::new(schemas, intersection, parent_indices));
    }
    items.retain(|item| !item.types.is_empty());
    Some((items, remaining_size))
}

/// Returns the union of `sets`, in which `None` stands for all strings.
pub fn merge_sets<'a>(
    sets: impl Iterator<Item = Option<&'a BTreeSet<Arc<str>>>>,
) -> Option<BTreeSet<Arc<str>>> {
    let sets: Vec<_> = sets.collect::<Option<_>>()?;
    Some(sets.into_iter().flatten().cloned().collect())
}
