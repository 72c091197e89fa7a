//! Encrypts private state on flash with a key that `kvmesh reset` destroys.
//! See journal/private-state-encryption.md.

use std::io;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use kvmesh_core::key::PrivateSalt;
use kvmesh_platform::{Disk, HeaderOrder, Platform, StateFile};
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

/// The name of the key between the two renames of [`Cipher::repeat_commit`].
const RENAMED_KEY_FILE: StateFile = StateFile {
    path: "keys/private-state.renamed",
    ..KEY_FILE
};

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

impl Cipher {
    /// Returns `None` if the key is missing or damaged.
    pub async fn load(disk: &dyn Disk) -> io::Result<Option<Self>> {
        match KEY_FILE.try_load(disk).await? {
            Some(cipher) => Ok(Some(cipher)),
            None => RENAMED_KEY_FILE.try_load(disk).await,
        }
    }

    /// A failure can leave the new key in free sectors, but nothing is ever encrypted with that key.
    pub(crate) async fn create(platform: &Platform) -> io::Result<Self> {
        let (disk, mut rng) = (&*platform.disk, platform.fork_rng());
        let cipher = Self {
            key: rng.random(),
            salt: rng.random(),
        };
        // A damaged file still holds most of the previous key.
        for file in [KEY_FILE, RENAMED_KEY_FILE] {
            ignore_missing_file(disk.overwrite_file(file.path).await)?;
        }
        KEY_FILE.save(disk, &cipher).await?;
        Ok(cipher)
    }

    /// Makes the key's name durable. Its first sync may have failed, which another sync repairs only
    /// if the name is new. Writing the file again would leave a copy of the key in free sectors.
    pub(crate) async fn repeat_commit(disk: &dyn Disk) -> io::Result<()> {
        ignore_missing_file(disk.rename(KEY_FILE.path, RENAMED_KEY_FILE.path).await)?;
        disk.rename(RENAMED_KEY_FILE.path, KEY_FILE.path).await?;
        disk.sync_directory(KEY_DIRECTORY).await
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
