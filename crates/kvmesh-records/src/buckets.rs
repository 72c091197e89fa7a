//! Divides records into buckets by their IDs, so that two boxes list only those that differ.

use crate::record::RecordId;

/// The digests of all buckets fit in one datagram, and a `u128` selects any subset.
pub const BUCKET_COUNT: usize = 128;

pub fn get_bucket_index(id: RecordId) -> usize {
    usize::from(id.0[0]) % BUCKET_COUNT
}

/// Whether `id` is in one of the buckets of `bucket_mask`.
pub fn is_in_buckets(id: RecordId, bucket_mask: u128) -> bool {
    bucket_mask >> get_bucket_index(id) & 1 == 1
}

/// Returns a bit for each bucket whose digests differ.
pub fn compare_buckets(digests: &[u64], peer_digests: &[[u8; 8]]) -> u128 {
    let pairs = digests.iter().zip(peer_digests);
    let bits = pairs.map(|(own, other)| u128::from(own.to_le_bytes() != *other));
    (bits.enumerate()).fold(0, |mask, (index, bit)| mask | bit << index)
}
