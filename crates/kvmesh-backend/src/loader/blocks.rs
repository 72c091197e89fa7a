//! ggml's quantized blocks, as groups of 32 codes with their parameters.

use std::array::from_fn;

use half::f16;
use llama_cpp_sys_2 as sys;

use crate::matrix::{Format, GROUP_COLUMNS};

type Group = ([u8; GROUP_COLUMNS], [f16; 2]);

pub struct BlockType {
    pub ggml_type: sys::ggml_type,
    pub format: Format,
    pub byte_count: usize,
    pub group_count: usize,
    /// Returns one group of a block.
    pub read_group: fn(&[u8], usize) -> Group,
}

/// A K-quant's scale is the product of an f16 and a small integer. Rounding it to an f16 changes a
/// weight by under 2 % of a 6-bit code's step, and lets these types share the others' kernels.
pub const BLOCK_TYPES: [BlockType; 9] = [
    BlockType {
        ggml_type: sys::GGML_TYPE_Q8_0,
        format: Format::Signed8,
        byte_count: 34,
        group_count: 1,
        read_group: |block, _| {
            (
                *block.last_chunk().expect("a block has 34 bytes"),
                read_parameters(block, 1),
            )
        },
    },
    BlockType {
        ggml_type: sys::GGML_TYPE_IQ4_NL,
        format: Format::Nonlinear4,
        byte_count: 18,
        group_count: 1,
        read_group: |block, _| {
            (
                read_nibbles(&block[2..], &[0; 4]),
                read_parameters(block, 1),
            )
        },
    },
    BlockType {
        ggml_type: sys::GGML_TYPE_Q4_0,
        format: Format::Centered4,
        byte_count: 18,
        group_count: 1,
        read_group: |block, _| {
            (
                read_nibbles(&block[2..], &[0; 4]),
                read_parameters(block, 1),
            )
        },
    },
    BlockType {
        ggml_type: sys::GGML_TYPE_Q4_1,
        format: Format::Offset4,
        byte_count: 20,
        group_count: 1,
        read_group: |block, _| {
            (
                read_nibbles(&block[4..], &[0; 4]),
                read_parameters(block, 2),
            )
        },
    },
    BlockType {
        ggml_type: sys::GGML_TYPE_Q5_0,
        format: Format::Centered5,
        byte_count: 22,
        group_count: 1,
        read_group: |block, _| {
            (
                read_nibbles(&block[6..], &block[2..]),
                read_parameters(block, 1),
            )
        },
    },
    BlockType {
        ggml_type: sys::GGML_TYPE_Q5_1,
        format: Format::Offset5,
        byte_count: 24,
        group_count: 1,
        read_group: |block, _| {
            (
                read_nibbles(&block[8..], &block[4..]),
                read_parameters(block, 2),
            )
        },
    },
    BlockType {
        ggml_type: sys::GGML_TYPE_Q4_K,
        format: Format::Offset4,
        byte_count: 144,
        group_count: 8,
        read_group: |block, group| {
            (
                read_k_nibbles(&block[16..], &[0; 32], group),
                read_k_parameters(block, group),
            )
        },
    },
    BlockType {
        ggml_type: sys::GGML_TYPE_Q5_K,
        format: Format::Offset5,
        byte_count: 176,
        group_count: 8,
        read_group: |block, group| {
            (
                read_k_nibbles(&block[48..], &block[16..], group),
                read_k_parameters(block, group),
            )
        },
    },
    BlockType {
        ggml_type: sys::GGML_TYPE_Q6_K,
        format: Format::Centered6,
        byte_count: 210,
        group_count: 8,
        read_group: |block, group| {
            let (half, quarter) = (group / 4, group % 4);
            let (low_bits, high_bits) = (
                &block[64 * half + 32 * (quarter % 2)..][..32],
                &block[128 + 32 * half..][..32],
            );
            let codes = from_fn(|column| {
                low_bits[column] >> (4 * (quarter / 2)) & 15
                    | (high_bits[column] >> (2 * quarter) & 3) << 4
            });
            let scale = read_parameters(&block[208..], 1)[0].to_f32();
            (
                codes,
                from_fn(|run| f16::from_f32(scale * f32::from(block[192 + 2 * group + run] as i8))),
            )
        },
    },
];

fn read_parameters(bytes: &[u8], count: usize) -> [f16; 2] {
    from_fn(|index| match index < count {
        true => f16::from_le_bytes(bytes.as_chunks().0[index]),
        false => f16::ZERO,
    })
}

#[inline(always)]
fn read_nibbles(nibbles: &[u8], fifth_bits: &[u8]) -> [u8; GROUP_COLUMNS] {
    let (nibbles, fifth_bits) = (&nibbles[..16], &fifth_bits[..4]);
    from_fn(|column| {
        nibbles[column % 16] >> (4 * (column / 16)) & 15
            | (fifth_bits[column / 8] >> (column % 8) & 1) << 4
    })
}

#[inline(always)]
fn read_k_nibbles(nibbles: &[u8], fifth_bits: &[u8], group: usize) -> [u8; GROUP_COLUMNS] {
    let (nibbles, fifth_bits) = (&nibbles[32 * (group / 2)..][..32], &fifth_bits[..32]);
    from_fn(|column| {
        nibbles[column] >> (4 * (group % 2)) & 15 | (fifth_bits[column] >> group & 1) << 4
    })
}

/// Twelve bytes hold a 6-bit factor of the scale and of the minimum for each of 8 groups.
fn read_k_parameters(block: &[u8], group: usize) -> [f16; 2] {
    let (parameters, bytes) = (read_parameters(block, 2), &block[4..16]);
    from_fn(|index| {
        let byte = bytes[4 * index + group % 4];
        let factor = match group {
            0..4 => byte & 63,
            _ => bytes[4 + group] >> (4 * index) & 15 | (byte >> 6) << 4,
        };
        f16::from_f32([1.0, -1.0][index] * parameters[index].to_f32() * f32::from(factor))
    })
}
