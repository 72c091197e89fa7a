//! The files of a model: one GGUF file, or the parts that `llama-gguf-split` writes.

use std::ffi::OsString;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use crate::LoadError;
use crate::ffi::{read_split_count, read_tensor_layouts};
use crate::zero_ranges::ZeroRanges;

const SPLIT_DIGEST_CONTEXT: &str = "kvmesh split model digest 1";
const READ_BYTES: usize = 1 << 16;

/// Returns `path`, followed by the further files that llama.cpp loads with it. If the header or the
/// name of `path` is invalid, llama.cpp loads no other file, and reports the error.
pub fn list_model_files(path: &Path) -> Vec<PathBuf> {
    let file_count = read_split_count(path).unwrap_or(1);
    let format_suffix = |number: u16| format!("-{number:05}-of-{file_count:05}.gguf");
    let prefix = path.as_os_str().as_bytes();
    match prefix.strip_suffix(format_suffix(1).as_bytes()) {
        Some(prefix) if file_count > 1 => (1..=file_count)
            .map(|number| [prefix, format_suffix(number).as_bytes()].concat())
            .map(|bytes| OsString::from_vec(bytes).into())
            .collect(),
        _ => vec![path.into()],
    }
}

/// The size of all files of the model, or 0 if there is none.
pub fn count_model_bytes(path: &Path) -> u64 {
    let paths = list_model_files(path);
    let metadata = paths.iter().filter_map(|path| path.metadata().ok());
    metadata.map(|metadata| metadata.len()).sum()
}

/// The digest of a single file is its BLAKE3 hash, which calibrations record. Fails if a file has a
/// zero-filled range, since another pass to find those would take seconds on a card.
pub fn hash_model_files(path: &Path) -> Result<blake3::Hash, LoadError> {
    let paths = list_model_files(path);
    if let [path] = &paths[..] {
        return hash_file(path);
    }
    let mut hasher = blake3::Hasher::new_derive_key(SPLIT_DIGEST_CONTEXT);
    for path in &paths {
        hasher.update(hash_file(path)?.as_bytes());
    }
    Ok(hasher.finalize())
}

fn hash_file(path: &Path) -> Result<blake3::Hash, LoadError> {
    let create_read_error = |error| LoadError::Read {
        path: path.into(),
        error,
    };
    let file = File::open(path).map_err(create_read_error)?;
    let (mut hasher, mut zero_ranges) = (blake3::Hasher::new(), ZeroRanges::default());
    let mut bytes = Vec::with_capacity(READ_BYTES);
    while ((&file).take(READ_BYTES as u64).read_to_end(&mut bytes)).map_err(create_read_error)? > 0
    {
        hasher.update(&bytes);
        zero_ranges.scan_bytes(&bytes);
        bytes.clear();
    }
    // llama.cpp reports an invalid header when it loads the model.
    let tensors = read_tensor_layouts(path).unwrap_or_default();
    match zero_ranges.find_damaged_tensor(&tensors) {
        None => Ok(hasher.finalize()),
        Some(tensor) => Err(LoadError::InvalidModel {
            path: path.into(),
            reason: format!(
                "tensor {} has a zero-filled range, as after an interrupted download; copy the file again",
                tensor.name
            ),
        }),
    }
}
