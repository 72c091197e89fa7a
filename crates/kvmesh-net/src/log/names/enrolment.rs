//! Reads the names of a stopped box, which is about to replace its key.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_log::legacy::import_records;
use kvmesh_log::legacy::names::{encode_body, hash_naming};
use kvmesh_log::names::{
    NameCommand, NamedTemplate, has_tagged_entry, is_name_removed, list_author_namings,
};
use kvmesh_log::roster::list_closures;
use kvmesh_log::{BlobRef, NameHash, Register};
use kvmesh_platform::{Disk, read_optional_file};
use kvmesh_records::{Credentials, RecordSet, Storage, format_segment_path};

use super::{FormerKeys, FormerName};
use crate::log::persistence::format_blob_path;
use crate::log::{StoredLog, segments};

pub struct StoredNames {
    /// Those that the box offers under its current key.
    pub own_names: Vec<FormerName>,
    /// The names of files that the log has replaced or ended.
    obsolete_file_names: Vec<String>,
    register: Register,
    member_ids: BTreeSet<NodeId>,
}

impl StoredNames {
    /// Fails if a file is unreadable, because the list would then be partial.
    pub async fn load(disk: &dyn Disk, credentials: &Credentials) -> io::Result<Self> {
        let (operator, author) = (credentials.operator, credentials.key_pair.public_key());
        let (storage, records) = Storage::load(disk, &operator).await?;
        let log = StoredLog::load(disk, operator).await?;
        let unread_records = storage
            .unread_indexes
            .iter()
            .copied()
            .map(format_segment_path);
        let unread_entries = log.segments.unread_indices.iter().copied();
        let mut unread_paths =
            unread_records.chain(unread_entries.map(segments::format_segment_path));
        if let Some(path) = unread_paths.next() {
            return Err(io::Error::other(format!(
                "cannot read {path}, which may have named templates; try again, or delete that file"
            )));
        }
        let (entries, mut blobs) = import_records(&operator, &records).map_err(io::Error::other)?;
        let mut register: Register = log.entries.into_iter().chain(entries).collect();

        let (files, result) = FormerName::load_all(disk).await;
        result?;
        let mut obsolete_file_names = Vec::new();
        for file in files {
            if file.author == author {
                let signer = NameCommand {
                    operator: &operator,
                    key_pair: &credentials.key_pair,
                    register: &register,
                    issued_unix_ms: 0,
                    nonce: [0; 16],
                    has_read_quorum: false,
                };
                let change = signer.sign_tagged(file.tag, file.decode_template().as_ref());
                let change = change.map_err(io::Error::other)?;
                register.extend(change.entries);
                blobs.extend(change.blobs);
            }
            if file.author == author || has_tagged_entry(&register, author, file.tag) {
                obsolete_file_names.push(file.name);
            }
        }

        let closures = list_closures(&register);
        let members = RecordSet::from_stored(operator, &closures, &records).get_member_list();
        // A box that was killed early may not have saved its own membership.
        let member_ids: BTreeSet<_> = members
            .iter()
            .map(|member| member.id)
            .chain([author])
            .collect();
        let blobs: BTreeMap<_, Bytes> = blobs
            .into_iter()
            .map(|blob| (BlobRef::compute(&blob), blob))
            .collect();
        let mut own_names = Vec::new();
        for naming in list_author_namings(&register, author) {
            let blob = naming.blob().expect("a naming has a text");
            let content = match blobs.get(&blob) {
                Some(content) => Some(content.clone()),
                None => read_optional_file(disk, &format_blob_path(&blob)).await?,
            };
            let template =
                content.and_then(|content| NamedTemplate::decode(&operator, naming, &content));
            let Some(template) = template else {
                tracing::warn!("the text of a named template is damaged or missing");
                continue;
            };
            if !is_name_removed(&register, NameHash::compute(template.name())) {
                own_names.push(FormerName {
                    name: template.name().to_owned(),
                    body: encode_body(&template),
                    tag: hash_naming(naming),
                    author,
                    former_member_ids: member_ids.clone(),
                });
            }
        }
        Ok(Self {
            own_names,
            obsolete_file_names,
            register,
            member_ids,
        })
    }

    /// Adds the key of `credentials`, which the key with `new_id` is about to replace, to the
    /// [`FormerKeys`] on `disk`.
    pub async fn save_former_key(
        &self,
        disk: &dyn Disk,
        credentials: &Credentials,
        new_id: NodeId,
    ) -> io::Result<()> {
        let former_key = &credentials.key_pair;
        FormerKeys::save_replacement(disk, former_key, new_id, &self.register, &self.member_ids)
            .await
    }

    /// Keeps the box's names for a mesh of another operator.
    pub async fn save_former_names(&self, disk: &dyn Disk) -> io::Result<()> {
        for former in &self.own_names {
            former.save(disk).await?;
        }
        for name in &self.obsolete_file_names {
            if self.own_names.iter().all(|former| former.name != *name) {
                FormerName::remove_file(disk, name).await?;
            }
        }
        Ok(())
    }
}
