//! This computer's replica of the operator's entries and their texts. It restores what a box lacks,
//! also after the loss of the quorum. Each file is named after its content. A command locks the
//! files of the entries that it is submitting, and other commands skip those: a refusal is final.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use kvmesh_core::identity::PublicKey;
use kvmesh_log::{BlobRef, Change, Entry, Register, ZoneId};
use kvmesh_net::operator::Snapshot;

use super::journal::format_zone_name;
use crate::text_file::replace_file_with_lock;

const ENTRY_EXTENSION: &str = "entry";
const BLOB_EXTENSION: &str = "blob";

pub struct Replica {
    pub directory: PathBuf,
    pub operator: PublicKey,
    /// Its own entries are in a subdirectory, unless it is the first.
    pub zone: ZoneId,
}

/// The locked entry files that one submission has added. They stay unless it is discarded.
#[derive(Default)]
pub struct PendingEntries {
    files: Vec<(PathBuf, File)>,
}

impl PendingEntries {
    pub fn discard(self) -> anyhow::Result<()> {
        for (path, _lock) in &self.files {
            remove_file(path)?;
            File::open(path.parent().unwrap_or(path))?.sync_all()?;
        }
        Ok(())
    }
}

impl Replica {
    /// Skips the entries that a command is submitting, and a damaged file, whose entry a box can
    /// supply again.
    pub fn load_register(&self) -> anyhow::Result<Register> {
        Ok(self.load_entries()?.0)
    }

    /// Also returns the entries that commands are submitting.
    fn load_entries(&self) -> anyhow::Result<(Register, Vec<Arc<Entry>>)> {
        let (mut register, mut pending_entries) = (Register::default(), Vec::new());
        let directories = BTreeSet::from([self.directory.clone(), self.get_zone_directory()]);
        let paths: Result<Vec<_>, _> = directories
            .iter()
            .map(|path| list_entry_files(path))
            .collect();
        for path in paths?.into_iter().flatten() {
            // A discarded file is removed before it is unlocked, so the read must follow this check.
            let Some(is_pending) = is_file_locked(&path)? else {
                continue;
            };
            let Some(encoded) = read_file(&path)? else {
                continue;
            };
            match Entry::load(&self.operator, &encoded) {
                Ok(entry) if is_pending => pending_entries.push(entry),
                Ok(entry) if self.get_entry_path(&entry) == path => register.extend([entry]),
                // It belongs to the first zone.
                Ok(entry) if self.get_entry_path(&entry).file_name() == path.file_name() => {}
                _ => eprintln!("warning: ignoring the damaged file {}", path.display()),
            }
        }
        Ok((register, pending_entries))
    }

    /// Returns `None` if `blob` is absent or damaged.
    pub fn read_blob(&self, blob: &BlobRef) -> anyhow::Result<Option<Bytes>> {
        let path = self.get_blob_path(blob);
        Ok(read_file(&path)?.filter(|bytes| {
            let is_intact = BlobRef::compute(bytes) == *blob;
            if !is_intact {
                eprintln!("warning: ignoring the damaged file {}", path.display());
            }
            is_intact
        }))
    }

    /// Saves `change` before its submission. Adds its new entries to `pending`, also if it fails.
    pub fn save_pending_change(
        &self,
        change: &Change,
        pending: &mut PendingEntries,
    ) -> anyhow::Result<()> {
        self.save_blobs(change)?;
        for entry in &change.entries {
            let path = self.get_entry_path(entry);
            if read_file(&path)?.as_ref() != Some(entry.encoded()) {
                let file = write_file(&path, entry.encoded())?;
                pending.files.push((path, file));
            }
        }
        Ok(())
    }

    fn save_blobs(&self, change: &Change) -> anyhow::Result<()> {
        for blob in &change.blobs {
            write_file(&self.get_blob_path(&BlobRef::compute(blob)), blob)?;
        }
        Ok(())
    }

    /// Adds the operator's entries of `register`, and their blobs from `fetch_blob`. Deletes the
    /// texts that have left the history.
    pub fn merge_register(
        &self,
        register: &Register,
        fetch_blob: impl Fn(&BlobRef) -> anyhow::Result<Option<Bytes>>,
    ) -> anyhow::Result<()> {
        let (mut merged, pending_entries) = self.load_entries()?;
        let is_new = |entry: &&Arc<Entry>| {
            entry.body().key.get_author().is_none() && !merged.contains(&entry.id())
        };
        let mut change = Change {
            entries: register.iter().filter(is_new).cloned().collect(),
            ..Change::default()
        };
        merged.extend(change.entries.iter().cloned());
        let mut required_blobs = merged.list_required_blobs();
        for blob in &required_blobs {
            if self.read_blob(blob)?.is_none() {
                change.blobs.extend(fetch_blob(blob)?);
            }
        }
        self.save_blobs(&change)?;
        for entry in &change.entries {
            write_file(&self.get_entry_path(entry), entry.encoded())?;
        }
        required_blobs.extend(pending_entries.iter().filter_map(|entry| entry.blob()));
        for blob in merged.iter().filter_map(|entry| entry.blob()) {
            if !required_blobs.contains(&blob) {
                remove_file(&self.get_blob_path(&blob))?;
            }
        }
        Ok(())
    }

    pub fn remove_entry(&self, entry: &Entry) -> anyhow::Result<()> {
        remove_file(&self.get_entry_path(entry))
    }

    /// Returns a change for each entry of `register` that the box of `snapshot` lacks, or whose blob
    /// it lacks.
    pub fn list_missing_changes(
        &self,
        register: &Register,
        snapshot: &Snapshot,
    ) -> anyhow::Result<Vec<Change>> {
        let mut changes = Vec::new();
        for (entry, blob) in register.list_missing_entries(
            |id| snapshot.register.contains(id),
            |blob| snapshot.missing_blobs.contains(blob),
        ) {
            let bytes = blob.map(|blob| self.read_blob(&blob)).transpose()?;
            if bytes == Some(None) {
                // The box must still learn that its text is replaced. Only a blob proves an imported entry.
                let is_effective = register.get_effective(&entry.body().key) == Some(&entry);
                if !is_effective || snapshot.register.contains(&entry.id()) {
                    continue;
                }
                eprintln!(
                    "warning: neither this computer nor the box has the text of version {} of a template or client profile; \
                     if `kvmesh template show` or `kvmesh client show` keeps failing, publish that file again",
                    entry.body().version
                );
                if entry.is_imported() {
                    continue;
                }
            }
            changes.push(Change {
                blobs: Vec::from_iter(bytes.flatten()),
                ..entry.into()
            });
        }
        Ok(changes)
    }

    fn get_entry_path(&self, entry: &Entry) -> PathBuf {
        let directory = match entry.body().key.is_site_wide() {
            true => self.directory.clone(),
            false => self.get_zone_directory(),
        };
        directory.join(format!("{}.{ENTRY_EXTENSION}", entry.id()))
    }

    fn get_blob_path(&self, blob: &BlobRef) -> PathBuf {
        self.directory
            .join(format!("{}.{BLOB_EXTENSION}", hex::encode(blob.digest.0)))
    }

    fn get_zone_directory(&self) -> PathBuf {
        match self.zone {
            ZoneId::FIRST => self.directory.clone(),
            zone => self.directory.join(format_zone_name(zone)),
        }
    }
}

fn list_entry_files(directory: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let list_paths = || -> io::Result<Vec<PathBuf>> {
        let files = std::fs::read_dir(directory)?;
        files.map(|file| Ok(file?.path())).collect()
    };
    let mut paths = ignore_absence(list_paths())
        .with_context(|| format!("cannot read {}", directory.display()))?
        .unwrap_or_default();
    paths.retain(|path| {
        path.extension()
            .is_some_and(|actual| actual == ENTRY_EXTENSION)
    });
    Ok(paths)
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn read_file(path: &Path) -> anyhow::Result<Option<Bytes>> {
    ignore_absence(std::fs::read(path).map(Bytes::from))
        .with_context(|| format!("cannot read {}", path.display()))
}

/// Returns `None` if the file is absent.
fn is_file_locked(path: &Path) -> anyhow::Result<Option<bool>> {
    let file = ignore_absence(File::open(path))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(file.map(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock))))
}

fn remove_file(path: &Path) -> anyhow::Result<()> {
    ignore_absence(std::fs::remove_file(path))
        .with_context(|| format!("cannot remove {}", path.display()))?;
    Ok(())
}

fn write_file(path: &Path, content: &[u8]) -> anyhow::Result<File> {
    let write_content = || {
        std::fs::create_dir_all(path.parent().unwrap_or(path))?;
        replace_file_with_lock(path, content)
    };
    write_content().with_context(|| format!("cannot write {}", path.display()))
}
