//! Fast non-cryptographic hashing, with the same results on every platform.

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// The SplitMix64 finalizer of both inputs. It is a bijection of each, so a difference in one
/// input is never lost.
pub(super) fn mix(seed: u64, value: u64) -> u64 {
    let mut hash = seed.wrapping_add(value.wrapping_add(1).wrapping_mul(GOLDEN_RATIO));
    hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ (hash >> 31)
}

pub(super) fn hash_bytes(seed: u64, bytes: &[u8]) -> u64 {
    let fold_chunk = |hash, chunk: &[u8]| {
        let word = (chunk.iter().rev()).fold(0, |word, &byte| word << 8 | u64::from(byte));
        mix(hash, word)
    };
    bytes
        .chunks(8)
        .fold(mix(seed, bytes.len() as u64), fold_chunk)
}

/// Fills `state` with `seed` and then incompressible bytes that depend on it.
pub(super) fn expand_seed(seed: u64, state: &mut [u8]) {
    let (words, _) = state.as_chunks_mut::<8>();
    let mut counter = seed;
    for word in &mut words[1..] {
        // One multiplication per word, and no dependency between words but the counter.
        counter = counter.wrapping_add(GOLDEN_RATIO);
        let product = u128::from(counter) * u128::from(counter ^ 0xe703_7ed1_a0b4_28db);
        *word = ((product >> 64) as u64 ^ product as u64).to_le_bytes();
    }
    words[0] = seed.to_le_bytes();
}
