//! The text files that people edit: configuration, templates, labels and invitations.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use anyhow::{Context, ensure};

/// Reads a file of at most `max_bytes`, in UTF-8 unless its byte order mark says UTF-16.
pub fn read_text_file(path: &Path, max_bytes: u64) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        bytes.len() as u64 <= max_bytes,
        "{} exceeds the limit of {max_bytes} bytes",
        path.display()
    );
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(
        !has_errors && !text.contains('\0'),
        "{} is not UTF-8 text; save it as plain text with the encoding UTF-8",
        path.display()
    );
    Ok(text.into_owned())
}

pub fn replace_text_file(path: &Path, text: &str) -> std::io::Result<()> {
    replace_file(path, text.as_bytes())
}

/// Replaces the file atomically, with its owner and mode. A new file is private: it may hold a key.
pub fn replace_file(path: &Path, content: &[u8]) -> std::io::Result<()> {
    replace_file_with_lock(path, content).map(drop)
}

/// Like [`replace_file`]. The new file appears with an exclusive lock, if its file system has locks,
/// and keeps it until the result is dropped.
pub fn replace_file_with_lock(path: &Path, content: &[u8]) -> std::io::Result<File> {
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let directory = path.parent().unwrap_or(&path);
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    if let Ok(metadata) = path.metadata() {
        fchown(&file, Some(metadata.uid()), Some(metadata.gid()))?;
        file.as_file().set_permissions(metadata.permissions())?;
    }
    file.write_all(content)?;
    file.as_file().sync_all()?;
    let _ = file.as_file().try_lock();
    let file = file.persist(&path)?;
    File::open(directory)?.sync_all()?;
    Ok(file)
}
