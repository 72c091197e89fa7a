//! The node's data directory.

use std::io;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::OwnedMutexGuard;

/// Files with this suffix are incomplete writes. Their owner deletes them at start.
pub const TEMPORARY_SUFFIX: &str = ".tmp";
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileEntry {
    /// Without the directory.
    pub name: String,
    /// 0 if the file's metadata is unreadable.
    pub size_bytes: u64,
}

/// Paths are `directory/name`, relative to the data directory. Nothing survives a power cut until
/// it is synced, so that the simulator can expose a missing sync.
#[async_trait]
pub trait Disk: Send + Sync {
    async fn read(&self, path: &str) -> io::Result<Bytes>;

    /// Creates or replaces `path` with the concatenation of `parts`, readable by the owner alone.
    /// Creates its directory, durably, if needed. With `sync`, fsyncs the content.
    async fn write(&self, path: &str, parts: Vec<Bytes>, sync: bool) -> io::Result<()>;

    /// Returns `length` bytes from `offset`. Fails with `UnexpectedEof` if the file ends earlier.
    async fn read_range(&self, _path: &str, _offset: u64, _length: usize) -> io::Result<Bytes> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Writes `content` at `offset` and fsyncs the file. Creates the file like [`Disk::write`].
    async fn write_range(&self, _path: &str, _offset: u64, _content: Bytes) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn rename(&self, source: &str, destination: &str) -> io::Result<()>;

    async fn remove(&self, path: &str) -> io::Result<()>;

    /// After a failure, a later success says nothing about the changes that preceded the failure.
    async fn sync_directory(&self, directory: &str) -> io::Result<()>;

    /// Lists files in name order. A missing directory is empty.
    async fn list(&self, directory: &str) -> io::Result<Vec<FileEntry>>;

    /// Durably replaces the content of `path` with zeros, in the sectors that it occupies.
    /// A disk that keeps no deleted content has nothing to overwrite.
    async fn overwrite_file(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }

    /// The free space of the file system that holds `directory`, or `None` if the disk does not know it.
    async fn count_free_bytes(&self, _directory: &str) -> io::Result<Option<u64>> {
        Ok(None)
    }

    /// Excludes other commits in `directory`. A disk without concurrent users needs no lock.
    async fn lock_directory(&self, _directory: &str) -> Option<OwnedMutexGuard<()>> {
        None
    }
}

/// Returns `None` only if `path` does not exist. After an error the file may be intact, so the
/// caller must neither overwrite it nor adopt a default.
pub async fn read_optional_file(disk: &dyn Disk, path: &str) -> io::Result<Option<Bytes>> {
    match disk.read(path).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Repeats `operation` with exponential backoff. Logs the first error as "cannot `action`".
pub async fn retry_until_success<T, E: std::fmt::Display, F: Future<Output = Result<T, E>>>(
    action: &str,
    mut operation: impl FnMut() -> F,
) -> T {
    let mut delay = FIRST_RETRY_DELAY;
    loop {
        match operation().await {
            Ok(value) => return value,
            Err(error) if delay == FIRST_RETRY_DELAY => {
                tracing::warn!("cannot {action}; retrying: {error}");
            }
            Err(_) => {}
        }
        tokio::time::sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}

/// Replaces `path` atomically and durably. Calls for one path must not overlap.
pub async fn commit_file(disk: &dyn Disk, path: &str, parts: Vec<Bytes>) -> io::Result<()> {
    commit_file_via(disk, &format!("{path}{TEMPORARY_SUFFIX}"), path, parts).await
}

/// Like [`commit_file`]. Writes that share `temporary_path`, which is in the directory of `path`, leave
/// at most one incomplete file, and must not overlap.
pub async fn commit_file_via(
    disk: &dyn Disk,
    temporary_path: &str,
    path: &str,
    parts: Vec<Bytes>,
) -> io::Result<()> {
    let (directory, _) = path.rsplit_once('/').expect("a path has a directory");
    let result = async {
        disk.write(temporary_path, parts, true).await?;
        // If another commit's sync failed after this rename, this one's would succeed without it.
        let _guard = disk.lock_directory(directory).await;
        disk.rename(temporary_path, path).await?;
        disk.sync_directory(directory).await
    }
    .await;
    if result.is_err() {
        // Frees the space of a partial write. The first error is the one to report.
        let _ = disk.remove(temporary_path).await;
    }
    result
}
