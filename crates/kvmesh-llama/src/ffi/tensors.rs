//! The tensors of a GGUF file, and which of their kernels depend on the batch. The rules come from
//! the source of the pinned llama.cpp revision: see `journal/bugs/W1-load-check.md`.

use std::ffi::CStr;
use std::ptr::{NonNull, null_mut};

use llama_cpp_sys_2 as sys;

use super::{copy_string, take_logged_error};

const POSITION_TABLE_NAME: &str = "position_embd.weight";
/// Their rows are only looked up, or multiplied with a batch's last token alone.
const UNBATCHED_TENSOR_NAMES: [&str; 3] =
    ["token_embd.weight", "output.weight", POSITION_TABLE_NAME];

pub struct Tensor {
    name: String,
    data_type: sys::ggml_type,
    shape: [i64; 4],
}

impl Tensor {
    /// Returns `None` unless this is a table of learned position embeddings.
    pub fn count_positions(&self) -> Option<usize> {
        (self.name == POSITION_TABLE_NAME).then_some(self.shape[1] as usize)
    }

    /// Whether a token's product has the same bits in every batch. `is_padded` excludes the batches
    /// that are too short for llama.cpp's matrix kernels.
    pub fn is_batch_invariant(&self, is_padded: bool) -> bool {
        match (self.shape, self.data_type) {
            ([_, 1, 1, 1], _) => true,
            _ if UNBATCHED_TENSOR_NAMES.contains(&self.name.as_str()) => true,
            ([_, _, 1, 1], sys::GGML_TYPE_Q8_0) => has_analyzed_kernels(),
            ([_, _, 1, 1], sys::GGML_TYPE_F32 | sys::GGML_TYPE_F16 | sys::GGML_TYPE_BF16) => {
                is_padded && has_analyzed_kernels()
            }
            _ => false,
        }
    }
}

/// True for every package. Other instruction sets repack the weights, or add blocks in pairs.
fn has_analyzed_kernels() -> bool {
    // SAFETY: these functions only return compile-time constants.
    unsafe {
        if cfg!(target_arch = "x86_64") {
            sys::ggml_cpu_has_avx() == sys::ggml_cpu_has_avx2() && sys::ggml_cpu_has_amx_int8() == 0
        } else {
            cfg!(target_arch = "aarch64")
                && sys::ggml_cpu_has_dotprod() == 0
                && sys::ggml_cpu_has_matmul_int8() == 0
        }
    }
}

pub fn read_tensors(path: &CStr) -> Result<Vec<Tensor>, String> {
    let parameters = sys::gguf_init_params {
        no_alloc: true,
        ctx: null_mut(),
    };
    // SAFETY: `path` outlives the call, each index is below the tensor count, a shape has
    // `GGML_MAX_DIMS` (4) elements, and everything is copied before the header is freed.
    unsafe {
        let header = NonNull::new(sys::gguf_init_from_file(path.as_ptr(), parameters));
        let header = header.ok_or_else(take_logged_error)?.as_ptr();
        let read_tensor = |index| Tensor {
            name: copy_string(sys::gguf_get_tensor_name(header, index)).unwrap_or_default(),
            data_type: sys::gguf_get_tensor_type(header, index),
            shape: *sys::gguf_get_tensor_ne(header, index).cast(),
        };
        let tensors = (0..sys::gguf_get_n_tensors(header))
            .map(read_tensor)
            .collect();
        sys::gguf_free(header);
        Ok(tensors)
    }
}
