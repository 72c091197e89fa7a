//! A name that is a file on its author's disk, and has no entry yet.
//!
//! A box with a new operator may be in another building, so it keeps its names private until it
//! recognizes its neighbors. See journal/bugs/L31-names-after-key-replacement.md. Release 0.7.0 also
//! wrote such files for the commands of a box that listed no other.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_log::Entry;
use kvmesh_log::legacy::names::{decode_body, encode_body, hash_naming};
use kvmesh_log::names::NamedTemplate;
use kvmesh_platform::{Disk, HeaderOrder, StateFile, TEMPORARY_SUFFIX};
use serde::{Deserialize, Serialize};

use crate::log::segments::DIRECTORY;

const FILE_NAME_PREFIX: &str = "pending-name-";

#[derive(Clone, Serialize, Deserialize)]
pub struct FormerName {
    pub name: String,
    /// The title and the text. Empty if 0.7.0 has withdrawn the name.
    pub body: Bytes,
    /// Identifies the naming, so that a restored copy of this file does not undo its withdrawal.
    pub tag: u32,
    /// The box's ID when it named the text.
    pub author: NodeId,
    /// The members of the mesh of `author`, once the box has left it for another operator's.
    /// Empty if only a command may publish the name there.
    pub former_member_ids: BTreeSet<NodeId>,
}

pub(super) fn describe_file(path: &str) -> StateFile<'_> {
    StateFile {
        path,
        header_order: HeaderOrder::ChecksumFirst,
        max_read_count: 3,
    }
}

fn format_path(name: &str) -> String {
    let digest = Digest::compute(name.as_bytes());
    format!("{DIRECTORY}/{FILE_NAME_PREFIX}{digest}")
}

impl FormerName {
    /// `naming` is the entry of `template` in the mesh of `member_ids`.
    pub(super) fn new(
        naming: &Entry,
        template: &NamedTemplate,
        member_ids: &BTreeSet<NodeId>,
    ) -> Self {
        Self {
            name: template.name().to_owned(),
            body: encode_body(template),
            tag: hash_naming(naming),
            author: (naming.body().key.get_author()).expect("a naming has an author"),
            former_member_ids: member_ids.clone(),
        }
    }

    /// Returns the readable names, and the first error.
    pub async fn load_all(disk: &dyn Disk) -> (Vec<Self>, io::Result<()>) {
        let (mut names, mut files) = (Vec::new(), Vec::new());
        let mut result = disk.list(DIRECTORY).await.map(|listed| files = listed);
        for file in files {
            if file.name.starts_with(FILE_NAME_PREFIX) && !file.name.ends_with(TEMPORARY_SUFFIX) {
                let path = format!("{DIRECTORY}/{}", file.name);
                let loaded = describe_file(&path).try_load::<Self>(disk).await;
                result = result.and(loaded.map(|name| names.extend(name)));
            }
        }
        (names, result)
    }

    /// Returns `None` after a withdrawal.
    pub fn decode_template(&self) -> Option<NamedTemplate> {
        decode_body(&self.body)
    }

    pub async fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        describe_file(&format_path(&self.name))
            .save(disk, self)
            .await
    }

    pub async fn remove_file(disk: &dyn Disk, name: &str) -> io::Result<()> {
        let _guard = disk.lock_directory(DIRECTORY).await;
        match disk.remove(&format_path(name)).await {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => disk.sync_directory(DIRECTORY).await,
        }
    }
}
