//! The tensors of a GGUF file, and which of their kernels depend on the batch. The rules come from
//! the source of the pinned llama.cpp revision: see `journal/bugs/W1-load-check.md`.

use std::ffi::CString;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::{NonNull, null_mut};

use llama_cpp_sys_2 as sys;

use super::{copy_string, describe_cpu_features, take_logged_error};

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

/// The metadata and the tensor descriptions of a GGUF file.
struct Header(NonNull<sys::gguf_context>);

impl Header {
    fn read(path: &Path) -> Result<Self, String> {
        describe_cpu_features();
        take_logged_error();
        let path = CString::new(path.as_os_str().as_bytes()).map_err(|error| error.to_string())?;
        let parameters = sys::gguf_init_params {
            no_alloc: true,
            ctx: null_mut(),
        };
        // SAFETY: `path` outlives the call.
        let header = unsafe { sys::gguf_init_from_file(path.as_ptr(), parameters) };
        NonNull::new(header).map(Self).ok_or_else(take_logged_error)
    }
}

impl Drop for Header {
    fn drop(&mut self) {
        // SAFETY: the header is valid and is not used again.
        unsafe { sys::gguf_free(self.0.as_ptr()) }
    }
}

pub fn read_tensors(path: &Path) -> Result<Vec<Tensor>, String> {
    let header = Header::read(path)?;
    let pointer = header.0.as_ptr();
    // SAFETY: each index is below the tensor count, a shape has `GGML_MAX_DIMS` (4) elements, and
    // everything is copied before `header` is dropped.
    unsafe {
        let read_tensor = |index| Tensor {
            name: copy_string(sys::gguf_get_tensor_name(pointer, index)).unwrap_or_default(),
            data_type: sys::gguf_get_tensor_type(pointer, index),
            shape: *sys::gguf_get_tensor_ne(pointer, index).cast(),
        };
        Ok(Vec::from_iter(
            (0..sys::gguf_get_n_tensors(pointer)).map(read_tensor),
        ))
    }
}

/// Returns `None` if the header is unreadable, or has no `split.count` that llama.cpp accepts.
pub fn read_split_count(path: &Path) -> Option<u16> {
    let header = Header::read(path).ok()?;
    let pointer = header.0.as_ptr();
    // SAFETY: the key exists and has the requested type when its value is read.
    unsafe {
        let index = sys::gguf_find_key(pointer, c"split.count".as_ptr());
        (index >= 0 && sys::gguf_get_kv_type(pointer, index) == sys::GGUF_TYPE_UINT16)
            .then(|| sys::gguf_get_val_u16(pointer, index))
    }
}
