//! Finds the items that only a peer has, by comparing digests of ever smaller ranges of IDs.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use kvmesh_core::digest::Digest;
use kvmesh_records::RecordId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{EntryId, Register};

/// A prefix of the hash of an item. The digest of a range has the same size.
pub trait ItemId: Copy + Ord + Serialize + DeserializeOwned {
    /// The digests of a range's subranges fit one datagram.
    const FANOUT_BITS: u32;
    /// So do this many IDs.
    const MAX_LISTED_COUNT: usize;

    /// Truncates `bytes`, of which there are at least 16.
    fn from_prefix(bytes: &[u8]) -> Self;

    fn as_bytes(&self) -> &[u8];
}

/// The log's messages leave room for a summary.
impl ItemId for EntryId {
    const FANOUT_BITS: u32 = 5;
    const MAX_LISTED_COUNT: usize = 48;

    fn from_prefix(bytes: &[u8]) -> Self {
        Self(std::array::from_fn(|index| bytes[index]))
    }

    fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl ItemId for RecordId {
    const FANOUT_BITS: u32 = 7;
    const MAX_LISTED_COUNT: usize = 128;

    fn from_prefix(bytes: &[u8]) -> Self {
        Self(std::array::from_fn(|index| bytes[index]))
    }

    fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// A replicated set.
pub trait ItemSet<Id> {
    /// In ID order.
    fn list_ids(&self, ids: RangeInclusive<Id>) -> Vec<Id>;
}

impl ItemSet<EntryId> for Register {
    fn list_ids(&self, ids: RangeInclusive<EntryId>) -> Vec<EntryId> {
        self.iter_range(ids).map(|entry| entry.id()).collect()
    }
}

impl ItemSet<EntryId> for BTreeSet<EntryId> {
    fn list_ids(&self, ids: RangeInclusive<EntryId>) -> Vec<EntryId> {
        self.range(ids).copied().collect()
    }
}

impl<Id, F: Fn(RangeInclusive<Id>) -> Vec<Id>> ItemSet<Id> for F {
    fn list_ids(&self, ids: RangeInclusive<Id>) -> Vec<Id> {
        self(ids)
    }
}

/// The IDs whose first `depth` digits are `prefix`. The default has all IDs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdRange {
    prefix: u128,
    depth: u8,
}

impl IdRange {
    /// A range without subranges has few enough IDs to be listed.
    fn has_subranges<Id: ItemId>(self) -> bool {
        (u32::from(self.depth) + 1) * Id::FANOUT_BITS <= 8 * size_of::<Id>() as u32
    }

    fn list_ids<Id: ItemId>(self, set: &impl ItemSet<Id>) -> Vec<Id> {
        let free_bits = u128::BITS.saturating_sub(Id::FANOUT_BITS * u32::from(self.depth));
        let start = self.prefix.unbounded_shl(free_bits);
        let end = start | u128::MAX.unbounded_shr(u128::BITS - free_bits);
        set.list_ids(Id::from_prefix(&start.to_be_bytes())..=Id::from_prefix(&end.to_be_bytes()))
    }

    fn iter_subranges<Id: ItemId>(self) -> impl Iterator<Item = Self> {
        let count = u128::from(self.has_subranges::<Id>()) << Id::FANOUT_BITS;
        (0..count).map(move |digit| Self {
            prefix: self.prefix << Id::FANOUT_BITS | digit,
            depth: self.depth + 1,
        })
    }
}

fn compute_digest<Id: ItemId>(ids: &[Id]) -> Id {
    let bytes: Vec<u8> = ids.iter().flat_map(Id::as_bytes).copied().collect();
    Id::from_prefix(&Digest::compute(&bytes).0)
}

/// What a box has in one [`IdRange`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Listing<Id = EntryId> {
    Ids(Vec<Id>),
    /// Of the subranges, in order.
    Digests(Vec<Id>),
}

impl<Id: ItemId> Listing<Id> {
    pub fn create(set: &impl ItemSet<Id>, range: IdRange) -> Self {
        let ids = range.list_ids(set);
        if ids.len() <= Id::MAX_LISTED_COUNT {
            return Self::Ids(ids);
        }
        let subranges = range.iter_subranges::<Id>();
        let digests = subranges.map(|subrange| compute_digest(&subrange.list_ids(set)));
        Self::Digests(digests.collect())
    }

    /// Returns the IDs of this listing of `range` that `set` lacks, and the subranges that may have
    /// further ones.
    pub fn compare(&self, set: &impl ItemSet<Id>, range: IdRange) -> (Vec<Id>, Vec<IdRange>) {
        match self {
            Self::Ids(ids) => {
                let missing_ids = ids.iter().filter(|id| set.list_ids(**id..=**id).is_empty());
                (missing_ids.copied().collect(), Vec::new())
            }
            Self::Digests(digests) => {
                let empty_digest = compute_digest(&[]);
                let ranges = std::iter::zip(range.iter_subranges::<Id>(), digests)
                    .filter(|(subrange, digest)| {
                        ![empty_digest, compute_digest(&subrange.list_ids(set))].contains(digest)
                    })
                    .map(|(subrange, _)| subrange);
                (Vec::new(), ranges.collect())
            }
        }
    }
}
