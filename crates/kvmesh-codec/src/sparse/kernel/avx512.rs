//! The x86-64 kernel with AVX-512 and VNNI. One vector has a lane for every token. It shares the
//! packed inputs and the rANS decoder of [`Avx2`].

use std::arch::x86_64::*;

use bytemuck::{cast, cast_ref};

use super::avx2::Avx2;
use super::{
    Block, GROUP_CHANNELS, Group, Kernel, PackedGroup, TILE_OUTPUTS, TransformTile,
    get_block_offset,
};
use crate::sparse::entropy::{DecoderEntries, EncoderIntervals, WordStream};
use crate::{Channel, SLICE_TOKENS};

#[derive(Clone, Copy)]
pub struct Avx512(Avx2);

impl Kernel for Avx512 {
    fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512vnni")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vl");
        Avx2::detect().filter(|_| is_supported).map(Self)
    }

    #[inline(always)]
    fn run_vectorized<T>(self, function: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512vnni,avx512bw,avx512vl,popcnt")]
        fn call_with_avx512<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        // SAFETY: `detect` has checked the features.
        unsafe { call_with_avx512(function) }
    }

    #[inline(always)]
    fn pack_inputs(self, states: &Group, output: &mut PackedGroup) {
        self.0.pack_inputs(states, output);
    }

    #[inline(always)]
    fn multiply_blocks(
        self,
        inputs: &[PackedGroup],
        sources: &[u16],
        blocks: &[Block],
        weight_sums: &[i16; GROUP_CHANNELS],
        sums: &mut Group,
    ) {
        // SAFETY: `detect` has checked the features.
        unsafe { multiply_blocks(inputs, sources, blocks, weight_sums, sums) }
    }

    #[inline(always)]
    fn transform_head(
        self,
        inputs: &[Channel<i16>],
        weights: &[TransformTile],
        sums: &mut [Channel<i32>],
    ) {
        // SAFETY: `detect` has checked the features.
        unsafe { transform_head(inputs, weights, sums) }
    }

    #[inline(always)]
    fn decode_symbols(
        self,
        stream: &mut WordStream,
        entries: &DecoderEntries,
        table_indexes: &[u8],
        levels: Channel<u8>,
        codes: &mut [Channel<i16>],
    ) {
        (self.0).decode_symbols(stream, entries, table_indexes, levels, codes);
    }

    #[inline(always)]
    fn gather_intervals(self, intervals: &EncoderIntervals, indexes: Channel<u16>) -> Channel<u32> {
        let indexes = indexes.map(|index| (usize::from(index) % intervals.len()) as u32);
        // SAFETY: `detect` has checked the features, and each index is within `intervals`.
        cast(unsafe { _mm512_i32gather_epi32::<4>(cast(indexes), intervals.as_ptr().cast()) })
    }

    #[inline(always)]
    fn emit_words(
        self,
        states: Channel<u32>,
        counts: Channel<u32>,
        words: &mut Channel<u16>,
    ) -> usize {
        // SAFETY: `detect` has checked the features.
        unsafe {
            let order = _mm512_set_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
            let states = _mm512_permutexvar_epi32(order, cast(states));
            let counts = _mm512_permutexvar_epi32(order, cast(counts));
            let mask = _mm512_test_epi32_mask(counts, counts);
            *words = cast(_mm512_cvtepi32_epi16(_mm512_mask_compress_epi32(
                states, mask, states,
            )));
            mask.count_ones() as usize
        }
    }
}

#[target_feature(enable = "avx512vnni,avx512bw,avx512vl")]
fn multiply_blocks(
    inputs: &[PackedGroup],
    sources: &[u16],
    blocks: &[Block],
    weight_sums: &[i16; GROUP_CHANNELS],
    output: &mut Group,
) {
    let mut sums = [_mm512_setzero_si512(); GROUP_CHANNELS];
    for (&source, block) in sources.iter().zip(blocks) {
        let quads: &[[u8; 64]; 4] = cast_ref(&inputs[usize::from(source)].0);
        let weights: &[[u8; 4]; 64] = cast_ref(block);
        for (quad_index, quad) in quads.iter().enumerate() {
            for (index, sum) in sums.iter_mut().enumerate() {
                let weights = weights[get_block_offset(4 * quad_index, index) / 4];
                *sum = _mm512_dpbusd_epi32(*sum, cast(*quad), _mm512_set1_epi32(cast(weights)));
            }
        }
    }
    for (index, sum) in sums.into_iter().enumerate() {
        let sum = _mm256_permute4x64_epi64::<0xd8>(_mm512_cvtepi32_epi16(sum));
        let offset = _mm256_set1_epi16(weight_sums[index].wrapping_mul(128));
        output[index] = cast(_mm256_sub_epi16(sum, offset));
    }
}

#[target_feature(enable = "avx512vnni,avx512bw,avx512vl")]
fn transform_head(inputs: &[Channel<i16>], weights: &[TransformTile], output: &mut [Channel<i32>]) {
    const TILE_COUNT: usize = GROUP_CHANNELS / TILE_OUTPUTS;
    let order: [u16; 2 * SLICE_TOKENS] =
        std::array::from_fn(|index| (index % 2 * SLICE_TOKENS + index / 2) as u16);
    let pairs = inputs.as_chunks::<2>().0;
    let outputs = output.as_chunks_mut::<GROUP_CHANNELS>().0;
    for (outputs, tiles) in outputs
        .iter_mut()
        .zip(weights.chunks(TILE_COUNT * pairs.len()))
    {
        let tiles: [_; TILE_COUNT] =
            std::array::from_fn(|index| &tiles[index * pairs.len()..][..pairs.len()]);
        let mut sums = [_mm512_setzero_si512(); GROUP_CHANNELS];
        for (pair_index, pair) in pairs.iter().enumerate() {
            let pair = _mm512_permutexvar_epi16(cast(order), cast(*pair));
            for (index, sum) in sums.iter_mut().enumerate() {
                let weights = tiles[index / TILE_OUTPUTS][pair_index].as_chunks::<4>().0;
                *sum = _mm512_dpwssd_epi32(
                    *sum,
                    pair,
                    _mm512_set1_epi32(cast(weights[index % TILE_OUTPUTS])),
                );
            }
        }
        *outputs = cast(sums);
    }
}
