//! Keeps a file in place, and its chunks' proofs in a second file. Nothing else is recorded: a
//! chunk is present if it passes verification, so no order of lost writes can mislead a box.

use std::io;

use bytes::Bytes;
use kvmesh_core::digest::Digest;
use kvmesh_core::file::{FILE_DIRECTORY, FileId};
use kvmesh_platform::Disk;
use kvmesh_store::MAX_RESERVE_BYTES;

use super::chunk::{ChunkLayout, VerifiedChunk, verify_chunk};

const PROOF_SUFFIX: &str = ".proofs";
/// Below this, writes wait for the cache, which shrinks some seconds after the free space does.
const MIN_FREE_BYTES: u64 = MAX_RESERVE_BYTES / 8;

fn get_proof_path(id: &FileId) -> String {
    id.get_path() + PROOF_SUFFIX
}

/// Returns `None` if the chunk is absent, damaged or unreadable. Replacing it loses nothing.
pub async fn read_chunk(disk: &dyn Disk, id: &FileId, index: u64) -> Option<VerifiedChunk> {
    let layout = ChunkLayout::new(id, index);
    let (path, proof_path) = (id.get_path(), get_proof_path(id));
    let proof = disk.read_range(&proof_path, layout.proof_offset, layout.proof_bytes);
    let data = disk.read_range(&path, layout.data_offset, layout.data_bytes);
    verify_chunk(
        id,
        index,
        [proof.await.ok()?, data.await.ok()?].concat().into(),
    )
}

pub async fn write_chunk(disk: &dyn Disk, id: &FileId, chunk: &VerifiedChunk) -> io::Result<()> {
    let (layout, mut proof) = (&chunk.layout, chunk.encoded.clone());
    let data = proof.split_off(layout.proof_bytes);
    (disk.write_range(&id.get_path(), layout.data_offset, data)).await?;
    (disk.write_range(&get_proof_path(id), layout.proof_offset, proof)).await?;
    if chunk.index == 0 {
        disk.sync_directory(FILE_DIRECTORY).await?;
    }
    Ok(())
}

/// Makes a file durable whose chunks have passed verification. A killed process may have left its
/// last write in the page cache. Returns `false` after it has deleted a file with excess bytes.
pub async fn finish_file(disk: &dyn Disk, id: &FileId) -> io::Result<bool> {
    if get_stored_bytes(disk, id).await? > id.size_bytes {
        return disk.remove(&id.get_path()).await.map(|()| false);
    }
    for path in [id.get_path(), get_proof_path(id)] {
        disk.write_range(&path, 0, Bytes::new()).await?;
    }
    disk.sync_directory(FILE_DIRECTORY).await.map(|()| true)
}

async fn get_stored_bytes(disk: &dyn Disk, id: &FileId) -> io::Result<u64> {
    let (name, entries) = (id.hash.to_string(), disk.list(FILE_DIRECTORY).await?);
    let entry = entries.iter().find(|entry| entry.name == name);
    Ok(entry.map_or(0, |entry| entry.size_bytes))
}

pub enum Space {
    Sufficient,
    /// The next write must wait until the cache has shrunk.
    Evictable {
        missing_bytes: u64,
    },
    /// The rest of the file would not fit with an empty cache either.
    Insufficient {
        missing_bytes: u64,
    },
}

pub async fn measure_space(disk: &dyn Disk, id: &FileId, cache_bytes: u64) -> io::Result<Space> {
    let Some(free_bytes) = disk.count_free_bytes(FILE_DIRECTORY).await? else {
        return Ok(Space::Sufficient);
    };
    let remaining_bytes = (id.size_bytes).saturating_sub(get_stored_bytes(disk, id).await?);
    let usable_bytes = free_bytes.saturating_add(cache_bytes);
    let missing_bytes =
        (remaining_bytes.saturating_add(MAX_RESERVE_BYTES)).saturating_sub(usable_bytes);
    Ok(
        match (missing_bytes, MIN_FREE_BYTES.saturating_sub(free_bytes)) {
            _ if remaining_bytes == 0 => Space::Sufficient,
            (0, 0) => Space::Sufficient,
            (0, missing_bytes) => Space::Evictable { missing_bytes },
            _ => Space::Insufficient { missing_bytes },
        },
    )
}

/// Deletes only names that this module creates.
pub async fn delete_other_files(
    disk: &dyn Disk,
    is_required: impl Fn(&Digest) -> bool,
) -> io::Result<()> {
    for entry in disk.list(FILE_DIRECTORY).await? {
        let stem = entry.name.strip_suffix(PROOF_SUFFIX).unwrap_or(&entry.name);
        if stem.parse().is_ok_and(|hash| !is_required(&hash)) {
            (disk.remove(&format!("{FILE_DIRECTORY}/{}", entry.name))).await?;
        }
    }
    Ok(())
}
