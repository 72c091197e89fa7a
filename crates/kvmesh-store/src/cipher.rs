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

#[derive(Serialize, Deserialize)]
pub struct Cipher {
    key: [u8; 32],
    /// `None` if private blocks preceded the key. Their names depend on the box's identity.
    salt: Option<[u8; 32]>,
}

impl Cipher {
    /// Returns `None` if the key is missing or damaged.
    pub async fn load(disk: &dyn Disk) -> io::Result<Option<Self>> {
        KEY_FILE.try_load(disk).await
    }

    pub(crate) async fn load_or_create(
        platform: &Platform,
        has_private_blocks: bool,
    ) -> io::Result<Self> {
        let disk = &*platform.disk;
        if let Some(cipher) = Self::load(disk).await? {
            // Only a block proves that the key's commit succeeded. After a failure, no sync repairs it.
            if !has_private_blocks {
                let erasure = disk.prepare_erasure(KEY_FILE.path).await?;
                KEY_FILE.save(disk, &cipher).await?;
                erasure.await?;
            }
            return Ok(cipher);
        }
        let mut rng = platform.fork_rng();
        let cipher = Self {
            key: rng.random(),
            salt: (!has_private_blocks).then(|| rng.random()),
        };
        KEY_FILE.save(disk, &cipher).await?;
        Ok(cipher)
    }

    pub(crate) fn get_salt(&self) -> Option<PrivateSalt> {
        self.salt.map(PrivateSalt)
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
