//! Versioned summaries: the one that a box publishes, and those that it holds of its neighbors.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::filter::{
    BloomFilter, CountingFilter, FilterKey, MAX_FILTER_BYTES, compute_filter_bytes,
};
use crate::identity::NodeId;
use crate::key::{BlockId, BlockKey, KeyHash, Scope};

/// Changed bit indexes kept for deltas. A neighbor that is further behind gets a snapshot.
const MAX_HISTORY_INDEXES: usize = 16 * 1024;

/// Random at every start, so that sequence numbers need not be stored.
pub type Incarnation = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummaryVersion {
    pub incarnation: Incarnation,
    pub sequence: u64,
}

/// Brings a neighbor's copy of a summary to `version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummaryUpdate {
    pub version: SummaryVersion,
    pub content: UpdateContent,
    /// The sender has restarted, and has yet to verify some of its blocks. An update ends its message,
    /// so the usual `false` takes no byte.
    #[serde(
        skip_serializing_if = "std::ops::Not::not",
        deserialize_with = "crate::codec::deserialize_trailing_field"
    )]
    pub is_partial: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpdateContent {
    Snapshot(BloomFilter),
    /// Every bit that changed at any time after `base_sequence`. The values are absolute, so the
    /// delta applies to that version and to each later one.
    Delta {
        base_sequence: u64,
        /// In index order: twice the distance from the previous index, plus the bit's value.
        entries: Vec<u32>,
    },
}

/// The summary of this box's shared blocks. Changes take effect at [`Self::publish`].
pub struct LocalSummary {
    summary_count: usize,
    /// With the sequence number of the first version that has each.
    keys: BTreeMap<BlockKey, u64>,
    filter: CountingFilter,
    published: BloomFilter,
    version: SummaryVersion,
    /// The sequence number of the first version that is not partial.
    complete_sequence: u64,
    /// The indexes that each of the latest versions changed, oldest first.
    history: VecDeque<Vec<u32>>,
}

impl LocalSummary {
    /// `summary_count` is the number of summaries that a neighbor's lookup checks.
    pub fn new(incarnation: Incarnation, summary_count: usize) -> Self {
        let filter = CountingFilter::new(0);
        Self {
            summary_count,
            keys: BTreeMap::new(),
            published: filter.bits().clone(),
            filter,
            version: SummaryVersion {
                incarnation,
                sequence: 0,
            },
            complete_sequence: 0,
            history: VecDeque::new(),
        }
    }

    pub fn version(&self) -> SummaryVersion {
        self.version
    }

    pub fn is_partial(&self) -> bool {
        self.version.sequence < self.complete_sequence
    }

    pub fn is_next_version_partial(&self) -> bool {
        self.version.sequence + 1 < self.complete_sequence
    }

    /// Sets whether the next version is partial. Call this with `true` only before any update is sent.
    pub fn set_partial(&mut self, is_partial: bool) {
        self.complete_sequence = match is_partial {
            true => u64::MAX,
            false => self.complete_sequence.min(self.version.sequence + 1),
        };
    }

    /// The present keys that every version from `sequence` on has had.
    pub fn list_keys_of_version(&self, sequence: u64) -> BTreeSet<KeyHash> {
        (self.keys.iter())
            .filter(|(_, first_sequence)| **first_sequence <= sequence)
            .map(|(key, _)| key.to_key_hash())
            .collect()
    }

    /// Returns whether the set of keys changed. Private blocks are ignored.
    pub fn insert(&mut self, id: &BlockId) -> bool {
        let is_new = id.scope == Scope::Shared && !self.keys.contains_key(&id.key);
        if is_new {
            self.keys.insert(id.key, self.version.sequence + 1);
            self.filter.insert(id.key.to_key_hash());
        }
        is_new
    }

    /// Returns whether the set of keys changed.
    pub fn remove(&mut self, key: &BlockKey) -> bool {
        let was_present = self.keys.remove(key).is_some();
        if was_present {
            self.filter.remove(key.to_key_hash());
        }
        was_present
    }

    /// Starts a new version if it differs from the last one, and returns whether it did.
    pub fn publish(&mut self) -> bool {
        self.resize_filter();
        let is_completion = self.complete_sequence == self.version.sequence + 1;
        match self.published.list_differences(self.filter.bits()) {
            Some(indexes) if indexes.is_empty() && !is_completion => return false,
            Some(indexes) => self.history.push_back(indexes),
            None => self.history.clear(),
        }
        let mut index_count: usize = self.history.iter().map(Vec::len).sum();
        // A delta of more indexes than this is rarely smaller than a snapshot.
        let max_index_count = MAX_HISTORY_INDEXES.min(2 * self.filter.bits().byte_count());
        while index_count > max_index_count {
            index_count -= self.history.pop_front().map_or(0, |indexes| indexes.len());
        }
        self.published = self.filter.bits().clone();
        self.version.sequence += 1;
        true
    }

    /// Returns the smaller of a delta and a snapshot for a neighbor that holds `held_version`, or
    /// `None` if that is the published version.
    pub fn create_update(&self, held_version: Option<SummaryVersion>) -> Option<SummaryUpdate> {
        self.create_update_after_restart(held_version, None)
    }

    /// The same for a neighbor that may hold only `stale_version`, from its flash. It needs an update
    /// even if that is the published version.
    pub fn create_update_after_restart(
        &self,
        held_version: Option<SummaryVersion>,
        stale_version: Option<SummaryVersion>,
    ) -> Option<SummaryUpdate> {
        (held_version != Some(self.version)).then(|| SummaryUpdate {
            version: self.version,
            content: (held_version.or(stale_version))
                .and_then(|base| self.create_delta(base))
                .unwrap_or_else(|| UpdateContent::Snapshot(self.published.clone())),
            is_partial: self.is_partial(),
        })
    }

    fn create_delta(&self, base: SummaryVersion) -> Option<UpdateContent> {
        if base.incarnation != self.version.incarnation {
            return None;
        }
        let version_count = usize::try_from(self.version.sequence.checked_sub(base.sequence)?);
        let first_version = self.history.len().checked_sub(version_count.ok()?)?;
        let mut indexes: Vec<u32> = self
            .history
            .range(first_version..)
            .flatten()
            .copied()
            .collect();
        indexes.sort_unstable();
        indexes.dedup();
        let mut previous_index = 0;
        let encode_entry = |index: u32| {
            let distance = index - std::mem::replace(&mut previous_index, index);
            distance * 2 + u32::from(self.published.get_bit(index as usize))
        };
        let entries: Vec<u32> = indexes.into_iter().map(encode_entry).collect();
        (crate::codec::count_encoded_bytes(&entries) < self.published.byte_count()).then_some(
            UpdateContent::Delta {
                base_sequence: base.sequence,
                entries,
            },
        )
    }

    /// A new size costs every neighbor a snapshot, so it leaves room in both directions.
    fn resize_filter(&mut self) {
        let required_bytes = compute_filter_bytes(self.keys.len(), self.summary_count);
        if (required_bytes..=required_bytes * 4).contains(&self.filter.bits().byte_count()) {
            return;
        }
        self.filter = CountingFilter::new(required_bytes * 4 / 3);
        for key in self.keys.keys() {
            self.filter.insert(key.to_key_hash());
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    #[error("the catalog already holds this version or a later one")]
    Obsolete,
    #[error("the catalog does not hold the delta's base version")]
    Gap,
    #[error("the snapshot exceeds {MAX_FILTER_BYTES} bytes, or a delta index is out of range")]
    OutOfRange,
}

#[derive(Clone)]
struct HeldSummary {
    version: SummaryVersion,
    filter: BloomFilter,
    is_partial: bool,
}

/// The summaries that this box holds of its neighbors.
#[derive(Default)]
pub struct Catalog {
    summaries: BTreeMap<NodeId, HeldSummary>,
    /// A neighbor's last complete summary from before a restart, until it sends another complete one.
    /// Its entries are stale, and cause a miss if the neighbor finds the block damaged.
    stale_summaries: BTreeMap<NodeId, HeldSummary>,
    change_count: u64,
}

impl Catalog {
    /// Returns the resulting summary. On an error the catalog is unchanged.
    pub fn apply_update(
        &mut self,
        neighbor: NodeId,
        update: SummaryUpdate,
    ) -> Result<&BloomFilter, UpdateError> {
        let held = (self.summaries.get(&neighbor))
            .filter(|held| held.version.incarnation == update.version.incarnation);
        if held.is_some_and(|held| held.version.sequence >= update.version.sequence) {
            return Err(UpdateError::Obsolete);
        }
        let filter = match update.content {
            UpdateContent::Snapshot(filter) if filter.byte_count() <= MAX_FILTER_BYTES => filter,
            UpdateContent::Snapshot(_) => return Err(UpdateError::OutOfRange),
            UpdateContent::Delta {
                base_sequence,
                entries,
            } => {
                let base = held.or(self.stale_summaries.get(&neighbor)).filter(|base| {
                    base.version.incarnation == update.version.incarnation
                        && (base_sequence..=update.version.sequence)
                            .contains(&base.version.sequence)
                });
                apply_delta(base.ok_or(UpdateError::Gap)?.filter.clone(), &entries)?
            }
        };
        self.change_count += 1;
        let summary = HeldSummary {
            version: update.version,
            filter,
            is_partial: update.is_partial,
        };
        let previous = self.summaries.insert(neighbor, summary);
        if !update.is_partial {
            self.stale_summaries.remove(&neighbor);
        } else if let Some(previous) = previous.filter(|previous| !previous.is_partial) {
            self.stale_summaries.insert(neighbor, previous);
        }
        Ok(&self.summaries[&neighbor].filter)
    }

    /// Adds a summary from this box's flash or from a third box, unless it has a complete or a later one.
    pub fn insert_stale_summary(
        &mut self,
        neighbor: NodeId,
        version: SummaryVersion,
        filter: BloomFilter,
    ) {
        let is_earlier = |held: &HeldSummary| {
            held.version.incarnation == version.incarnation
                && held.version.sequence < version.sequence
        };
        // A third box must not supply the base of the current process's deltas.
        let is_awaited =
            |held: &HeldSummary| held.is_partial && held.version.incarnation != version.incarnation;
        if self.summaries.get(&neighbor).is_none_or(is_awaited)
            && self.stale_summaries.get(&neighbor).is_none_or(is_earlier)
            && filter.byte_count() <= MAX_FILTER_BYTES
        {
            self.change_count += 1;
            let summary = HeldSummary {
                version,
                filter,
                is_partial: false,
            };
            self.stale_summaries.insert(neighbor, summary);
        }
    }

    pub fn remove(&mut self, neighbor: &NodeId) {
        for summaries in [&mut self.summaries, &mut self.stale_summaries] {
            self.change_count += u64::from(summaries.remove(neighbor).is_some());
        }
    }

    pub fn get_version(&self, neighbor: &NodeId) -> Option<SummaryVersion> {
        self.summaries.get(neighbor).map(|held| held.version)
    }

    pub fn get_stale_summary(&self, neighbor: &NodeId) -> Option<(SummaryVersion, &BloomFilter)> {
        (self.stale_summaries.get(neighbor)).map(|held| (held.version, &held.filter))
    }

    /// The latest complete summary of each neighbor.
    pub fn list_complete_summaries(&self) -> Vec<(NodeId, SummaryVersion, BloomFilter)> {
        (self.summaries.iter().chain(&self.stale_summaries))
            .filter(|(_, held)| !held.is_partial)
            .map(|(neighbor, held)| (*neighbor, held.version, held.filter.clone()))
            .collect()
    }

    /// The neighbors whose summaries contain `key_hash`, in ID order.
    pub fn find_holders(&self, key_hash: KeyHash) -> Vec<NodeId> {
        let key = FilterKey::from(key_hash);
        let mut holders: Vec<_> = (self.summaries.iter().chain(&self.stale_summaries))
            .filter(|(_, held)| held.filter.contains(key))
            .map(|(neighbor, _)| *neighbor)
            .collect();
        holders.sort_unstable();
        holders.dedup();
        holders
    }

    /// Copies the summaries of `neighbors` in their order, which saves many lookups a search each.
    pub fn rank_summaries(&self, neighbors: &[(NodeId, f64)]) -> RankedSummaries {
        let list_entries = |&(id, rate): &(NodeId, f64)| {
            let summaries = [self.summaries.get(&id), self.stale_summaries.get(&id)];
            (summaries.into_iter().flatten()).map(move |held| (held.filter.clone(), (id, rate)))
        };
        RankedSummaries(neighbors.iter().flat_map(list_entries).collect())
    }

    /// Increases whenever a summary changes.
    pub fn change_count(&self) -> u64 {
        self.change_count
    }
}

/// Summaries, each with its neighbor and the fetch rate from it.
pub struct RankedSummaries(Vec<(BloomFilter, (NodeId, f64))>);

impl RankedSummaries {
    pub fn find_first_holder(&self, key_hash: KeyHash) -> Option<(NodeId, f64)> {
        let key = FilterKey::from(key_hash);
        (self.0.iter().find(|(filter, _)| filter.contains(key))).map(|(_, neighbor)| *neighbor)
    }
}

fn apply_delta(mut filter: BloomFilter, entries: &[u32]) -> Result<BloomFilter, UpdateError> {
    let mut index = 0_usize;
    let mut bits = Vec::with_capacity(entries.len());
    for entry in entries {
        index = index.saturating_add((entry / 2) as usize);
        if index >= filter.bit_count() {
            return Err(UpdateError::OutOfRange);
        }
        bits.push((index, entry % 2 == 1));
    }
    filter.set_bits(bits.into_iter());
    Ok(filter)
}
