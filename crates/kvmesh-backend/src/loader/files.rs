//! Reads tensors from the files of a model.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use llama_cpp_sys_2 as sys;

use super::LoadError;
use super::blocks::{BLOCK_TYPES, BlockType};
use crate::matrix::{Format, Matrix, TILE_ROWS};
use crate::simd::Line;

struct Tensor {
    file_index: usize,
    offset: u64,
    byte_count: usize,
    ggml_type: sys::ggml_type,
}

pub struct TensorFiles {
    files: Vec<(PathBuf, File)>,
    tensors: BTreeMap<String, Tensor>,
}

fn create_io_error(path: &Path) -> impl Fn(io::Error) -> LoadError {
    |source| LoadError::Io {
        path: path.to_owned(),
        source,
    }
}

fn read_header(path: &Path, file_index: usize) -> io::Result<Vec<(String, Tensor)>> {
    let path = CString::new(path.as_os_str().as_bytes())?;
    let parameters = sys::gguf_init_params {
        no_alloc: true,
        ctx: std::ptr::null_mut(),
    };
    // SAFETY: `path` outlives the call, the header is checked for null, each index is below the
    // tensor count, and everything is copied before the header is freed.
    unsafe {
        let header = sys::gguf_init_from_file(path.as_ptr(), parameters);
        if header.is_null() {
            return Err(io::Error::other("the GGUF header is invalid"));
        }
        let tensors = Vec::from_iter((0..sys::gguf_get_n_tensors(header)).map(|index| {
            let name = CStr::from_ptr(sys::gguf_get_tensor_name(header, index));
            let tensor = Tensor {
                file_index,
                offset: (sys::gguf_get_data_offset(header)
                    + sys::gguf_get_tensor_offset(header, index)) as u64,
                byte_count: sys::gguf_get_tensor_size(header, index),
                ggml_type: sys::gguf_get_tensor_type(header, index),
            };
            (name.to_string_lossy().into_owned(), tensor)
        }));
        sys::gguf_free(header);
        Ok(tensors)
    }
}

impl TensorFiles {
    pub fn open(paths: &[PathBuf]) -> Result<Self, LoadError> {
        let (mut files, mut tensors) = (Vec::new(), BTreeMap::new());
        for path in paths {
            tensors.extend(read_header(path, files.len()).map_err(create_io_error(path))?);
            files.push((
                path.clone(),
                File::open(path).map_err(create_io_error(path))?,
            ));
        }
        Ok(Self { files, tensors })
    }

    fn get_tensor(&self, name: &str) -> Result<&Tensor, LoadError> {
        (self.tensors.get(name)).ok_or_else(|| {
            LoadError::Unsupported(format!("the graph's input {name:?} is not supported"))
        })
    }

    fn read_bytes(
        &self,
        tensor: &Tensor,
        offset: usize,
        bytes: &mut [u8],
    ) -> Result<(), LoadError> {
        let (path, file) = &self.files[tensor.file_index];
        file.read_exact_at(bytes, tensor.offset + offset as u64)
            .map_err(create_io_error(path))
    }

    fn get_block_type(&self, name: &str) -> Result<&'static BlockType, LoadError> {
        let tensor = self.get_tensor(name)?;
        (BLOCK_TYPES
            .iter()
            .find(|block_type| block_type.ggml_type == tensor.ggml_type))
        .ok_or_else(|| create_type_error(name, tensor))
    }

    pub fn get_format(&self, name: &str) -> Result<Format, LoadError> {
        Ok(self.get_block_type(name)?.format)
    }

    pub fn read_floats(&self, name: &str) -> Result<Vec<f32>, LoadError> {
        let tensor = self.get_tensor(name)?;
        if tensor.ggml_type != sys::GGML_TYPE_F32 {
            return Err(create_type_error(name, tensor));
        }
        let mut values = vec![0.0; tensor.byte_count / size_of::<f32>()];
        self.read_bytes(tensor, 0, bytemuck::cast_slice_mut(&mut values))?;
        match values.iter().copied().all(f32::is_finite) {
            true => Ok(values),
            false => Err(LoadError::NonFiniteWeight {
                tensor: name.into(),
            }),
        }
    }

    /// Reads one tile at a time, so that memory never holds a second copy of a tensor.
    pub fn read_matrix(
        &self,
        name: &str,
        matrix: &Matrix,
        weights: &mut [Line],
    ) -> Result<(), LoadError> {
        let (tensor, block_type) = (self.get_tensor(name)?, self.get_block_type(name)?);
        let row_bytes = matrix.count_groups() / block_type.group_count * block_type.byte_count;
        if row_bytes * matrix.row_count != tensor.byte_count {
            let error =
                io::Error::other(format!("the size of tensor {name} changed during loading"));
            return Err(create_io_error(&self.files[tensor.file_index].0)(error));
        }
        let mut buffer = vec![0; TILE_ROWS * row_bytes];
        for tile in 0..matrix.count_tiles() {
            let bytes =
                &mut buffer[..TILE_ROWS.min(matrix.row_count - tile * TILE_ROWS) * row_bytes];
            self.read_bytes(tensor, tile * TILE_ROWS * row_bytes, bytes)?;
            let lines = &mut weights[matrix.locate_tiles(tile..tile + 1)];
            for (row, bytes) in bytes.chunks(row_bytes).enumerate() {
                let mut groups = lines.chunks_mut(matrix.format.count_group_lines());
                for block in bytes.chunks(block_type.byte_count) {
                    for (index, group) in (0..block_type.group_count).zip(&mut groups) {
                        let (codes, parameters) = (block_type.read_group)(block, index);
                        if !parameters.iter().all(|parameter| parameter.is_finite()) {
                            return Err(LoadError::NonFiniteWeight {
                                tensor: name.into(),
                            });
                        }
                        matrix.format.pack_row(group, row, &codes, parameters);
                    }
                }
            }
        }
        Ok(())
    }
}

fn create_type_error(name: &str, tensor: &Tensor) -> LoadError {
    // SAFETY: the header's parser has validated the type, and the result is a static string.
    let type_name =
        unsafe { CStr::from_ptr(sys::ggml_type_name(tensor.ggml_type)) }.to_string_lossy();
    LoadError::Unsupported(format!(
        "the type {type_name} of tensor {name} is not supported"
    ))
}
