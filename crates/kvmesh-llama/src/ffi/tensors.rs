//! The header of a GGUF file.

use std::ffi::{CStr, CString};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::{NonNull, null_mut};

use llama_cpp_sys_2 as sys;

use super::{describe_cpu_features, take_logged_error};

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

pub struct TensorLayout {
    pub name: String,
    /// Offsets in the file.
    pub bytes: Range<u64>,
    pub row_bytes: u64,
}

pub fn read_tensor_layouts(path: &Path) -> Result<Vec<TensorLayout>, String> {
    let header = Header::read(path)?;
    let pointer = header.0.as_ptr();
    // SAFETY: each index is that of a tensor, whose name ends with NUL and whose shape has 4
    // elements. The parser has checked that a row is a whole number of its type's blocks.
    unsafe {
        let layouts = (0..sys::gguf_get_n_tensors(pointer)).map(|index| {
            let name = CStr::from_ptr(sys::gguf_get_tensor_name(pointer, index));
            let start = (sys::gguf_get_data_offset(pointer)
                + sys::gguf_get_tensor_offset(pointer, index)) as u64;
            let tensor_type = sys::gguf_get_tensor_type(pointer, index);
            TensorLayout {
                name: name.to_string_lossy().into_owned(),
                bytes: start..start + sys::gguf_get_tensor_size(pointer, index) as u64,
                row_bytes: sys::ggml_row_size(tensor_type, *sys::gguf_get_tensor_ne(pointer, index))
                    as u64,
            }
        });
        Ok(layouts.collect())
    }
}

/// The number of rows in the file's table of learned position embeddings, if it has one.
pub fn read_position_count(path: &Path) -> Result<Option<usize>, String> {
    let header = Header::read(path)?;
    let pointer = header.0.as_ptr();
    // SAFETY: the index is that of a tensor, whose shape has `GGML_MAX_DIMS` (4) elements.
    unsafe {
        let index = sys::gguf_find_tensor(pointer, c"position_embd.weight".as_ptr());
        Ok((index >= 0).then(|| *sys::gguf_get_tensor_ne(pointer, index).add(1) as usize))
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
