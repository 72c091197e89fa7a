//! Names a file of a rollout by its content.

use std::io::{self, Read};

use serde::{Deserialize, Serialize};

use crate::digest::Digest;

/// Relative to the data directory.
pub const FILE_DIRECTORY: &str = "rollout";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    /// The BLAKE3 hash of the content, which is also the root of its chunks' hash tree.
    pub hash: Digest,
    pub size_bytes: u64,
}

impl FileId {
    pub fn compute(reader: impl Read) -> io::Result<Self> {
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(reader)?;
        Ok(Self {
            hash: Digest(hasher.finalize().into()),
            size_bytes: hasher.count(),
        })
    }

    /// Relative to the data directory. The file also has this path while it is incomplete.
    pub fn get_path(&self) -> String {
        format!("{FILE_DIRECTORY}/{}", self.hash)
    }
}
