//! The version of a record in a named slot, which shows whether its author knew an older record.
//!
//! After a start from an old disk, a box can use a slot twice. Boxes then keep both names in effect.
//! A withdrawal has the next version after its name's, as has every record of a release up to 0.6.0.

use kvmesh_core::identity::NodeId;

use crate::record::{Header, Record, derive_slot};

const GENERATION_BITS: u32 = 12;
const ROOT_BITS: u32 = 8;
const TAG_BITS: u32 = 21;
const COUNTER_BITS: u32 = u64::BITS - GENERATION_BITS - ROOT_BITS - 2 * TAG_BITS;

/// The fields from the highest bits down. A counter follows them.
#[derive(Clone, Copy)]
pub(crate) struct NameVersion {
    /// Counts the slot's namings. It is 0 for those of releases up to 0.6.0.
    pub generation: u64,
    /// Derived from the tag by a box that has no record of the slot, and otherwise inherited.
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

    /// Returns the version of a naming with the low bits of `tag`, after `previous`.
    pub fn compute_next(previous: Option<u64>, tag: u32) -> u64 {
        let max_root = keep_low_bits(u64::MAX, ROOT_BITS);
        let (generation, root, parent) =
            match previous.map(|version| (version, Self::decode(version))) {
                None => (1, 1 + u64::from(tag) % max_root, 0),
                Some((version, Self { generation: 0, .. })) => {
                    (1, 0, version.min(keep_low_bits(u64::MAX, TAG_BITS)))
                }
                Some((version, fields)) if fields.generation + 1 == 1 << GENERATION_BITS => {
                    return version.saturating_add(1);
                }
                Some((_, fields)) => (fields.generation + 1, fields.root, fields.tag),
            };
        let tag = keep_low_bits(tag.into(), TAG_BITS);
        (((generation << ROOT_BITS | root) << TAG_BITS | tag) << TAG_BITS | parent) << COUNTER_BITS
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

/// Returns how many records separate `version` from its naming, or `None` in generation 0.
pub(crate) fn get_counter(version: u64) -> Option<u64> {
    (NameVersion::decode(version).generation > 0).then(|| keep_low_bits(version, COUNTER_BITS))
}

impl Header {
    /// Whether a release up to 0.6.0 has signed the name with this header.
    pub fn is_legacy_naming(&self) -> bool {
        get_counter(self.version) != Some(0)
    }
}

/// Identifies the naming of `author` with the low bits of `tag` after a change of the operator.
pub(crate) fn hash_tagged_naming(author: NodeId, tag: u32) -> u32 {
    derive_slot(&(author, keep_low_bits(tag.into(), TAG_BITS))) as u32
}

/// Like [`hash_tagged_naming`], for a naming of any release.
pub(crate) fn hash_naming(header: &Header) -> u32 {
    match header.is_legacy_naming() {
        true => derive_slot(&(header.key, header.version)) as u32,
        false => hash_tagged_naming(
            header.key.signer,
            NameVersion::decode(header.version).tag as u32,
        ),
    }
}

/// Returns the hashes of the last namings that the name or withdrawal `record` has ended.
pub(crate) fn hash_ended_namings(record: &Record) -> Vec<u32> {
    let header = record.header;
    let fields = NameVersion::decode(header.version);
    // Namings and withdrawals alternate.
    let distance = if record.body.is_empty() { 1 } else { 2 };
    let (last_version, earlier_version) = match (fields.generation, get_counter(header.version)) {
        (0, _) => (header.version.checked_sub(distance), None),
        (generation, counter) => (
            counter
                .filter(|counter| *counter > 0)
                .map(|counter| header.version - counter),
            fields.parent.checked_sub(1).filter(|_| generation == 1),
        ),
    };
    (last_version.into_iter().chain(earlier_version))
        .map(|version| hash_naming(&Header { version, ..header }))
        .chain(
            (fields.generation > 1)
                .then(|| hash_tagged_naming(header.key.signer, fields.parent as u32)),
        )
        .collect()
}

/// Returns the root of a name's `version`, and 31 bits that order the versions with that root.
pub fn split_name_version(version: u64) -> (u64, u32) {
    let NameVersion {
        generation, root, ..
    } = NameVersion::decode(version);
    let low_bit_count = u32::BITS - 1 - GENERATION_BITS;
    (
        root,
        (generation << low_bit_count | keep_low_bits(version, low_bit_count)) as u32,
    )
}

/// Whether the author of two records with one key evidently signed `newer` without knowing `older`.
pub(crate) fn are_concurrent_names(older: &Record, newer: &Record) -> bool {
    older.is_name_or_withdrawal()
        && are_concurrent_versions(older.header.version, newer.header.version)
}

pub(crate) fn are_concurrent_versions(older: u64, newer: u64) -> bool {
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
