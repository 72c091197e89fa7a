//! Reads the names of a stopped box, which is about to replace its key.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::legacy::import_records;
use kvmesh_log::legacy::names::hash_naming;
use kvmesh_log::names::{
    NameCommand, NamedTemplate, has_tagged_entry, is_name_removed, list_author_namings,
    list_namings,
};
use kvmesh_log::roster::list_closures;
use kvmesh_log::{BlobRef, Entry, Key, NameHash, Register};
use kvmesh_platform::{Disk, read_optional_file};
use kvmesh_records::{Credentials, RecordSet, Storage, format_segment_path};

use super::former_log::{NamingCopy, OwnLog};
use super::{FormerKeys, FormerName};
use crate::log::persistence::format_blob_path;
use crate::log::{StoredLog, segments};

pub struct StoredNames {
    /// Those that the box offers under its current key, or that have outlasted one of its former keys.
    pub own_names: Vec<FormerName>,
    /// The names of files that the log has replaced or ended.
    obsolete_file_names: Vec<String>,
    /// One for each of those keys.
    own_logs: Vec<OwnLog>,
    operator: PublicKey,
    register: Register,
    /// Those that have no file.
    blobs: BTreeMap<BlobRef, Bytes>,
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
        let mut names = Self {
            own_names: Vec::new(),
            obsolete_file_names,
            own_logs: Vec::new(),
            operator,
            register,
            blobs,
            member_ids,
        };
        let former_keys = FormerKeys::load(disk).await?;
        let former_ids = former_keys.get_signatures().iter().map(|(id, _)| *id);
        // An interrupted enrolment has added `author`.
        let former_ids = former_ids.filter(|id| *id != author && names.has_author(*id));
        for id in Vec::from_iter([author].into_iter().chain(former_ids)) {
            names.add_own_names(disk, id).await?;
        }
        Ok(names)
    }

    /// Whether the names of `id` are in effect. A revocation of 0.7.0 has ended them without a list.
    fn has_author(&self, id: NodeId) -> bool {
        let mut entries = self.register.list_author_entries(id).into_iter();
        self.member_ids.contains(&id)
            || self.register.get_effective(&Key::KeptNames(id)).is_some()
            || entries.any(|entry| !entry.is_imported())
    }

    fn is_removed(&self, naming: &Entry) -> bool {
        let name: Option<NameHash> = naming.body().key.get_name_hash();
        name.is_some_and(|name| is_name_removed(&self.register, name))
    }

    /// Returns the blob of `naming` and its content, unless it is damaged or missing.
    async fn read_text(
        &self,
        disk: &dyn Disk,
        naming: &Entry,
    ) -> io::Result<Option<(Bytes, NamedTemplate)>> {
        let blob = naming.blob().expect("a naming has a text");
        let content = match self.blobs.get(&blob) {
            Some(content) => Some(content.clone()),
            None => read_optional_file(disk, &format_blob_path(&blob)).await?,
        };
        Ok(content.and_then(|content| {
            let template = NamedTemplate::decode(&self.operator, naming, &content)?;
            Some((content, template))
        }))
    }

    async fn add_own_names(&mut self, disk: &dyn Disk, author: NodeId) -> io::Result<()> {
        let mut missing_tags = Vec::new();
        for naming in list_author_namings(&self.register, author) {
            if self.is_removed(naming) {
                continue;
            }
            let Some((_, template)) = self.read_text(disk, naming).await? else {
                tracing::warn!("the text of a named template is damaged or missing");
                missing_tags.push(hash_naming(naming));
                continue;
            };
            if (self.own_names.iter()).all(|other| other.name != template.name()) {
                let former = FormerName::new(naming, &template, &self.member_ids);
                self.own_names.push(former);
            }
        }
        let mut entries = self.register.list_author_entries(author);
        let names = entries
            .iter()
            .filter_map(|entry| entry.body().key.get_name_hash());
        let keys = BTreeSet::from_iter(names.map(Key::Template).chain([Key::KeptNames(author)]));
        entries.extend(keys.iter().flat_map(|key| self.register.list_heads(key)));
        self.own_logs.push(OwnLog {
            operator: self.operator,
            author,
            member_ids: self.member_ids.clone(),
            entries: Vec::from_iter(entries.iter().map(|entry| entry.encoded().clone())),
            missing_tags,
        });
        Ok(())
    }

    /// Returns the namings in effect of the other boxes, each with its author.
    fn list_other_namings(&self) -> Vec<(NodeId, &Arc<Entry>)> {
        let namings = list_namings(&self.register).into_iter();
        let namings = namings.filter_map(|naming| Some((naming.body().key.get_author()?, naming)));
        namings
            .filter(|(author, naming)| {
                self.own_logs.iter().all(|log| log.author != *author)
                    && self.has_author(*author)
                    && !self.is_removed(naming)
            })
            .collect()
    }

    /// Returns the names of the boxes that have left. Those that do not return have no other author.
    pub async fn read_kept_names(&self, disk: &dyn Disk) -> Vec<NamedTemplate> {
        let mut templates = Vec::new();
        for (author, naming) in self.list_other_namings() {
            // Every box has these texts, so an unreadable one must not prevent the enrolment.
            if !self.member_ids.contains(&author)
                && let Ok(Some((_, template))) = self.read_text(disk, naming).await
            {
                templates.push(template);
            }
        }
        templates
    }

    async fn save_copies(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut namings_by_path = BTreeMap::<_, Vec<_>>::new();
        for (author, naming) in self.list_other_namings() {
            let namings = namings_by_path.entry(NamingCopy::format_path(author));
            namings.or_default().push((author, naming));
        }
        for (path, namings) in namings_by_path {
            let mut copies = Vec::new();
            for (author, naming) in namings {
                if let Ok(Some((blob, _))) = self.read_text(disk, naming).await {
                    copies.push(NamingCopy {
                        author,
                        tag: hash_naming(naming),
                        encoded_entry: naming.encoded().clone(),
                        blob,
                    });
                }
            }
            NamingCopy::extend_file(disk, &path, copies).await?;
        }
        Ok(())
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

    /// Keeps the box's names for a mesh of another operator, and a copy of the other boxes' names.
    pub async fn save_former_names(&self, disk: &dyn Disk) -> io::Result<()> {
        OwnLog::save_all(disk, &self.own_logs).await?;
        if let Err(error) = self.save_copies(disk).await {
            tracing::warn!(%error, "cannot keep copies of the other boxes' named templates");
        }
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
