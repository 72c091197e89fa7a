//! Finds the entries that only a peer has, by comparing digests of ever smaller ranges of IDs.

use kvmesh_core::digest::Digest;
use serde::{Deserialize, Serialize};

use super::machine::SetDigest;
use crate::{EntryId, Register};

const FANOUT_BITS: u32 = 5;
const FANOUT: usize = 1 << FANOUT_BITS;
/// With a summary, a listing fits one datagram.
const MAX_LISTED_ID_COUNT: usize = 48;
/// A range at this depth has at most eight IDs, so it is listed.
const MAX_DEPTH: u8 = (u128::BITS / FANOUT_BITS) as u8;

/// The IDs whose first `depth` digits equal those of `start`. The default has all IDs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdRange {
    start: [u8; 16],
    depth: u8,
}

impl IdRange {
    fn count_free_bits(self) -> u32 {
        u128::BITS - FANOUT_BITS * u32::from(self.depth.min(MAX_DEPTH))
    }

    fn list_ids(self, register: &Register) -> Vec<EntryId> {
        let mask = u128::MAX >> (u128::BITS - self.count_free_bits());
        let start = u128::from_be_bytes(self.start) & !mask;
        let ids = EntryId(start.to_be_bytes())..=EntryId((start | mask).to_be_bytes());
        register.iter_range(ids).map(|entry| entry.id()).collect()
    }

    fn get_child(self, index: usize) -> Self {
        let offset = (index as u128) << (self.count_free_bits() - FANOUT_BITS);
        Self {
            start: (u128::from_be_bytes(self.start) | offset).to_be_bytes(),
            depth: self.depth + 1,
        }
    }

    fn compute_digest(self, register: &Register) -> SetDigest {
        let ids: Vec<_> = self.list_ids(register).iter().map(|id| id.0).collect();
        truncate_digest(Digest::compute(ids.as_flattened()))
    }
}

pub(super) fn truncate_digest(digest: Digest) -> SetDigest {
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}

/// What a box has in one [`IdRange`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Listing {
    Ids(Vec<EntryId>),
    /// Of the subranges, in order.
    Digests(Box<[SetDigest; FANOUT]>),
}

impl Listing {
    pub fn create(register: &Register, range: IdRange) -> Self {
        let ids = range.list_ids(register);
        if ids.len() <= MAX_LISTED_ID_COUNT {
            return Self::Ids(ids);
        }
        let compute_digest = |index| range.get_child(index).compute_digest(register);
        Self::Digests(Box::new(std::array::from_fn(compute_digest)))
    }

    /// Returns the IDs of this listing of `range` that `register` lacks, and the subranges that
    /// may have further ones.
    pub fn compare(&self, register: &Register, range: IdRange) -> (Vec<EntryId>, Vec<IdRange>) {
        match self {
            Self::Ids(ids) => {
                let missing_ids = ids.iter().filter(|id| !register.contains(id));
                (missing_ids.copied().collect(), Vec::new())
            }
            Self::Digests(_) if range.depth >= MAX_DEPTH => (Vec::new(), Vec::new()),
            Self::Digests(digests) => {
                let empty_digest = truncate_digest(Digest::compute(&[]));
                let children = (0..FANOUT).map(|index| (range.get_child(index), digests[index]));
                let ranges = children
                    .filter(|(child, digest)| {
                        ![empty_digest, child.compute_digest(register)].contains(digest)
                    })
                    .map(|(child, _)| child);
                (Vec::new(), ranges.collect())
            }
        }
    }
}
