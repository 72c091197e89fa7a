//! The x86-64 kernel. In the products, a 32-bit lane has four 8-bit or two 16-bit inputs of one
//! token. One vector has the tokens 0 to 3 and 8 to 11, and a second one the others.
//! One factor of an 8-bit product must be unsigned, so those inputs have an offset of 128.

use std::arch::x86_64::*;
use std::mem::MaybeUninit;

use bytemuck::{cast, cast_mut, cast_ref};

use super::{
    Block, GROUP_CHANNELS, Group, Kernel, MAX_HEAD_SIZE, PackedGroup, TILE_OUTPUTS, TransformTile,
};
use crate::sparse::entropy::{
    DecoderEntries, FREQUENCY_SUM, INTERLEAVED_CHANNELS, MEAN_LEVEL, MIN_STATE, PRECISION,
    TABLE_COUNT, WordStream,
};
use crate::sparse::layer::INPUT_SHIFT;
use crate::{Channel, SLICE_TOKENS};

/// One lane per token.
type Vectors = [__m256i; 2];

#[derive(Clone, Copy)]
pub struct Avx2(());

impl Kernel for Avx2 {
    fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt")).then_some(Self(()))
    }

    #[inline(always)]
    fn run_vectorized<T>(self, function: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2")]
        fn call_with_avx2<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        // SAFETY: the CPU has AVX2.
        unsafe { call_with_avx2(function) }
    }

    #[inline(always)]
    fn pack_inputs(self, states: &Group, output: &mut PackedGroup) {
        // SAFETY: the CPU has AVX2.
        unsafe { pack_inputs(states, output) }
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
        // SAFETY: the CPU has AVX2.
        unsafe { multiply_blocks(inputs, sources, blocks, weight_sums, sums) }
    }

    #[inline(always)]
    fn transform_head(
        self,
        inputs: &[Channel<i16>],
        weights: &[TransformTile],
        sums: &mut [Channel<i32>],
    ) {
        // SAFETY: the CPU has AVX2.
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
        // SAFETY: the CPU has AVX2 and POPCNT.
        unsafe { decode_symbols(stream, entries, table_indexes, levels, codes) }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn pack_inputs(states: &Group, output: &mut PackedGroup) {
    let outputs: &mut [[u8; 64]; 4] = cast_mut(&mut output.0);
    for (output, quad) in outputs.iter_mut().zip(states.as_chunks::<4>().0) {
        let factor = _mm256_set1_epi16(1 << (15 - INPUT_SHIFT));
        let get_input = |index: usize| _mm256_mulhrs_epi16(cast(quad[index]), factor);
        let pack_pair = |left, right| {
            _mm256_xor_si256(_mm256_packs_epi16(left, right), _mm256_set1_epi8(i8::MIN))
        };
        let even = pack_pair(get_input(0), get_input(2));
        let odd = pack_pair(get_input(1), get_input(3));
        let (low, high) = (
            _mm256_unpacklo_epi8(even, odd),
            _mm256_unpackhi_epi8(even, odd),
        );
        *output = cast([
            _mm256_unpacklo_epi16(low, high),
            _mm256_unpackhi_epi16(low, high),
        ]);
    }
}

#[target_feature(enable = "avx2")]
fn multiply_blocks(
    inputs: &[PackedGroup],
    sources: &[u16],
    blocks: &[Block],
    weight_sums: &[i16; GROUP_CHANNELS],
    output: &mut Group,
) {
    for tile_index in 0..GROUP_CHANNELS / TILE_OUTPUTS {
        let mut sums = [[_mm256_setzero_si256(); 2]; TILE_OUTPUTS];
        for (&source, block) in sources.iter().zip(blocks) {
            let quads: &[[u8; 64]; 4] = cast_ref(&inputs[usize::from(source)].0);
            let weights: &[[[[u8; 4]; TILE_OUTPUTS]; 4]; 4] = cast_ref(block);
            for (quad, weights) in quads.iter().zip(&weights[tile_index]) {
                for (sums, weights) in sums.iter_mut().zip(weights) {
                    let weights = _mm256_set1_epi32(cast(*weights));
                    for (sum, inputs) in sums.iter_mut().zip(cast::<_, Vectors>(*quad)) {
                        *sum = keep_in_register(_mm256_add_epi16(
                            *sum,
                            _mm256_maddubs_epi16(inputs, weights),
                        ));
                    }
                }
            }
        }
        for (index, [low, high]) in (tile_index * TILE_OUTPUTS..).zip(sums) {
            let offset = _mm256_set1_epi16(weight_sums[index].wrapping_mul(128));
            output[index] = cast(_mm256_sub_epi16(_mm256_hadd_epi16(low, high), offset));
        }
    }
}

/// Keeps LLVM from reordering the sums of an unrolled loop, which needs more registers than exist.
#[inline]
#[target_feature(enable = "avx2")]
fn keep_in_register(mut vector: __m256i) -> __m256i {
    // SAFETY: there is no instruction.
    unsafe {
        std::arch::asm!("/* {0} */", inout(ymm_reg) vector, options(nomem, nostack, preserves_flags))
    };
    vector
}

#[target_feature(enable = "avx2")]
fn transform_head(inputs: &[Channel<i16>], weights: &[TransformTile], output: &mut [Channel<i32>]) {
    let mut pairs = [MaybeUninit::<Vectors>::uninit(); MAX_HEAD_SIZE / 2];
    let pairs = &mut pairs[..inputs.len() / 2];
    for (pair, &[left, right]) in pairs.iter_mut().zip(inputs.as_chunks().0) {
        let (left, right) = (cast(left), cast(right));
        pair.write([
            _mm256_unpacklo_epi16(left, right),
            _mm256_unpackhi_epi16(left, right),
        ]);
    }
    // SAFETY: the loop has written each element.
    let pairs = unsafe { pairs.assume_init_ref() };
    let outputs = output.as_chunks_mut::<TILE_OUTPUTS>().0;
    for (outputs, tiles) in outputs.iter_mut().zip(weights.chunks(pairs.len())) {
        let mut sums = [[_mm256_setzero_si256(); 2]; TILE_OUTPUTS];
        for (pair, tile) in pairs.iter().zip(tiles) {
            for (sums, weights) in sums.iter_mut().zip(tile.as_chunks::<4>().0) {
                let weights = _mm256_set1_epi32(cast(*weights));
                for (sum, inputs) in sums.iter_mut().zip(pair) {
                    *sum = keep_in_register(_mm256_add_epi32(
                        *sum,
                        _mm256_madd_epi16(*inputs, weights),
                    ));
                }
            }
        }
        for (output, [low, high]) in outputs.iter_mut().zip(sums) {
            *output = cast([
                _mm256_permute2x128_si256::<0x20>(low, high),
                _mm256_permute2x128_si256::<0x31>(low, high),
            ]);
        }
    }
}

/// For each mask of the lanes that need a word, the byte shuffle that gives each the next one.
static REFILL_SHUFFLES: [[u32; 8]; 256] = {
    let (mut shuffles, mut index) = ([[u32::MAX; 8]; 256], 0);
    while index < 256 * 8 {
        let (mask, lane) = (index / 8, index % 8);
        if mask >> lane & 1 == 1 {
            shuffles[mask][lane] = 0xffff_0100 + 0x0202 * (mask % (1 << lane)).count_ones();
        }
        index += 1;
    }
    shuffles
};

#[target_feature(enable = "avx2,popcnt")]
fn decode_symbols(
    stream: &mut WordStream,
    entries: &DecoderEntries,
    table_indexes: &[u8],
    levels: Channel<u8>,
    codes: &mut [Channel<i16>],
) {
    const SHIFT: i32 = PRECISION as i32;
    let (zero, mask) = (_mm256_setzero_si256(), _mm256_set1_epi32((1 << SHIFT) - 1));
    let max_offset = _mm256_set1_epi32(((TABLE_COUNT - 1) * FREQUENCY_SUM) as i32);
    let level_offsets: Vectors =
        cast(levels.map(|level| (i32::from(level) - i32::from(MEAN_LEVEL)) << SHIFT));
    let mut states: [Vectors; INTERLEAVED_CHANNELS] = cast(stream.states);
    let (words, mut position) = (&stream.words[..], stream.position);
    let max_position = words.len() - SLICE_TOKENS;
    let steps = (codes.as_chunks_mut::<INTERLEAVED_CHANNELS>().0.iter_mut())
        .zip(table_indexes.as_chunks::<INTERLEAVED_CHANNELS>().0);
    for (codes, table_indexes) in steps {
        for index in 0..INTERLEAVED_CHANNELS {
            let channel_offset = _mm256_set1_epi32(i32::from(table_indexes[index]) << SHIFT);
            let mut halves = [zero; 2];
            for half in 0..2 {
                let state = states[index][half];
                let offset = _mm256_add_epi32(channel_offset, level_offsets[half]);
                let offset = _mm256_min_epi32(_mm256_max_epi32(offset, zero), max_offset);
                let indexes = _mm256_or_si256(offset, _mm256_and_si256(state, mask));
                // SAFETY: each index is a table's offset plus a quantile.
                let entry =
                    unsafe { _mm256_i32gather_epi32::<4>(entries.as_ptr().cast(), indexes) };
                let state = _mm256_add_epi32(
                    _mm256_mullo_epi32(
                        _mm256_srli_epi32::<SHIFT>(state),
                        _mm256_and_si256(entry, mask),
                    ),
                    _mm256_and_si256(_mm256_srli_epi32::<SHIFT>(entry), mask),
                );
                let needs_word = _mm256_cmpeq_epi32(
                    _mm256_srli_epi32::<{ MIN_STATE.ilog2() as i32 }>(state),
                    zero,
                );
                let lane_mask = _mm256_movemask_ps(cast(needs_word)) as u8;
                let next_words: [u16; 8] = words[position.min(max_position)..].as_chunks().0[0];
                let refill = _mm256_shuffle_epi8(
                    _mm256_broadcastsi128_si256(cast(next_words)),
                    cast(REFILL_SHUFFLES[usize::from(lane_mask)]),
                );
                let shifts = _mm256_and_si256(needs_word, _mm256_set1_epi32(16));
                states[index][half] = _mm256_or_si256(_mm256_sllv_epi32(state, shifts), refill);
                position += lane_mask.count_ones() as usize;
                halves[half] = _mm256_srai_epi32::<{ 2 * SHIFT }>(entry);
            }
            codes[index] = cast(_mm256_permute4x64_epi64::<0xd8>(_mm256_packs_epi32(
                halves[0], halves[1],
            )));
        }
    }
    (stream.states, stream.position) = (cast(states), position);
}
