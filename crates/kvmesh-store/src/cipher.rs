//! Encrypts private state on flash with a key that `kvmesh reset` destroys.
//! See journal/private-state-encryption.md.

use std::io;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use kvmesh_core::key::PrivateSalt;
use kvmesh_platform::{Disk, HeaderOrder, Platform, StateFile, TEMPORARY_SUFFIX};
use rand::RngExt;
use serde::{Deserialize, Serialize};

/// Relative to the data directory.
pub const KEY_DIRECTORY: &str = "keys";
/// An encrypted file is this, the nonce, the ciphertext and its tag.
pub const ENCRYPTED_MAGIC: [u8; 4] = *b"KVME";
const NONCE_BYTES: usize = 24;
pub(crate) const OVERHEAD_BYTES: usize = ENCRYPTED_MAGIC.len() + NONCE_BYTES + 16;

const KEY_FILE: StateFile = StateFile {
    path: "keys/private-state",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 3,
};

/// Of the files of [`Cipher::commit_copy`]. Release 0.8.0 can leave the key as `private-state.renamed`.
const COPY_PATH_PREFIX: &str = "keys/private-state.";

#[derive(Serialize, Deserialize)]
pub struct Cipher {
    key: [u8; 32],
    salt: [u8; 32],
}

pub(crate) fn ignore_missing_file(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

async fn list_copy_paths(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let files = disk.list(KEY_DIRECTORY).await?.into_iter();
    let paths = files.map(|file| format!("{KEY_DIRECTORY}/{}", file.name));
    let is_copy =
        |path: &String| path.starts_with(COPY_PATH_PREFIX) && !path.ends_with(TEMPORARY_SUFFIX);
    Ok(paths.filter(is_copy).collect())
}

async fn erase_file(disk: &dyn Disk, path: &str) -> io::Result<()> {
    ignore_missing_file(disk.overwrite_file(path).await)?;
    ignore_missing_file(disk.remove(path).await)
}

impl Cipher {
    /// Returns `None` if the key is missing or damaged.
    pub async fn load(disk: &dyn Disk) -> io::Result<Option<Self>> {
        if let Some(cipher) = KEY_FILE.try_load(disk).await? {
            return Ok(Some(cipher));
        }
        for path in &list_copy_paths(disk).await? {
            if let Some(cipher) = (StateFile { path, ..KEY_FILE }).try_load(disk).await? {
                return Ok(Some(cipher));
            }
        }
        Ok(None)
    }

    /// A failure can leave the new key in free sectors, but nothing is ever encrypted with that key.
    pub(crate) async fn create(platform: &Platform) -> io::Result<Self> {
        let (disk, mut rng) = (&*platform.disk, platform.fork_rng());
        let cipher = Self {
            key: rng.random(),
            salt: rng.random(),
        };
        // A damaged file still holds most of the previous key.
        ignore_missing_file(disk.overwrite_file(KEY_FILE.path).await)?;
        KEY_FILE.save(disk, &cipher).await?;
        Ok(cipher)
    }

    /// Makes the key durable. Its first sync may have failed, which another sync repairs only for a
    /// new name. Any existing name may be the only durable one, so it stays until the new one is synced.
    pub(crate) async fn commit_copy(&self, disk: &dyn Disk) -> io::Result<()> {
        let earlier_paths = list_copy_paths(disk).await?;
        let parse_index = |path: &String| path[COPY_PATH_PREFIX.len()..].parse::<u64>().ok();
        let last_index = earlier_paths.iter().filter_map(parse_index).max();
        let path = format!(
            "{COPY_PATH_PREFIX}{}",
            last_index.unwrap_or(0).wrapping_add(1)
        );
        let result = async {
            // A power cut would leave the content of an unsynced name in free sectors.
            disk.write(&path, Vec::new(), true).await?;
            disk.sync_directory(KEY_DIRECTORY).await?;
            let content = KEY_FILE.encode_content(self);
            disk.write(&path, vec![content.into()], true).await
        }
        .await;
        let obsolete_paths = match result {
            Ok(()) => earlier_paths,
            Err(_) => vec![path],
        };
        for path in obsolete_paths {
            // The next commit or a reset erases a file that stays.
            _ = erase_file(disk, &path).await;
        }
        result
    }

    pub(crate) fn get_salt(&self) -> PrivateSalt {
        PrivateSalt(self.salt)
    }

    pub(crate) fn encrypt(&self, platform: &Platform, plaintext: &[u8]) -> Vec<bytes::Bytes> {
        let nonce: [u8; NONCE_BYTES] = platform.fork_rng().random();
        let ciphertext = XChaCha20Poly1305::new(&self.key.into())
            .encrypt(&nonce.into(), plaintext)
            .expect("a file is below the cipher's limit of 256 GiB");
        vec![
            [&ENCRYPTED_MAGIC[..], &nonce].concat().into(),
            ciphertext.into(),
        ]
    }

    /// Returns `None` unless `content` is an intact file under this key.
    pub fn decrypt(&self, content: &[u8]) -> Option<Vec<u8>> {
        let (nonce, ciphertext) = content
            .strip_prefix(&ENCRYPTED_MAGIC)?
            .split_first_chunk::<NONCE_BYTES>()?;
        XChaCha20Poly1305::new(&self.key.into())
            .decrypt(&(*nonce).into(), ciphertext)
            .ok()
    }
}
