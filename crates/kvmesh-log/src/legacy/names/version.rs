//! The version of a record in a named slot, which shows whether its author knew an older record.
//!
//! After a start from an old disk, a box could use a slot twice, and both names stayed in effect.
//! A withdrawal has the next version after its name's, as has every record of a release up to 0.6.0.

const GENERATION_BITS: u32 = 12;
const ROOT_BITS: u32 = 8;
const TAG_BITS: u32 = 21;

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
