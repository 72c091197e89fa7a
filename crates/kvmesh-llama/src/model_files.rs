//! The files of a model: one GGUF file, or the parts that `llama-gguf-split` writes.

use std::ffi::OsString;
use std::fs::File;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use crate::LoadError;
use crate::ffi::read_split_count;

const SPLIT_DIGEST_CONTEXT: &str = "kvmesh split model digest 1";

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

/// The digest of a single file is its BLAKE3 hash, which calibrations record.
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
    File::open(path)
        .and_then(|file| Ok(blake3::Hasher::new().update_reader(file)?.finalize()))
        .map_err(|error| LoadError::Read {
            path: path.into(),
            error,
        })
}
