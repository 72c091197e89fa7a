//! The steps between a layer's projections and its cache. They use ggml's own kernels, because
//! any other implementation would round differently.

use std::ptr::null_mut;

use llama_cpp_sys_2 as sys;

use super::graph::Arena;

/// The rotary position embedding of the model's keys.
#[derive(Clone, Copy)]
pub struct Rope {
    head_size: usize,
    parameters: [i32; 16],
}

impl Rope {
    /// Returns `None` for the variants that need more input than one position per token.
    pub(super) fn from_node(node: &sys::ggml_tensor) -> Option<Self> {
        let mode = node.op_params[2];
        let is_supported = node.src[2].is_null() && mode & !sys::LLAMA_ROPE_TYPE_NEOX == 0;
        is_supported.then_some(Self {
            head_size: node.ne[0] as usize,
            parameters: node.op_params,
        })
    }

    /// `keys` has equally many heads for each of `token_count` tokens from `start_position` on.
    pub fn rotate_keys(&self, keys: &mut [f32], start_position: usize, token_count: usize) {
        let head_count = keys.len() / token_count / self.head_size;
        let mut positions: Vec<i32> = (start_position as i32..).take(token_count).collect();
        let shape = [self.head_size, head_count, token_count].map(|length| length as i64);
        let arena = Arena::new();
        let context = arena.as_ptr();
        // SAFETY: `keys` and `positions` cover their tensors' shapes, and outlive the computation.
        unsafe {
            let input = sys::ggml_new_tensor(context, sys::GGML_TYPE_F32, 3, shape.as_ptr());
            (*input).data = keys.as_mut_ptr().cast();
            let position_input = sys::ggml_new_tensor_1d(context, sys::GGML_TYPE_I32, shape[2]);
            (*position_input).data = positions.as_mut_ptr().cast();
            let node = sys::ggml_rope_inplace(context, input, position_input, shape[0] as i32, 0);
            (*node).op_params = self.parameters;
            arena.compute_node(node, null_mut(), 1);
        }
    }
}

pub fn convert_to_f16(values: &[f32], output: &mut [u16]) {
    assert_eq!(values.len(), output.len());
    // SAFETY: both slices have the length passed.
    unsafe { sys::ggml_cpu_fp32_to_fp16(values.as_ptr(), output.as_mut_ptr(), values.len() as i64) }
}
