//! What a box keeps of the names in a former operator's log. An author's card may be damaged or
//! outdated at its enrolment, so every box keeps a copy of every name for it.
//! See journal/names-across-key-replacement.md.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::legacy::names::hash_naming;
use kvmesh_log::{Entry, Key, Register};
use kvmesh_platform::Disk;
use serde::{Deserialize, Serialize};

use super::former_keys::compute_list_version;
use super::former_name::describe_file;
use crate::log::segments::DIRECTORY;

const OWN_LOGS_PATH: &str = "records/former-entries";
const MAX_OWN_LOG_COUNT: usize = 8;
const COPIES_NAME_PREFIX: &str = "former-namings-";
/// The copies share this many files, so that an enrolment writes few, and a request reads little.
const COPY_FILE_COUNT: u8 = 64;
/// Eight times a file's share of a full building's names.
const MAX_COPY_FILE_BYTES: usize = 1 << 20;

/// The entries that this box has signed under one former ID, as far as it knows them.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct OwnLog {
    pub operator: PublicKey,
    pub author: NodeId,
    pub member_ids: BTreeSet<NodeId>,
    /// Encoded. With the operator's entries that end any of them.
    pub entries: Vec<Bytes>,
    /// Of the namings in effect whose texts were damaged.
    pub missing_tags: Vec<u32>,
}

impl OwnLog {
    /// Newest first.
    pub async fn load_all(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        let logs = describe_file(OWN_LOGS_PATH).try_load(disk).await?;
        Ok(logs.unwrap_or_default())
    }

    /// Adds `new_logs`, or replaces their earlier versions.
    pub async fn save_all(disk: &dyn Disk, new_logs: &[Self]) -> io::Result<()> {
        let mut logs = Self::load_all(disk).await?;
        logs.retain(|log| new_logs.iter().all(|other| other.author != log.author));
        logs.splice(..0, new_logs.iter().cloned());
        logs.truncate(MAX_OWN_LOG_COUNT);
        describe_file(OWN_LOGS_PATH).save(disk, &logs).await
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = Arc<Entry>> {
        let entries = self.entries.iter();
        entries.filter_map(|encoded| Entry::load(&self.operator, encoded).ok())
    }

    pub fn create_register(&self) -> Register {
        self.iter_entries().collect()
    }

    pub fn find_naming(&self, tag: u32) -> Option<Arc<Entry>> {
        let mut namings = self.iter_entries().filter(|entry| is_naming(entry));
        namings.find(|naming| hash_naming(naming) == tag)
    }

    /// Of the author's lists of kept names that a later one has replaced, as at a readmission.
    pub fn list_replaced_list_versions(&self) -> Vec<u64> {
        let entries = self.iter_entries();
        let lists = entries.filter(|entry| entry.body().key == Key::KeptNames(self.author));
        let ids = lists.flat_map(|list| list.body().supersedes.clone());
        ids.map(|id| compute_list_version(&id)).collect()
    }

    /// Returns the tags of the namings that have ended, or whose texts this box has had.
    pub fn list_known_tags(&self) -> Vec<u32> {
        let namings = self.iter_entries().filter(|entry| is_naming(entry));
        let tags = namings.map(|naming| hash_naming(&naming));
        tags.filter(|tag| !self.missing_tags.contains(tag))
            .collect()
    }
}

fn is_naming(entry: &Entry) -> bool {
    entry.body().key.get_author().is_some() && entry.body().value.get_text_ref().is_some()
}

/// Another box's naming, which was in effect at this box's enrolment.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct NamingCopy {
    pub author: NodeId,
    pub tag: u32,
    pub encoded_entry: Bytes,
    pub blob: Bytes,
}

impl NamingCopy {
    /// Authors with equal results share a file.
    pub fn format_path(author: NodeId) -> String {
        let index = author.0[0] % COPY_FILE_COUNT;
        format!("{DIRECTORY}/{COPIES_NAME_PREFIX}{index}")
    }

    pub async fn load_file(disk: &dyn Disk, path: &str) -> io::Result<Vec<Self>> {
        let copies = describe_file(path).try_load(disk).await?;
        Ok(copies.unwrap_or_default())
    }

    /// Adds `copies` to the file at `path`. Beyond its limit, the earlier and the last ones are dropped.
    pub async fn extend_file(disk: &dyn Disk, path: &str, mut copies: Vec<Self>) -> io::Result<()> {
        let mut earlier_copies = Self::load_file(disk, path).await?;
        earlier_copies.retain(|copy| !copies.contains(copy));
        copies.extend(earlier_copies);
        let mut size_bytes = 0;
        copies.retain(|copy| {
            size_bytes += copy.encoded_entry.len() + copy.blob.len();
            size_bytes <= MAX_COPY_FILE_BYTES
        });
        describe_file(path).save(disk, &copies).await
    }

    /// Returns the author and the tag of every copy.
    pub async fn list_tags(disk: &dyn Disk) -> io::Result<BTreeSet<(NodeId, u32)>> {
        let mut tags = BTreeSet::new();
        for path in Self::list_paths(disk).await? {
            let copies = Self::load_file(disk, &path).await?;
            tags.extend(copies.iter().map(|copy| (copy.author, copy.tag)));
        }
        Ok(tags)
    }

    /// Deletes the copies with the authors and tags of `tags` from the file at `path`.
    pub async fn remove_copies(
        disk: &dyn Disk,
        path: &str,
        tags: &BTreeSet<(NodeId, u32)>,
    ) -> io::Result<()> {
        let mut copies = Self::load_file(disk, path).await?;
        copies.retain(|copy| !tags.contains(&(copy.author, copy.tag)));
        describe_file(path).save(disk, &copies).await
    }

    async fn list_paths(disk: &dyn Disk) -> io::Result<Vec<String>> {
        let names = disk
            .list(DIRECTORY)
            .await?
            .into_iter()
            .map(|file| file.name);
        let names = names.filter(|name| name.starts_with(COPIES_NAME_PREFIX));
        Ok(names.map(|name| format!("{DIRECTORY}/{name}")).collect())
    }

    pub async fn remove_files(disk: &dyn Disk) -> io::Result<()> {
        for path in Self::list_paths(disk).await? {
            disk.remove(&path).await?;
        }
        Ok(())
    }
}
