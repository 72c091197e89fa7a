//! A name that is on its author's disk, and has no slot yet.
//!
//! Only a quorum knows which slots are free. A box that lists no other may have an old disk, and one
//! with a new operator may be in another building. See journal/bugs/L10-withdrawal-deletes-other-name.md.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::{Disk, HeaderOrder, StateFile, TEMPORARY_SUFFIX};
use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::name_version::{NameVersion, hash_naming, hash_tagged_naming};
use crate::named_template::NamedTemplate;
use crate::record::Record;
use crate::storage::{DIRECTORY, format_segment_path};
use crate::view::MeshView;

const FILE_NAME_PREFIX: &str = "pending-name-";

#[derive(Clone, Serialize, Deserialize)]
pub struct PendingName {
    pub name: String,
    /// Of its record. Empty after a withdrawal, because a copy of this disk may have published the name.
    pub body: Bytes,
    /// Random. The version of its record contains it, so a restored disk does not publish the name again.
    /// An enrolment replaces it with the hash of the former naming.
    pub version_tag: u32,
    /// The box's ID when it named the text.
    pub author: NodeId,
    /// The members of the mesh of `author`, once the box has left it for another operator's.
    /// Empty if only a command may publish the name there.
    pub former_member_ids: BTreeSet<NodeId>,
}

fn describe_file(path: &str) -> StateFile<'_> {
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

impl PendingName {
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

    /// Returns the names, pending or not, that the stopped box of `view` has under its current key.
    /// Those that it has withdrawn while pending, or that the operator has removed, have no body.
    pub async fn collect_own_names(
        disk: &dyn Disk,
        view: &MeshView,
        create_tag: impl Fn() -> u32,
    ) -> io::Result<Vec<Self>> {
        if let Some(path) = view.unread_segment_index.map(format_segment_path) {
            return Err(io::Error::other(format!(
                "cannot read {path}, which may have named templates; try again, or delete that file"
            )));
        }
        let (records, author) = (&view.records, view.box_id);
        let (pending_names, result) = Self::load_all(disk).await;
        result?;
        // The segment with this box's own membership may be damaged.
        let own_records = Vec::from_iter(
            (records.iter_named_records(author)).chain(records.iter_unlisted_names(author)),
        );
        let mut bodies = BTreeMap::new();
        for mut pending in pending_names {
            if own_records.iter().any(|record| {
                NameVersion::decode(record.header.version).contains_tag(pending.version_tag)
            }) {
                (pending.author, pending.body) = (author, Bytes::new());
            }
            if pending.author == author {
                let hash = hash_tagged_naming(author, pending.version_tag);
                bodies.insert(pending.name, (pending.body, hash));
            }
        }
        for record in own_records {
            if let Content::NamedTemplate(template) = &record.content {
                let hash = hash_naming(&record.header);
                bodies.insert(template.name().to_owned(), (record.body.clone(), hash));
            }
        }
        let create_name = |(name, (body, hash)): (String, (Bytes, u32))| Self {
            // Other boxes publish that hash if this disk has missed the name's withdrawal.
            version_tag: if body.is_empty() { create_tag() } else { hash },
            body: match records.get_template_version(&name) {
                0 => body,
                _ => Bytes::new(),
            },
            name,
            author,
            // A box that was killed early may not have saved its own membership.
            former_member_ids: records.members().keys().copied().chain([author]).collect(),
        };
        Ok(bodies.into_iter().map(create_name).collect())
    }

    /// Whether `record` is this very naming, and neither its withdrawal nor a later one.
    pub fn is_published_in(&self, record: &Record) -> bool {
        matches!(&record.content, Content::NamedTemplate(template) if template.name() == self.name)
            && NameVersion::decode(record.header.version).has_tag(self.version_tag)
    }

    /// Whether `record` is the withdrawal of this very naming.
    pub fn is_withdrawn_in(&self, record: &Record) -> bool {
        record.body.is_empty()
            && NameVersion::decode(record.header.version).has_tag(self.version_tag)
    }

    /// Returns `None` after a withdrawal.
    pub fn decode_template(&self) -> Option<NamedTemplate> {
        NamedTemplate::decode(&self.body)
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
