//! Bloom filters over block keys: a counting one at the holder, and its bit vector at neighbors.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};

use crate::key::KeyHash;

/// Bits set per key. The optimum is 12 to 13; 8 needs 5 % more bits, and a third fewer per delta.
const HASH_COUNT: usize = 8;
/// The probability that a lookup of an absent key hits in any of the summaries that it checks.
pub const FALSE_HIT_RATE: f64 = 0.01;
const MIN_FILTER_BYTES: usize = 64;
/// Holds over 200,000 keys at the target rate. Larger filters from the network are rejected.
pub const MAX_FILTER_BYTES: usize = 512 * 1024;

/// Returns the filter size at which `key_count` keys meet [`FALSE_HIT_RATE`] across
/// `summary_count` such filters.
pub fn compute_filter_bytes(key_count: usize, summary_count: usize) -> usize {
    // The fill of a small filter varies, which raises its mean rate above the formula's.
    const MARGIN: f64 = 0.7;
    let rate_per_filter = MARGIN * FALSE_HIT_RATE / summary_count.max(1) as f64;
    let fill = rate_per_filter.powf(1.0 / HASH_COUNT as f64);
    let bits_per_key = -(HASH_COUNT as f64) / (1.0 - fill).ln();
    let byte_count = (key_count as f64 * bits_per_key / 8.0).ceil() as usize;
    byte_count.clamp(MIN_FILTER_BYTES, MAX_FILTER_BYTES)
}

/// The hash values of one key, computed once for a lookup in many filters.
#[derive(Clone, Copy, Debug)]
pub struct FilterKey([u32; HASH_COUNT]);

impl From<KeyHash> for FilterKey {
    /// SplitMix64 outputs. Double hashing would exceed the target rate in small filters.
    fn from(key_hash: KeyHash) -> Self {
        let mut state = u64::from_le_bytes(key_hash.0);
        Self(std::array::from_fn(|_| {
            state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
            let value = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
            (value >> 32) as u32
        }))
    }
}

impl FilterKey {
    fn iter_indexes(self, bit_count: usize) -> impl Iterator<Item = usize> {
        let scale = move |hash| ((u64::from(hash) * bit_count as u64) >> 32) as usize;
        self.0.into_iter().map(scale)
    }
}

/// A plain bit vector. The default has no bits and contains nothing. Clones are copy-on-write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BloomFilter(
    #[serde(
        serialize_with = "serdect::slice::serialize_hex_lower_or_bin",
        deserialize_with = "deserialize_bits"
    )]
    Arc<[u8]>,
);

impl BloomFilter {
    /// Returns the filter of `byte_count` bytes that holds exactly `key_hashes`.
    pub fn from_keys(byte_count: usize, key_hashes: impl IntoIterator<Item = KeyHash>) -> Self {
        let mut filter = Self::create_empty(byte_count);
        let bit_count = filter.bit_count();
        let indexes = (key_hashes.into_iter())
            .flat_map(|key_hash| FilterKey::from(key_hash).iter_indexes(bit_count));
        filter.set_bits(indexes.map(|index| (index, true)));
        filter
    }

    fn create_empty(byte_count: usize) -> Self {
        Self(vec![0; byte_count.clamp(MIN_FILTER_BYTES, MAX_FILTER_BYTES)].into())
    }

    /// Has false positives, and no false negatives.
    #[inline]
    pub fn contains(&self, key: impl Into<FilterKey>) -> bool {
        let mut indexes = key.into().iter_indexes(self.bit_count());
        // A branch on the first bit alone would be mispredicted a third of the time.
        let mut has_next_bits = |count| {
            (indexes.by_ref().take(count)).fold(true, |is_set, index| is_set & self.get_bit(index))
        };
        !self.0.is_empty() && has_next_bits(3) && has_next_bits(HASH_COUNT - 3)
    }

    pub fn byte_count(&self) -> usize {
        self.0.len()
    }

    /// Returns an equal filter in a new allocation.
    pub fn copy_bits(&self) -> Self {
        Self(Arc::from(&*self.0))
    }

    /// Whether every set bit is also set in `other`, a filter of the same size.
    pub fn is_subset_of(&self, other: &Self) -> bool {
        // Without an early exit, the loop is vectorized.
        let pairs = std::iter::zip(&*self.0, &*other.0);
        pairs.fold(0, |excess, (byte, other_byte)| excess | byte & !other_byte) == 0
    }

    #[inline]
    pub(crate) fn bit_count(&self) -> usize {
        self.0.len() * 8
    }

    #[inline]
    pub(crate) fn get_bit(&self, index: usize) -> bool {
        self.0[index / 8] & (1 << (index % 8)) != 0
    }

    /// Sets the bit at each index to its value.
    pub(crate) fn set_bits(&mut self, bits: impl Iterator<Item = (usize, bool)>) {
        let bytes = Arc::make_mut(&mut self.0);
        bits.for_each(|(index, value)| {
            let byte = &mut bytes[index / 8];
            *byte = *byte & !(1 << (index % 8)) | u8::from(value) << (index % 8);
        });
    }

    /// The ascending indexes of the bits that differ, or `None` if the sizes differ.
    pub(crate) fn list_differences(&self, other: &Self) -> Option<Vec<u32>> {
        (self.0.len() == other.0.len()).then(|| {
            (0..self.0.len())
                .filter(|&byte_index| self.0[byte_index] != other.0[byte_index])
                .flat_map(|byte_index| byte_index * 8..byte_index * 8 + 8)
                .filter(|&index| self.get_bit(index) != other.get_bit(index))
                .map(|index| index as u32)
                .collect()
        })
    }
}

/// A Bloom filter that supports removal.
#[derive(Clone, Debug)]
pub struct CountingFilter {
    /// A counter that reaches the maximum stays there, so overflow causes no false negative.
    counters: Vec<u8>,
    bits: BloomFilter,
}

impl CountingFilter {
    pub fn new(byte_count: usize) -> Self {
        let bits = BloomFilter::create_empty(byte_count);
        Self {
            counters: vec![0; bits.bit_count()],
            bits,
        }
    }

    pub fn insert(&mut self, key_hash: KeyHash) {
        self.add_to_counters(key_hash, 1);
    }

    /// `key_hash` must have been inserted more often than removed.
    pub fn remove(&mut self, key_hash: KeyHash) {
        self.add_to_counters(key_hash, -1);
    }

    pub fn bits(&self) -> &BloomFilter {
        &self.bits
    }

    fn add_to_counters(&mut self, key_hash: KeyHash, increment: i8) {
        let indexes = FilterKey::from(key_hash).iter_indexes(self.counters.len());
        self.bits.set_bits(indexes.map(|index| {
            let counter = &mut self.counters[index];
            if *counter < u8::MAX {
                *counter = counter.saturating_add_signed(increment);
            }
            (index, *counter > 0)
        }));
    }
}

fn deserialize_bits<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[u8]>, D::Error> {
    serdect::slice::deserialize_hex_or_bin_vec(deserializer).map(Arc::from)
}
