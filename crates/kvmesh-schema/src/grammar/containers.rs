//! Tracks which branches of its schema an open value fits.
//!
//! The fitting branches select required keys and conversions. What the model may write is
//! determined by all branches, so that an earlier member never decides a later one.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::alternatives::{Alternative, Alternatives, Intersection, MAX_EXPANDED_SIZE, merge_sets};
use super::conversions::Target;
use super::scalars::Constants;
use super::schemas::{Node, NodeId, Schemas, Types};
use super::units::{Units, is_unit_key};

/// A value's alternatives, and the indices of those that fit its text so far.
#[derive(Clone)]
pub struct Matches {
    alternatives: Arc<Alternatives>,
    indices: Arc<[usize]>,
}

impl Matches {
    pub fn from_node(schemas: &Schemas, id: NodeId) -> Self {
        let intersections = [(0, Intersection::from_node(id))];
        Self::new(Alternatives::expand(
            schemas,
            &intersections,
            MAX_EXPANDED_SIZE,
        ))
    }

    /// Allows any value, and narrows no container.
    pub fn without_schema(schemas: &Schemas) -> Self {
        Self::new(Alternatives::expand(schemas, &[], 0))
    }

    fn new(alternatives: Alternatives) -> Self {
        Self {
            indices: (0..alternatives.items.len()).collect(),
            alternatives: Arc::new(alternatives),
        }
    }

    fn iter(&self) -> impl Iterator<Item = &Alternative> {
        let indices = self.indices.iter();
        indices.map(|&index| &self.alternatives.items[index])
    }

    /// Keeps all if none matches, because the validator decides on such a value.
    fn retain_indices(&mut self, is_match: impl Fn(usize, &Alternative) -> bool) {
        let indices = self.indices.iter().copied();
        let indices: Arc<[_]> = indices
            .filter(|&index| is_match(index, &self.alternatives.items[index]))
            .collect();
        if !indices.is_empty() {
            self.indices = indices;
        }
    }

    pub fn retain(&mut self, is_match: impl Fn(&Alternative) -> bool) {
        self.retain_indices(|_, item| is_match(item));
    }

    /// Of the fitting alternatives.
    pub fn get_types(&self) -> Types {
        self.iter().map(|item| item.types).collect()
    }

    pub fn get_all_types(&self) -> Types {
        let items = self.alternatives.items.iter();
        items.map(|item| item.types).collect()
    }

    /// Returns the strings of all alternatives, or `None` if one allows any string.
    pub fn get_constants(&self) -> Option<&Constants> {
        self.alternatives.strings.as_ref()
    }

    pub fn allows_any_string(&self) -> bool {
        self.iter()
            .any(|item| item.types.contains(Types::STRING) && item.strings.is_none())
    }

    pub fn create_target<'a>(&'a self, key: &'a str, allows_sentence: bool) -> Target<'a> {
        let units = self.iter().map(|item| item.units);
        Target {
            types: self.get_types(),
            allows_any_string: self.allows_any_string(),
            constants: self.get_constants(),
            units: units.chain([Units::from_text(key)]).collect(),
            key,
            allows_sentence,
        }
    }
}

/// An open object or array.
#[derive(Clone)]
pub struct Container {
    pub matches: Matches,
    pub is_object: bool,
    /// The keys of all branches. `None` allows any key.
    pub declared_keys: Option<Constants>,
    /// Those that the model has written, including omitted ones.
    pub keys: Vec<Arc<str>>,
    pub undeclared_key_count: usize,
    /// The finished members that the client gets.
    pub member_count: usize,
    /// The last value is a number or a free string, which the model may consider unfinished: the
    /// quote may be part of the text, and `1` may start `1,500`.
    pub may_continue_value: bool,
    /// The model has tried to close it, so only a required key may follow.
    pub is_closing: bool,
}

impl Container {
    pub fn new(matches: Matches, is_object: bool) -> Self {
        let items = matches.alternatives.items.iter();
        let objects = items.filter(|item| item.types.contains(Types::OBJECT));
        let keys = is_object.then(|| merge_sets(objects.map(|item| item.keys.as_ref())));
        Self {
            declared_keys: keys.flatten().map(Constants::from_iter),
            matches,
            is_object,
            keys: Vec::new(),
            undeclared_key_count: 0,
            member_count: 0,
            may_continue_value: false,
            is_closing: false,
        }
    }

    pub fn has_required_keys(&self, alternative: &Alternative) -> bool {
        let mut required_keys = alternative.required_keys.iter();
        !self.is_object || required_keys.all(|key| self.keys.contains(key))
    }

    pub fn can_close(&self) -> bool {
        self.matches.iter().any(|item| self.has_required_keys(item))
    }

    /// Returns the required keys without which it cannot close.
    pub fn list_missing_keys(&self) -> Constants {
        if self.can_close() {
            return Constants::default();
        }
        let keys = self.matches.iter().flat_map(|item| &item.required_keys);
        let missing_keys = keys.filter(|key| !self.keys.contains(key));
        BTreeSet::from_iter(missing_keys.cloned())
            .into_iter()
            .collect()
    }

    pub fn has_all_declared_keys(&self) -> bool {
        let declared_count = self.keys.len() - self.undeclared_key_count;
        (self.declared_keys.as_ref()).is_some_and(|keys| keys.as_slice().len() == declared_count)
    }

    pub fn is_last_key_optional(&self) -> bool {
        let is_optional = |key| !(self.matches.iter()).any(|item| item.required_keys.contains(key));
        self.keys.last().is_some_and(is_optional)
    }

    /// Expands the subschemas of the next value.
    pub fn expand_member(&self, schemas: &Schemas) -> Matches {
        let (parents, key) = (&self.matches.alternatives, self.keys.last());
        let get_child = |node: &Node| match key {
            Some(key) => node.get_property(key),
            None => node.get_item(self.member_count),
        };
        let allows_member = |item: &Alternative| match key {
            Some(key) => {
                item.types.contains(Types::OBJECT)
                    && item.keys.as_ref().is_none_or(|keys| keys.contains(key))
            }
            None => item.types.contains(Types::ARRAY),
        };
        let intersections: Vec<_> = (parents.items.iter().enumerate())
            .filter(|(_, item)| allows_member(item))
            .map(|(index, item)| (index, item.intersection.select_child(schemas, get_child)))
            .collect();
        let alternatives = Alternatives::expand(schemas, &intersections, parents.remaining_size);
        let mut matches = Matches::new(alternatives);
        let is_fitting_parent = |index: &usize| self.matches.indices.binary_search(index).is_ok();
        matches.retain(|item| item.parent_indices.iter().any(is_fitting_parent));
        matches
    }

    /// Keeps the branches that allow a finished value.
    pub fn add_member(&mut self, member: &Matches) {
        let indices = BTreeSet::from_iter(member.iter().flat_map(|item| &item.parent_indices));
        self.matches
            .retain_indices(|index, _| indices.contains(&index));
        self.member_count += 1;
    }
}

/// Returns the units that the keys and schemas of `containers`, and the constants of their
/// properties, name.
pub fn collect_context_units(containers: &[Container], schemas: &Schemas) -> Units {
    let keys = containers.iter().filter_map(|item| item.keys.last());
    let mut units = Units::from_iter(keys.map(|key| Units::from_text(key)));
    let nodes = (containers.iter().flat_map(|item| item.matches.iter()))
        .flat_map(|item| item.intersection.list_all_nodes(schemas));
    let (mut unit_ids, mut other_ids) = (BTreeSet::new(), BTreeSet::new());
    for node in nodes {
        units |= node.units;
        for (key, &id) in &node.properties {
            units |= match is_unit_key(key) {
                true => {
                    schemas.collect_constant_units(id, &mut unit_ids)
                        | (schemas[id].units - Units::DESCRIBED)
                }
                false => schemas.collect_constant_units(id, &mut other_ids) - Units::SCALED,
            };
        }
    }
    units
}
