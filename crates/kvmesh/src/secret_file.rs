//! The one-line text files that hold the operator's key and invitations.

use std::fs::{DirBuilder, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, ensure};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::data_directory::sync_ancestors;
use crate::text_file::read_text_file;

pub const KEY_HEADER: &str = "kvmesh-operator-key-1";
pub const INVITATION_HEADER: &str = "kvmesh-invitation-1";
/// Of an invitation to any zone but the first.
pub const ZONE_INVITATION_HEADER: &str = "kvmesh-zone-invitation-1";
pub const SECRET_HEADERS: [&str; 3] = [KEY_HEADER, INVITATION_HEADER, ZONE_INVITATION_HEADER];
const MAX_SECRET_FILE_BYTES: u64 = 16 << 10;
const CHECKSUM_BYTES: usize = 4;

/// Durably creates a one-line text file that only its owner can read. Fails if `path` exists.
pub fn write_secret_file(path: &Path, header: &str, value: &impl Serialize) -> anyhow::Result<()> {
    let mut content = encode(value);
    content.extend_from_slice(&Digest::compute(&content).0[..CHECKSUM_BYTES]);
    let write = || {
        let absolute_path = std::path::absolute(path)?;
        let directory = absolute_path.parent().unwrap_or(&absolute_path);
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(directory)?;
        let mut file = OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?;
        let mut fill_file = || {
            writeln!(file, "{header} {}", hex::encode(&content))?;
            file.sync_all()?;
            sync_ancestors(path)
        };
        // After a failed fsync, the file reads as intact, and no later fsync writes it.
        fill_file().inspect_err(|_| drop(std::fs::remove_file(path)))
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}

pub fn has_header(path: &Path, header: &str) -> anyhow::Result<bool> {
    Ok(read_text_file(path, MAX_SECRET_FILE_BYTES)?
        .trim()
        .starts_with(header))
}

pub fn read_secret_file<T: DeserializeOwned>(path: &Path, header: &str) -> anyhow::Result<T> {
    let text = read_text_file(path, MAX_SECRET_FILE_BYTES)?;
    ensure!(
        header == KEY_HEADER || !text.contains(KEY_HEADER),
        "{} is the operator's key, not an invitation; keep it off the boxes, and run `kvmesh invite`",
        path.display()
    );
    let digits = text.trim().strip_prefix(header).with_context(|| {
        format!(
            "{} does not start with {header:?}; check that it is the right file",
            path.display()
        )
    })?;
    // Mail programs wrap long lines.
    let digits: String = digits.split_whitespace().collect();
    let parse = || {
        let bytes = hex::decode(&digits).ok()?;
        let (content, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
        Digest::compute(content)
            .0
            .starts_with(checksum)
            .then(|| decode(content).ok())?
    };
    parse().with_context(|| format!("{} is damaged; copy it again", path.display()))
}
