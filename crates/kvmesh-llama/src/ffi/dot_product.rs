//! Multiplies Q8_0 matrices with ARM's SDOT instruction where the CPU has it. llama.cpp is compiled
//! for ARMv8.0, and its own SDOT kernels add in another order. This one keeps the order of the
//! ARMv8.0 kernel, so all ARM boxes have one fingerprint. See `journal/arm-kernels.md`.
//!
//! The linker routes llama.cpp's matrix products here: see `link_arguments.rs`.

use std::arch::aarch64::*;
use std::arch::{asm, is_aarch64_feature_detected};
use std::array::from_fn;
use std::ffi::c_int;
use std::sync::LazyLock;

use llama_cpp_sys_2 as sys;

const TILE_SIZE: usize = 4;

/// Another C compiler may fuse the multiplications and additions of llama.cpp's kernel.
static IS_USABLE: LazyLock<bool> =
    LazyLock::new(|| is_aarch64_feature_detected!("dotprod") && matches_llama_kernel(5, 6));

/// ggml's `block_q8_0`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Block {
    f16_scale: u16,
    values: [i8; 32],
}

/// The leading fields of ggml's `ggml_compute_params`.
#[repr(C)]
struct Thread {
    index: c_int,
    count: c_int,
}

unsafe extern "C" {
    fn __real_llamafile_sgemm(
        thread: *const Thread,
        row_count: usize,
        token_count: usize,
        block_count: usize,
        weights: *const Block,
        weight_stride: usize,
        inputs: *const Block,
        input_stride: usize,
        outputs: *mut f32,
        output_stride: usize,
        weight_type: sys::ggml_type,
        input_type: sys::ggml_type,
        output_type: sys::ggml_type,
    ) -> bool;
}

/// Computes one thread's share of a product. If it returns false, ggml uses its row kernel.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_llamafile_sgemm(
    thread: *const Thread,
    row_count: usize,
    token_count: usize,
    block_count: usize,
    weights: *const Block,
    weight_stride: usize,
    inputs: *const Block,
    input_stride: usize,
    outputs: *mut f32,
    output_stride: usize,
    weight_type: sys::ggml_type,
    input_type: sys::ggml_type,
    output_type: sys::ggml_type,
) -> bool {
    let is_supported = [weight_type, input_type] == [sys::GGML_TYPE_Q8_0; 2]
        && output_type == sys::GGML_TYPE_F32
        && row_count.is_multiple_of(TILE_SIZE)
        && block_count.is_multiple_of(2)
        && *IS_USABLE;
    // SAFETY: ggml passes matrices of these shapes and strides, and calls this once on each thread.
    // `IS_USABLE` implies the CPU feature.
    unsafe {
        if !is_supported {
            return __real_llamafile_sgemm(
                thread,
                row_count,
                token_count,
                block_count,
                weights,
                weight_stride,
                inputs,
                input_stride,
                outputs,
                output_stride,
                weight_type,
                input_type,
                output_type,
            );
        }
        #[cfg(test)]
        tests::CALL_COUNT.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let get_row = |start: *const Block| std::slice::from_raw_parts(start, block_count);
        let [first_tile, end_tile] = [(*thread).index, (*thread).index + 1]
            .map(|index| row_count / TILE_SIZE * index as usize / (*thread).count as usize);
        for row in (first_tile..end_tile).map(|tile| tile * TILE_SIZE) {
            multiply_rows(
                from_fn(|offset| get_row(weights.add((row + offset) * weight_stride))),
                token_count,
                |token| get_row(inputs.add(token * input_stride)),
                |token, sums| {
                    (outputs.add(token * output_stride + row).cast::<[f32; 4]>()).write(sums)
                },
            );
        }
    }
    true
}

/// Passes each token's products with `weights` to `store_sums`.
#[target_feature(enable = "dotprod")]
fn multiply_rows<'a>(
    weights: [&[Block]; TILE_SIZE],
    token_count: usize,
    get_input: impl Fn(usize) -> &'a [Block],
    mut store_sums: impl FnMut(usize, [f32; TILE_SIZE]),
) {
    let tiled_count = token_count - token_count % TILE_SIZE;
    for start in (0..tiled_count).step_by(TILE_SIZE) {
        let sums = multiply_tile::<TILE_SIZE>(weights, from_fn(|offset| get_input(start + offset)));
        (start..)
            .zip(sums)
            .for_each(|(token, sums)| store_sums(token, sums));
    }
    for token in tiled_count..token_count {
        store_sums(token, multiply_tile(weights, [get_input(token)])[0]);
    }
}

/// Returns the sums by token and row. As in `ggml_vec_dot_q8_0_q8_0`, even and odd blocks have
/// their own accumulator of four lanes.
#[target_feature(enable = "dotprod")]
fn multiply_tile<'a, const TOKEN_COUNT: usize>(
    weights: [&'a [Block]; TILE_SIZE],
    inputs: [&'a [Block]; TOKEN_COUNT],
) -> [[f32; TILE_SIZE]; TOKEN_COUNT] {
    let block_count = weights[0].len();
    assert!((weights.iter().chain(&inputs)).all(|row| row.len() == block_count));
    let mut sums = [[-0.0; TILE_SIZE]; TOKEN_COUNT];
    for parity in 0..2 {
        let mut accumulators = [[vdupq_n_f32(0.0); TILE_SIZE]; TOKEN_COUNT];
        for index in (parity..block_count).step_by(2) {
            // SAFETY: all rows have `block_count` blocks.
            let get_block = |row: &'a [Block]| unsafe { row.get_unchecked(index) };
            let weight_blocks = weights.map(get_block);
            let weight_scales = convert_scales(weight_blocks.map(|block| block.f16_scale));
            let weight_values = weight_blocks.map(load_values);
            for (accumulators, input) in accumulators.iter_mut().zip(inputs) {
                let input_block = get_block(input);
                let input_values = load_values(input_block);
                let scales = vmulq_f32(weight_scales, convert_scales([input_block.f16_scale; 4]));
                let products = weight_values.map(|values| multiply_values(values, input_values));
                *accumulators = [
                    vaddq_f32(accumulators[0], vmulq_laneq_f32::<0>(products[0], scales)),
                    vaddq_f32(accumulators[1], vmulq_laneq_f32::<1>(products[1], scales)),
                    vaddq_f32(accumulators[2], vmulq_laneq_f32::<2>(products[2], scales)),
                    vaddq_f32(accumulators[3], vmulq_laneq_f32::<3>(products[3], scales)),
                ];
            }
        }
        for (sum, accumulator) in
            (sums.as_flattened_mut().iter_mut()).zip(accumulators.as_flattened())
        {
            *sum += vaddvq_f32(*accumulator);
        }
    }
    sums
}

/// Lane `n` of the ARMv8.0 kernel sums the pairs of values `n`, `n + 4`, `n + 8` and `n + 12`, and
/// SDOT sums adjacent values. Interleaving the pairs of both halves makes their lanes equal.
#[inline(always)]
fn load_values(block: &Block) -> [uint16x8_t; 2] {
    // SAFETY: `values` has 32 bytes and the alignment of `f16_scale`. Every aarch64 target has NEON.
    unsafe {
        let [low, high] = [0, 16].map(|start| vld1q_u16(block.values[start..].as_ptr().cast()));
        [vzip1q_u16(low, high), vzip2q_u16(low, high)]
    }
}

/// Rust's intrinsic for SDOT is not stable.
#[inline]
#[target_feature(enable = "dotprod")]
fn multiply_values(left: [uint16x8_t; 2], right: [uint16x8_t; 2]) -> float32x4_t {
    let mut sums = vdupq_n_s32(0);
    for (left, right) in left.into_iter().zip(right) {
        // SAFETY: the instruction uses only these registers.
        unsafe {
            asm!(
                "sdot {sums:v}.4s, {left:v}.16b, {right:v}.16b",
                sums = inout(vreg) sums,
                left = in(vreg) left,
                right = in(vreg) right,
                options(pure, nomem, nostack, preserves_flags),
            );
        }
    }
    vcvtq_f32_s32(sums)
}

#[inline(always)]
fn convert_scales(f16_scales: [u16; 4]) -> float32x4_t {
    let scales;
    // SAFETY: the load stays within the array, and the instruction uses only these registers.
    unsafe {
        asm!(
            "fcvtl {scales:v}.4s, {f16_scales:v}.4h",
            scales = lateout(vreg) scales,
            f16_scales = in(vreg) vld1_u16(f16_scales.as_ptr()),
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    scales
}

/// Compares both kernels on pseudo-random rows. The CPU must have SDOT.
fn matches_llama_kernel(token_count: usize, block_count: usize) -> bool {
    let mut random_bytes = blake3::Hasher::new().finalize_xof();
    let create_block = |_| {
        let mut bytes = [0; size_of::<Block>()];
        random_bytes.fill(&mut bytes);
        Block {
            // From 0.125 to 2 in magnitude, so that every block affects the rounding.
            f16_scale: u16::from_le_bytes([bytes[0], bytes[1]]) & 0xbfff | 0x3000,
            values: from_fn(|index| bytes[2 + index] as i8),
        }
    };
    let blocks: Vec<_> = (0..(TILE_SIZE + token_count) * block_count)
        .map(create_block)
        .collect();
    let get_row = |index: usize| &blocks[index * block_count..][..block_count];
    let mut is_equal = true;
    // SAFETY: the caller has detected the CPU feature. Q8_0 has a row kernel, which reads
    // `block_count` blocks of each row.
    unsafe {
        let llama_kernel = (*sys::ggml_get_type_traits_cpu(sys::GGML_TYPE_Q8_0)).vec_dot;
        let llama_kernel = llama_kernel.expect("Q8_0 has a row kernel");
        let compare_sums = |token, sums: [f32; TILE_SIZE]| {
            for (row, actual) in sums.into_iter().enumerate() {
                let [weights, input] =
                    [row, TILE_SIZE + token].map(|index| get_row(index).as_ptr().cast());
                let mut expected = 0.0;
                llama_kernel(
                    32 * block_count as c_int,
                    &mut expected,
                    0,
                    weights,
                    0,
                    input,
                    0,
                    1,
                );
                is_equal &= actual.to_bits() == expected.to_bits();
            }
        };
        multiply_rows(
            from_fn(get_row),
            token_count,
            |token| get_row(TILE_SIZE + token),
            compare_sums,
        );
    }
    is_equal
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;
    use crate::tests::generated_model::ModelSpec;
    use crate::tests::load_test_model;

    pub static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);

    #[test]
    fn kernel_runs_exactly_if_the_cpu_has_sdot() {
        load_test_model(ModelSpec::default().write_file().path());
        let has_sdot = is_aarch64_feature_detected!("dotprod");
        assert_eq!(CALL_COUNT.load(Ordering::Relaxed) > 0, has_sdot);
        if has_sdot {
            for (token_count, block_count) in [(1, 2), (7, 18), (128, 48), (9, 80)] {
                assert!(matches_llama_kernel(token_count, block_count));
            }
        }
    }
}
