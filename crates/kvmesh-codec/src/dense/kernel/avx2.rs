//! The x86-64 kernel. Each step has 6 loads, 8 multiplications and 8 additions.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::interface::{
    GROUP_PAIRS, Kernel, NarrowGroup, Segment, Sums, TILE_TOKENS, Tile, WeightGroup, WideGroup,
};

/// One step's weights, or one token's sums.
type Vectors = [__m256i; 2];

#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }
}

impl Kernel for Avx2 {
    type WideWeights = [Vectors; GROUP_PAIRS];
    type NarrowWeights = [__m256i; GROUP_PAIRS];

    fn run_vectorized(self, function: impl FnOnce()) {
        #[target_feature(enable = "avx2")]
        fn call_with_avx2(function: impl FnOnce()) {
            function();
        }
        // SAFETY: the CPU has AVX2.
        unsafe { call_with_avx2(function) }
    }

    #[inline(always)]
    fn prefetch_weights(self, weights: &[WeightGroup]) {
        for cache_line in weights.as_flattened().as_chunks::<64>().0 {
            // SAFETY: a prefetch has no effect on the program.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(cache_line.as_ptr().cast()) };
        }
    }

    #[inline(always)]
    fn sum_group(self, group: &WideGroup) -> (i16, u16) {
        // SAFETY: the CPU has AVX2.
        let [sum, magnitude, ..]: [i16; 8] = cast(unsafe {
            let inputs = cast(*group);
            let magnitudes = _mm256_min_epu16(_mm256_abs_epi16(inputs), _mm256_set1_epi16(255));
            let [low, high] = cast(_mm256_add_epi16(
                _mm256_unpacklo_epi16(inputs, magnitudes),
                _mm256_unpackhi_epi16(inputs, magnitudes),
            ));
            let sums = _mm_add_epi16(low, high);
            let sums = _mm_add_epi16(sums, _mm_srli_si128::<8>(sums));
            _mm_add_epi16(sums, _mm_srli_si128::<4>(sums))
        });
        (sum, magnitude as u16)
    }

    #[inline(always)]
    fn convert_wide_weights(self, weights: &WeightGroup) -> Self::WideWeights {
        let mut output = [cast([0; 8]); 2 * GROUP_PAIRS];
        for (output, bytes) in output.iter_mut().zip(weights.as_chunks::<16>().0) {
            // SAFETY: the CPU has AVX2.
            *output = unsafe { _mm256_cvtepi8_epi16(cast(*bytes)) };
        }
        cast(output)
    }

    /// One factor must be unsigned, so the weights get an offset of 128.
    #[inline(always)]
    fn convert_narrow_weights(self, weights: &WeightGroup) -> Self::NarrowWeights {
        let mut output: Self::NarrowWeights = cast(*weights);
        for row_pair in &mut output {
            // SAFETY: the CPU has AVX2.
            *row_pair = unsafe { _mm256_xor_si256(*row_pair, _mm256_set1_epi8(i8::MIN)) };
        }
        output
    }

    #[inline(always)]
    fn multiply_wide(self, tile: Tile<WideGroup>, panel: &[Self::WideWeights]) -> Sums {
        // SAFETY: the CPU has AVX2.
        unsafe { multiply_wide(tile, panel.as_flattened()) }
    }

    #[inline(always)]
    fn multiply_narrow(
        self,
        segment: &Segment,
        tile: Tile<NarrowGroup>,
        [left, right]: [&[Self::NarrowWeights]; 2],
        sums: &mut [Sums; 2],
    ) {
        // SAFETY: the CPU has AVX2.
        unsafe {
            multiply_narrow(
                segment,
                tile,
                [left.as_flattened(), right.as_flattened()],
                sums,
            )
        }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn multiply_wide(tile: Tile<WideGroup>, panel: &[Vectors]) -> Sums {
    let mut sums = [[_mm256_setzero_si256(); 2]; TILE_TOKENS];
    accumulate_products(
        tile,
        panel.len(),
        |index| panel[index],
        &mut sums,
        |sum, weights, pair| _mm256_add_epi32(sum, _mm256_madd_epi16(weights, pair)),
    );
    cast(sums)
}

#[inline]
#[target_feature(enable = "avx2")]
fn multiply_narrow(
    segment: &Segment,
    tile: Tile<NarrowGroup>,
    [left, right]: [&[__m256i]; 2],
    sums: &mut [Sums; 2],
) {
    let mut narrow_sums = [[_mm256_setzero_si256(); 2]; TILE_TOKENS];
    for (sums, input_sum) in narrow_sums.iter_mut().zip(segment.input_sums) {
        // Cancels the weights' offset.
        *sums = [_mm256_set1_epi16(-128 * input_sum); 2];
    }
    let right = &right[..left.len()];
    let get_weights = |index| [left[index], right[index]];
    accumulate_products(
        tile,
        left.len(),
        get_weights,
        &mut narrow_sums,
        |sum, weights, pair| _mm256_add_epi16(sum, _mm256_maddubs_epi16(weights, pair)),
    );
    for (token, narrow_sums) in narrow_sums.into_iter().enumerate() {
        for (sums, narrow_sums) in sums.iter_mut().zip(narrow_sums) {
            let [left, right]: Vectors = cast(sums[token]);
            let [narrow_left, narrow_right]: [__m128i; 2] = cast(narrow_sums);
            sums[token] = cast([
                _mm256_add_epi32(left, _mm256_cvtepi16_epi32(narrow_left)),
                _mm256_add_epi32(right, _mm256_cvtepi16_epi32(narrow_right)),
            ]);
        }
    }
}

/// `Group` consists of pairs of 4 bytes.
#[inline]
#[target_feature(enable = "avx2")]
fn accumulate_products<Group: bytemuck::Pod>(
    tile: Tile<Group>,
    pair_count: usize,
    get_weights: impl Fn(usize) -> Vectors,
    sums: &mut [Vectors; TILE_TOKENS],
    multiply_add: impl Fn(__m256i, __m256i, __m256i) -> __m256i,
) {
    let get_pairs = |token| &bytemuck::cast_slice::<_, [u8; 4]>(tile[token])[..pair_count];
    let rows = [get_pairs(0), get_pairs(1), get_pairs(2), get_pairs(3)];
    for index in 0..pair_count {
        let weights = get_weights(index);
        for (row, sums) in rows.iter().zip(&mut *sums) {
            let pair = _mm256_set1_epi32(cast(row[index]));
            for (sum, weights) in sums.iter_mut().zip(weights) {
                *sum = multiply_add(*sum, weights, pair);
            }
        }
    }
}
