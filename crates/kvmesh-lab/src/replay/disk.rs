//! Inspects and damages a node's data directory from outside.

use std::io::ErrorKind;

use anyhow::{Context, Result};
use bytes::Bytes;
use kvmesh_platform::Disk;
use kvmesh_store::format::FileName;
use kvmesh_store::{BLOCK_DIRECTORY, Cipher, verify_block_file};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::cluster::CACHE_DIRECTORIES;
use crate::evidence::BlockFile;

pub async fn inspect_blocks(disk: &dyn Disk) -> Result<Vec<BlockFile>> {
    let mut files = Vec::new();
    for name in list_block_names(disk).await? {
        files.extend(read_block(disk, name).await?.map(|(file, _)| file));
    }
    Ok(files)
}

pub async fn wipe_cache(disk: &dyn Disk) -> Result<()> {
    for directory in CACHE_DIRECTORIES {
        let entries = disk.list(directory).await?;
        for entry in &entries {
            disk.remove(&format!("{directory}/{}", entry.name)).await?;
        }
        if !entries.is_empty() {
            disk.sync_directory(directory).await?;
        }
    }
    Ok(())
}

/// Flips a byte in, or truncates, half of the block files. Returns them as they were before.
pub async fn corrupt_blocks(disk: &dyn Disk, mut rng: StdRng) -> Result<Vec<BlockFile>> {
    let mut names = list_block_names(disk).await?;
    names.shuffle(&mut rng);
    names.truncate(names.len().div_ceil(2));
    let mut files = Vec::new();
    for name in names {
        let Some((file, content)) = read_block(disk, name).await? else {
            continue;
        };
        if content.is_empty() {
            continue;
        }
        let mut content = content.to_vec();
        let offset = rng.random_range(0..content.len());
        if rng.random() {
            content[offset] ^= rng.random_range(1..=u8::MAX);
        } else {
            content.truncate(offset);
        }
        disk.write(
            &format!("{BLOCK_DIRECTORY}/{}", file.name),
            vec![content.into()],
            true,
        )
        .await?;
        files.push(file);
    }
    Ok(files)
}

async fn list_block_names(disk: &dyn Disk) -> Result<Vec<String>> {
    let names = disk
        .list(BLOCK_DIRECTORY)
        .await?
        .into_iter()
        .map(|entry| entry.name);
    Ok(names
        .filter(|name| FileName::parse(name).is_some())
        .collect())
}

/// Returns `None` if a running node has removed the file since it was listed.
async fn read_block(disk: &dyn Disk, name: String) -> Result<Option<(BlockFile, Bytes)>> {
    match disk.read(&format!("{BLOCK_DIRECTORY}/{name}")).await {
        Ok(content) => {
            let plaintext = Cipher::load(disk)
                .await?
                .and_then(|cipher| cipher.decrypt(&content));
            let verified_id =
                verify_block_file(&name, plaintext.map_or(content.clone(), Bytes::from))
                    .ok()
                    .map(|block| block.header().id);
            Ok(Some((BlockFile { name, verified_id }, content)))
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error).with_context(|| format!("cannot read {BLOCK_DIRECTORY}/{name}")),
    }
}
