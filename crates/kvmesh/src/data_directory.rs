//! The lock on a data directory, and the file through which local commands find its server.

use std::fs::{DirBuilder, File, OpenOptions, TryLockError};
use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::key::Scope;
use kvmesh_platform::READ_TIMEOUT;
use kvmesh_platform::os::overwrite_file;
use kvmesh_store::format::FileName;
use kvmesh_store::{BLOCK_DIRECTORY, ENCRYPTED_MAGIC};
use serde::{Deserialize, Serialize};

use crate::config::StateFormat;
use crate::text_file::read_text_file;

/// Neighbors and statistics.
pub(crate) const STATE_DIRECTORY: &str = "state";
/// The texts that the box had named before a new enrolment.
pub(crate) use kvmesh_net::log::names::FORMER_NAMES_DIRECTORY;
/// Identifies the current operator if the credentials are damaged or deleted.
pub(crate) const OPERATOR_PATH: &str = "identity/operator.json";
const LOCK_FILE_NAME: &str = "kvmesh.lock";
pub(crate) const ENDPOINT_FILE_NAME: &str = "endpoint.json";
const MAX_ENDPOINT_RETRY_DELAY: Duration = Duration::from_secs(30);
const MAX_ENDPOINT_BYTES: u64 = 4096;
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Excludes other processes from the data directory until it is dropped or the process ends.
pub struct DirectoryLock {
    _file: File,
    /// Set if a power cut could remove the data directory itself.
    pub sync_error: Option<anyhow::Error>,
}

impl DirectoryLock {
    /// Whether kvmesh has ever used `data_directory`.
    pub fn is_present(data_directory: &Path) -> bool {
        data_directory.join(LOCK_FILE_NAME).exists()
    }

    pub fn is_held(data_directory: &Path) -> bool {
        File::open(data_directory.join(LOCK_FILE_NAME))
            .is_ok_and(|file| file.try_lock_shared().is_err())
    }

    /// Creates `data_directory`, accessible to its owner alone, if needed.
    pub fn acquire(data_directory: &Path) -> anyhow::Result<Self> {
        let mut lock = Self::acquire_without_sync(data_directory)?;
        lock.sync_error = sync_ancestors(data_directory).err();
        Ok(lock)
    }

    /// Like [`Self::acquire`], but a sync that hangs becomes [`Self::sync_error`].
    pub(crate) async fn acquire_with_timeout(data_directory: &Path) -> anyhow::Result<Self> {
        let mut lock = Self::acquire_without_sync(data_directory)?;
        lock.sync_error = run_with_timeout(data_directory, sync_ancestors).await.err();
        Ok(lock)
    }

    fn acquire_without_sync(data_directory: &Path) -> anyhow::Result<Self> {
        let file = DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(data_directory)
            .and_then(|()| {
                let path = data_directory.join(LOCK_FILE_NAME);
                // A read-only descriptor suffices for the lock, and works on read-only flash.
                File::open(&path).or_else(|_| create_private_file(&path))
            })
            .with_context(|| {
                format!(
                    "cannot open the data directory {}",
                    data_directory.display()
                )
            })?;
        // `is_held` takes the lock for an instant, which must not fail a starting server.
        let deadline = Instant::now() + LOCK_TIMEOUT;
        let result = loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(LOCK_RETRY_INTERVAL)
                }
                result => break result,
            }
        };
        match result {
            Ok(()) => Ok(Self {
                _file: file,
                sync_error: None,
            }),
            Err(TryLockError::WouldBlock) => bail!(
                "another kvmesh process is using the data directory {}; stop it first, as with `sudo systemctl stop kvmesh`",
                data_directory.display()
            ),
            Err(TryLockError::Error(error)) => Err(error).with_context(|| {
                format!(
                    "cannot lock the data directory {}",
                    data_directory.display()
                )
            }),
        }
    }
}

/// Describes the latest server of a data directory. The file outlives the server.
#[derive(Clone, Serialize, Deserialize)]
pub struct Endpoint {
    pub url: String,
    pub address: SocketAddr,
    pub pid: u32,
    /// Proves that a client can read the data directory. It changes at every start.
    pub owner_token: String,
    /// Random. A restart for a rollout changes it, but neither `pid` nor `owner_token`.
    #[serde(default)]
    pub start_id: u32,
    /// As they were when the server started. A split model has several.
    #[serde(default)]
    pub model_files: Vec<ModelFile>,
    /// A second copy of the choice in `defaults/`.
    pub default_state_format: Option<StateFormat>,
    /// Of the model. The next start lists it until its own model has loaded.
    pub fingerprint: Option<Fingerprint>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ModelFile {
    pub path: String,
    pub size_bytes: u64,
}

impl ModelFile {
    /// Omits a file that is inaccessible, or whose path is not UTF-8.
    pub(crate) fn inspect_model(model_path: &Path) -> Vec<Self> {
        let paths = kvmesh_llama::list_model_files(model_path);
        (paths.iter())
            .filter_map(|path| Self::inspect_path(path))
            .collect()
    }

    pub(crate) fn is_changed(&self) -> bool {
        Self::inspect_path(self.path.as_ref()).as_ref() != Some(self)
    }

    fn inspect_path(path: &Path) -> Option<Self> {
        Some(Self {
            path: std::path::absolute(path).ok()?.to_str()?.to_owned(),
            size_bytes: path.metadata().ok()?.len(),
        })
    }
}

/// A link stays in a browser's history, so it must not contain `owner_token` itself.
pub fn derive_link_token(owner_token: &str) -> String {
    hex::encode(Digest::compute(format!("kvmesh dashboard link {owner_token}").as_bytes()).0)
}

impl Endpoint {
    pub fn load(data_directory: &Path) -> anyhow::Result<Self> {
        let path = data_directory.join(ENDPOINT_FILE_NAME);
        serde_json::from_str(&read_text_file(&path, MAX_ENDPOINT_BYTES)?)
            .with_context(|| format!("{} is malformed", path.display()))
    }

    pub(crate) async fn load_with_timeout(data_directory: &Path) -> anyhow::Result<Self> {
        run_with_timeout(data_directory, Self::load).await
    }

    /// Repeats a failed [`Self::save`] until it succeeds. A write that hangs may still succeed, and
    /// each repetition would block another thread.
    pub(crate) async fn retry_save(self, data_directory: PathBuf, mut error: anyhow::Error) {
        let mut delay = Duration::from_millis(100);
        while !error.is::<tokio::time::error::Elapsed>() {
            tokio::time::sleep(delay).await;
            delay = MAX_ENDPOINT_RETRY_DELAY.min(2 * delay);
            match self.save(&data_directory).await {
                Ok(()) => return,
                Err(next_error) => error = next_error,
            }
        }
    }

    /// Replaces the file atomically. It needs no fsync, because every start rewrites it.
    pub(crate) async fn save(&self, data_directory: &Path) -> anyhow::Result<()> {
        let content = serde_json::to_vec(self)?;
        run_with_timeout(data_directory, move |data_directory| {
            let path = data_directory.join(ENDPOINT_FILE_NAME);
            let temporary_path = path.with_extension("tmp");
            create_private_file(&temporary_path)?.write_all(&content)?;
            Ok(std::fs::rename(temporary_path, path)?)
        })
        .await
    }
}

/// For the I/O of a start that the box can do without.
async fn run_with_timeout<T: Send + 'static>(
    data_directory: &Path,
    operation: impl FnOnce(&Path) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let data_directory = data_directory.to_owned();
    let task = tokio::task::spawn_blocking(move || operation(&data_directory));
    (tokio::time::timeout(READ_TIMEOUT, task).await)
        .with_context(|| format!("the card did not respond within {READ_TIMEOUT:?}"))??
}

/// Durably overwrites and deletes the subdirectories `names`, except for the blocklist and `kept_paths`.
/// After an error, it erases the rest and then fails. The caller holds the [`DirectoryLock`].
pub(crate) fn erase_directories(
    data_directory: &Path,
    names: &[&str],
    kept_paths: &[&str],
) -> anyhow::Result<()> {
    let mut result = Ok(());
    for name in names {
        let describe_failure = || format!("cannot delete {}", data_directory.join(name).display());
        result = result
            .and(erase_directory(data_directory, name, kept_paths).with_context(describe_failure));
    }
    File::open(data_directory)?.sync_all()?;
    result
}

/// Erases the box's files, and then deletes the directory if it is empty and neither a link nor a mount point.
fn erase_directory(data_directory: &Path, name: &str, kept_paths: &[&str]) -> std::io::Result<()> {
    let directory = data_directory.join(name);
    match directory.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let mut result = Ok(());
    for entry in std::fs::read_dir(&directory)? {
        let entry = entry?;
        let file_name = entry.file_name().to_string_lossy().into_owned();
        // A linked or mounted drive may have other programs' files. kvmesh creates no subdirectory.
        let stem = file_name.split('.').next().unwrap_or_default();
        let is_foreign = entry.file_type().is_ok_and(|file_type| file_type.is_dir())
            || (name == BLOCK_DIRECTORY && FileName::parse(&format!("{stem}.block")).is_none());
        let path = &*format!("{name}/{file_name}");
        let is_kept = kvmesh_node::BLOCKLIST_PATHS.contains(&path) || kept_paths.contains(&path);
        if !(is_foreign || is_kept) {
            result = result.and(erase_entry(&entry));
        }
    }
    File::open(&directory)?.sync_all()?;
    result?;
    std::fs::remove_dir(&directory).or_else(|error| match error.kind() {
        ErrorKind::DirectoryNotEmpty | ErrorKind::NotADirectory | ErrorKind::ResourceBusy => Ok(()),
        _ => Err(error),
    })
}

/// Does not overwrite shared blocks and encrypted files, which can be gigabytes.
fn erase_entry(entry: &std::fs::DirEntry) -> std::io::Result<()> {
    let (path, file_type) = (entry.path(), entry.file_type()?);
    let is_encrypted = || {
        let mut magic = [0; ENCRYPTED_MAGIC.len()];
        let result = File::open(&path).and_then(|mut file| file.read_exact(&mut magic));
        result.is_ok() && magic == ENCRYPTED_MAGIC
    };
    let name = FileName::parse(&entry.file_name().to_string_lossy());
    let is_shared = name.is_some_and(|name| name.id.scope == Scope::Shared);
    if file_type.is_file() && !is_shared && !is_encrypted() {
        overwrite_file(OpenOptions::new().write(true).open(&path)?)?;
    }
    std::fs::remove_file(path)
}

/// Makes `path` and each directory above it durable.
pub(crate) fn sync_ancestors(path: &Path) -> anyhow::Result<()> {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    for ancestor in path.canonicalize()?.ancestors() {
        let result = File::open(ancestor).and_then(|file| file.sync_all());
        match result.as_ref().map_err(std::io::Error::kind) {
            // This process did not write to such a directory, or its file system has no fsync.
            Err(PermissionDenied | ReadOnlyFilesystem | InvalidInput | Unsupported) => {}
            _ => result.with_context(|| format!("cannot sync {}", ancestor.display()))?,
        }
    }
    Ok(())
}

fn create_private_file(path: &Path) -> std::io::Result<File> {
    OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_checks_of_the_lock_do_not_fail_its_acquisition() {
        let directory = tempfile::TempDir::new().unwrap();
        drop(DirectoryLock::acquire(directory.path()).unwrap());
        // The state in the middle of `is_held`.
        let file = File::open(directory.path().join(LOCK_FILE_NAME)).unwrap();
        file.lock_shared().unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(2 * LOCK_RETRY_INTERVAL);
            drop(file);
        });
        let _lock = DirectoryLock::acquire(directory.path()).unwrap();
        assert!(DirectoryLock::is_held(directory.path()));
    }
}

#[test]
fn only_the_missing_file_of_a_split_model_counts_as_changed() {
    let directory = tempfile::tempdir().unwrap();
    let paths =
        [1, 2].map(|number| (directory.path()).join(format!("m-0000{number}-of-00002.gguf")));
    // GGUF version 3, no tensors, and one key of type u16.
    let counts = [0_u64, 1, "split.count".len() as u64].map(u64::to_le_bytes);
    let header = [
        b"GGUF\x03\0\0\0",
        counts.as_flattened(),
        b"split.count\x02\0\0\0\x02\0",
    ];
    for path in &paths {
        std::fs::write(path, header.concat()).unwrap();
    }
    let files = ModelFile::inspect_model(&paths[0]);
    std::fs::remove_file(&paths[1]).unwrap();
    let changed_files = files.iter().filter(|file| file.is_changed());
    assert!(
        changed_files
            .map(|file| Path::new(&file.path))
            .eq([&paths[1]])
    );
}
