//! The inner loop of the matrix product. Sums wrap, so all kernels agree on every input.

/// The tokens that are processed together. Other counts are padded to a multiple.
pub const TILE_TOKENS: usize = 4;
pub const PANEL_COLUMNS: usize = 16;

/// Two rows of a panel as signed bytes, interleaved by column.
pub type RowPair = [u8; 2 * PANEL_COLUMNS];
pub type Sums = [[i32; PANEL_COLUMNS]; TILE_TOKENS];

/// Multiplies the [`TILE_TOKENS`] rows of `tile` by [`PANEL_COLUMNS`] columns of a matrix. A shorter
/// `panel` uses only the first channels.
pub fn multiply_tile(tile: &[i16], panel: &[RowPair]) -> Sums {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the CPU has AVX2.
        return unsafe { multiply_with_avx2(tile, panel) };
    }
    #[cfg(target_arch = "aarch64")]
    if std::arch::is_aarch64_feature_detected!("neon") {
        // SAFETY: the CPU has NEON.
        return unsafe { multiply_with_neon(tile, panel) };
    }
    multiply_portably(tile, panel)
}

/// Returns the first `pair_count` pairs of elements of each row.
#[inline(always)]
fn split_tile(tile: &[i16], pair_count: usize) -> [&[[i16; 2]]; TILE_TOKENS] {
    let get_row =
        |index: usize| &tile.as_chunks().0[index * (tile.len() / 2 / TILE_TOKENS)..][..pair_count];
    [get_row(0), get_row(1), get_row(2), get_row(3)]
}

fn multiply_portably(tile: &[i16], panel: &[RowPair]) -> Sums {
    split_tile(tile, panel.len()).map(|row| {
        let mut sums = [0_i32; PANEL_COLUMNS];
        for (inputs, row_pair) in row.iter().zip(panel) {
            for (sum, weights) in sums.iter_mut().zip(row_pair.as_chunks::<2>().0) {
                let multiply_element =
                    |index: usize| i32::from(inputs[index]) * i32::from(weights[index] as i8);
                *sum = sum.wrapping_add(multiply_element(0) + multiply_element(1));
            }
        }
        sums
    })
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn multiply_with_avx2(tile: &[i16], panel: &[RowPair]) -> Sums {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    let rows = split_tile(tile, panel.len());
    let mut sums = [[_mm256_setzero_si256(); 2]; TILE_TOKENS];
    for (index, row_pair) in panel.iter().enumerate() {
        // SAFETY: both types are 32 bytes of integers.
        let [left, right] = unsafe { transmute::<RowPair, [__m128i; 2]>(*row_pair) };
        let weights = [_mm256_cvtepi8_epi16(left), _mm256_cvtepi8_epi16(right)];
        for (row, sums) in rows.iter().zip(&mut sums) {
            // SAFETY: both types are 4 bytes of integers.
            let inputs = _mm256_set1_epi32(unsafe { transmute::<[i16; 2], i32>(row[index]) });
            for (sum, weights) in sums.iter_mut().zip(&weights) {
                *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(inputs, *weights));
            }
        }
    }
    // SAFETY: both types are the same array of 32-bit integers.
    unsafe { transmute(sums) }
}

#[cfg(target_arch = "aarch64")]
#[target_feature(enable = "neon")]
fn multiply_with_neon(tile: &[i16], panel: &[RowPair]) -> Sums {
    use std::arch::aarch64::*;

    let rows = split_tile(tile, panel.len());
    let mut sums = [[vdupq_n_s32(0); 4]; TILE_TOKENS];
    for (index, row_pair) in panel.iter().enumerate() {
        // SAFETY: `row_pair` has the 32 bytes that the load separates into two rows.
        let int8x16x2_t(first, second) = unsafe { vld2q_s8(row_pair.as_ptr().cast()) };
        for (parity, weights) in [first, second].iter().enumerate() {
            let (left, right) = (vmovl_s8(vget_low_s8(*weights)), vmovl_high_s8(*weights));
            for (row, sums) in rows.iter().zip(&mut sums) {
                let input = row[index][parity];
                sums[0] = vmlal_n_s16(sums[0], vget_low_s16(left), input);
                sums[1] = vmlal_high_n_s16(sums[1], left, input);
                sums[2] = vmlal_n_s16(sums[2], vget_low_s16(right), input);
                sums[3] = vmlal_high_n_s16(sums[3], right, input);
            }
        }
    }
    // SAFETY: both types are the same array of 32-bit integers.
    unsafe { std::mem::transmute(sums) }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn vector_kernel_equals_the_portable_one_also_on_overflow() {
        let mut rng = StdRng::seed_from_u64(1);
        for pair_count in [1, 8, 192, 1024] {
            let length = 2 * pair_count * TILE_TOKENS;
            let random_tile: Vec<i16> = (0..length).map(|_| rng.random()).collect();
            let random_panel: Vec<RowPair> = (0..pair_count).map(|_| rng.random()).collect();
            for (tile, panel) in [
                (random_tile, random_panel),
                (vec![i16::MIN; length], vec![[0x80; 32]; pair_count]),
            ] {
                assert_eq!(
                    multiply_tile(&tile, &panel),
                    multiply_portably(&tile, &panel)
                );
            }
        }
    }
}
