//! A data directory in the operating system's file system.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use super::add_path;
use crate::{Disk, FileEntry};

/// Keeps a stray file from exhausting memory.
pub const DEFAULT_MAX_FILE_BYTES: u64 = 80 << 20;

#[derive(Clone, Debug)]
pub struct OsDisk {
    root: PathBuf,
    /// The read of a larger file fails with `FileTooLarge`.
    pub(super) max_file_bytes: Arc<AtomicU64>,
    /// A directory that exists may not be durable: its creator may have died before the fsync.
    synced_directories: Arc<Mutex<BTreeSet<PathBuf>>>,
}

impl OsDisk {
    /// `root` is created by the first write.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self {
            root: root.into(),
            max_file_bytes: Arc::new(DEFAULT_MAX_FILE_BYTES.into()),
            synced_directories: Arc::default(),
        }
    }

    /// Runs `operation` on the absolute form of `path`, on a thread that may block.
    async fn run_blocking<T: Send + 'static>(
        &self,
        path: &str,
        operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let path = self.root.join(path);
        tokio::task::spawn_blocking(move || {
            operation(&path).map_err(|error| add_path(error, &path))
        })
        .await?
    }

    /// Like [`Self::run_blocking`], after the directory of `path` exists durably.
    async fn run_write(
        &self,
        path: &str,
        operation: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let synced_directories = self.synced_directories.clone();
        self.run_blocking(path, move |path| {
            let (directory, mut synced_directories) = (get_parent(path), synced_directories.lock());
            if !(directory.exists() && synced_directories.contains(directory)) {
                synced_directories.remove(directory);
                remove_empty_directory(directory)?;
                create_directory(directory)?;
                synced_directories.insert(directory.to_owned());
            }
            drop(synced_directories);
            operation(path)
        })
        .await
    }
}

#[async_trait]
impl Disk for OsDisk {
    async fn read(&self, path: &str) -> io::Result<Bytes> {
        let max_file_bytes = self.max_file_bytes.load(Ordering::Relaxed);
        self.run_blocking(path, move |path| read_file(path, max_file_bytes))
            .await
    }

    async fn write(&self, path: &str, parts: Vec<Bytes>, sync: bool) -> io::Result<()> {
        self.run_write(path, move |path| write_file(path, &parts, sync))
            .await
    }

    async fn read_range(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        self.run_blocking(path, move |path| {
            let mut content = vec![0; length];
            File::open(path)?.read_exact_at(&mut content, offset)?;
            Ok(content.into())
        })
        .await
    }

    async fn write_range(&self, path: &str, offset: u64, content: Bytes) -> io::Result<()> {
        self.run_write(path, move |path| {
            let file = open_for_writing(path, false)?;
            file.write_all_at(&content, offset)?;
            file.sync_data()
        })
        .await
    }

    async fn rename(&self, source: &str, destination: &str) -> io::Result<()> {
        let destination = self.root.join(destination);
        self.run_blocking(source, |source| fs::rename(source, destination))
            .await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.run_blocking(path, |path| fs::remove_file(path)).await
    }

    async fn sync_directory(&self, directory: &str) -> io::Result<()> {
        self.run_blocking(directory, sync_directory).await
    }

    async fn list(&self, directory: &str) -> io::Result<Vec<FileEntry>> {
        self.run_blocking(directory, list_files).await
    }

    async fn count_free_bytes(&self, directory: &str) -> io::Result<Option<u64>> {
        self.run_blocking(directory, |path| {
            let space = match rustix::fs::statvfs(path) {
                Err(rustix::io::Errno::NOENT) => rustix::fs::statvfs(get_parent(path)),
                result => result,
            }?;
            // A file system without a fixed size reports 0 blocks.
            Ok((space.f_blocks > 0).then(|| space.f_bavail.saturating_mul(space.f_frsize)))
        })
        .await
    }

    async fn overwrite_file(&self, path: &str) -> io::Result<()> {
        self.run_blocking(path, |path| {
            overwrite_file(OpenOptions::new().write(true).open(path)?)
        })
        .await
    }
}

/// Durably replaces the content of `file`, which is open at its start, with zeros.
pub fn overwrite_file(mut file: File) -> io::Result<()> {
    io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
    file.sync_all()
}

fn read_file(path: &Path, max_file_bytes: u64) -> io::Result<Bytes> {
    let file = File::open(path)?;
    let size_bytes = file.metadata()?.len();
    if size_bytes > max_file_bytes {
        let message = format!("{size_bytes} bytes exceed the limit of {max_file_bytes}");
        return Err(io::Error::new(ErrorKind::FileTooLarge, message));
    }
    let mut content = Vec::with_capacity(size_bytes as usize);
    file.take(size_bytes).read_to_end(&mut content)?;
    Ok(content.into())
}

fn open_for_writing(path: &Path, truncates: bool) -> io::Result<File> {
    OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(truncates)
        .mode(0o600)
        .open(path)
}

fn write_file(path: &Path, parts: &[Bytes], sync: bool) -> io::Result<()> {
    let mut file = open_for_writing(path, true)?;
    parts.iter().try_for_each(|part| file.write_all(part))?;
    if sync { file.sync_all() } else { Ok(()) }
}

fn get_parent(path: &Path) -> &Path {
    match path.parent() {
        Some(parent) if !parent.as_os_str().is_empty() => parent,
        _ => Path::new("."),
    }
}

/// The sync of an empty directory's entry may have failed, in this process or an earlier one. Another
/// sync would then succeed without writing, unless the entry is new. Files follow only a success.
fn remove_empty_directory(directory: &Path) -> io::Result<()> {
    use ErrorKind::{DirectoryNotEmpty, NotADirectory, NotFound, PermissionDenied, ResourceBusy};
    fs::remove_dir(directory).or_else(|error| match error.kind() {
        NotFound | DirectoryNotEmpty => Ok(()),
        // A symbolic link, a mount point or a read-only parent, which the operator has created.
        NotADirectory | ResourceBusy | PermissionDenied => Ok(()),
        _ => Err(error),
    })
}

/// Creates `directory` and its ancestors if needed, and syncs its entry and each new one.
fn create_directory(directory: &Path) -> io::Result<()> {
    let parent = get_parent(directory);
    if !parent.exists() && parent != directory {
        create_directory(parent)?;
    }
    match DirBuilder::new().mode(0o700).create(directory) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => sync_directory(parent),
    }
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

fn list_files(directory: &Path) -> io::Result<Vec<FileEntry>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound && directory.is_symlink() => {
            return Err(io::Error::other(
                "the link's target is missing or not mounted",
            ));
        }
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let mut files = Vec::new();
    for entry in entries {
        let entry = entry?;
        let size_bytes = match entry.metadata() {
            Ok(metadata) if metadata.is_file() => metadata.len(),
            // The file still exists, and its owner would delete or replace it if it were left out.
            Err(error) if error.kind() != ErrorKind::NotFound => 0,
            _ => continue,
        };
        if let Ok(name) = entry.file_name().into_string() {
            files.push(FileEntry { name, size_bytes });
        }
    }
    files.sort_unstable_by(|left, right| left.name.cmp(&right.name));
    Ok(files)
}
