//! The version of a record in a named slot, which shows whether its author knew an older record.
//!
//! After a start from an old disk, a box could use a slot twice, and both names stayed in effect.
//! A withdrawal has the next version after its name's, as has every record of a release up to 0.6.0.

use kvmesh_core::identity::NodeId;
use kvmesh_records::{RecordKey, derive_slot};

const GENERATION_BITS: u32 = 12;
const ROOT_BITS: u32 = 8;
const TAG_BITS: u32 = 21;
const COUNTER_BITS: u32 = u64::BITS - GENERATION_BITS - ROOT_BITS - 2 * TAG_BITS;

/// The fields from the highest bits down. A counter follows them.
#[derive(Clone, Copy)]
pub(super) struct NameVersion {
    /// Counts the slot's namings. It is 0 for those of releases up to 0.6.0.
    generation: u64,
    /// Derived from the tag by a box that had no record of the slot, and otherwise inherited.
    root: u64,
    /// Identifies the naming.
    tag: u64,
    /// The tag of the previous generation, or the last version of generation 0.
    parent: u64,
}

fn keep_low_bits(value: u64, bit_count: u32) -> u64 {
    value & ((1 << bit_count) - 1)
}

impl NameVersion {
    pub fn decode(version: u64) -> Self {
        let mut shift = u64::BITS;
        let [generation, root, tag, parent] =
            [GENERATION_BITS, ROOT_BITS, TAG_BITS, TAG_BITS].map(|bit_count| {
                shift -= bit_count;
                keep_low_bits(version >> shift, bit_count)
            });
        Self {
            generation,
            root,
            tag,
            parent,
        }
    }

    pub fn has_tag(self, tag: u32) -> bool {
        self.generation > 0 && self.tag == keep_low_bits(tag.into(), TAG_BITS)
    }

    /// Whether this naming or the previous one had `tag`.
    pub fn contains_tag(self, tag: u32) -> bool {
        self.has_tag(tag)
            || (self.generation > 1 && self.parent == keep_low_bits(tag.into(), TAG_BITS))
    }
}

/// Whether the author of two versions of one slot evidently signed `newer` without knowing `older`.
pub(super) fn are_concurrent_versions(older: u64, newer: u64) -> bool {
    let [old, new] = [older, newer].map(NameVersion::decode);
    match (
        old.generation,
        new.generation.saturating_sub(old.generation),
    ) {
        (0, 0) => false,
        (0, 1) => new.root != 0 || older > new.parent,
        (0, _) => new.root != 0,
        (_, 0) => (old.root, old.tag) != (new.root, new.tag),
        (_, 1) => (old.root, old.tag) != (new.root, new.parent),
        _ => old.root != new.root,
    }
}

/// Returns how many records separate `version` from its naming, or `None` in generation 0.
fn get_counter(version: u64) -> Option<u64> {
    (NameVersion::decode(version).generation > 0).then(|| keep_low_bits(version, COUNTER_BITS))
}

pub(super) fn hash_tag(author: NodeId, tag: u64) -> u32 {
    derive_slot(&(author, keep_low_bits(tag, TAG_BITS))) as u32
}

pub(super) fn hash_version(key: RecordKey, version: u64) -> u32 {
    match get_counter(version) {
        Some(0) => hash_tag(key.signer, NameVersion::decode(version).tag),
        _ => derive_slot(&(key, version)) as u32,
    }
}

/// Returns the hashes of the last namings that the record of `key` with `version` has ended.
pub(super) fn hash_ended_versions(key: RecordKey, version: u64, is_withdrawal: bool) -> Vec<u32> {
    let fields = NameVersion::decode(version);
    // Namings and withdrawals alternate.
    let distance = if is_withdrawal { 1 } else { 2 };
    let (last_version, earlier_version) = match get_counter(version) {
        None => (version.checked_sub(distance), None),
        Some(counter) => (
            (counter > 0).then(|| version - counter),
            fields
                .parent
                .checked_sub(1)
                .filter(|_| fields.generation == 1),
        ),
    };
    let versions = last_version.into_iter().chain(earlier_version);
    versions
        .map(|version| hash_version(key, version))
        .chain((fields.generation > 1).then(|| hash_tag(key.signer, fields.parent)))
        .collect()
}
