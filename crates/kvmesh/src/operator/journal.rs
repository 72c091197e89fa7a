//! What this computer has signed and seen, in files beside the operator's key. They are a second
//! source besides the box, which may have an old disk or be in a partition.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use kvmesh_core::codec::encode;
use kvmesh_core::identity::{KeyPair, PublicKey};
use kvmesh_log::zones::has_been_linked;
use kvmesh_log::{Entry, EntryId, Key, Register, ZoneId};
use kvmesh_net::mesh::{KnownMembers, MeshView, SignedChange};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::secret_file::{KEY_HEADER, read_secret_file};
use crate::text_file::{read_text_file, replace_text_file};

const MAX_FILE_BYTES: u64 = 16 << 20;
const VERSIONS_EXTENSION: &str = "versions";
const EDITS_EXTENSION: &str = "pending-edits";
/// Has the edits of releases up to 0.8.0. The program of 0.7.0 still uses it during an upgrade.
const UNCONFIRMED_EXTENSION: &str = "unconfirmed";
const SIGNED_EXTENSION: &str = "signed";
const INVITATIONS_EXTENSION: &str = "invitations";
const MEMBERS_EXTENSION: &str = "members";
const REVOCATIONS_EXTENSION: &str = "revocations";
/// Each zone has its own files of these.
const ZONE_EXTENSIONS: [&str; 3] = [
    INVITATIONS_EXTENSION,
    MEMBERS_EXTENSION,
    REVOCATIONS_EXTENSION,
];
const REPLICA_EXTENSION: &str = "replica";
const CREATED_EXTENSION: &str = "created";
/// Has the public key to which the other files belong.
const OWNER_EXTENSION: &str = "owner";
/// Exists from the creation of a key until its first backup.
const SINGLE_COPY_EXTENSION: &str = "single-copy";

/// An edit that was submitted, and may or may not have taken effect.
#[derive(Serialize, Deserialize)]
pub struct UnconfirmedEdit {
    pub command: String,
    pub version: u64,
    /// The text that it puts into effect or stages. `None` removes the template.
    pub text: Option<Arc<str>>,
    #[serde(default)]
    pub is_staged: bool,
    /// The value of `rollback --to`.
    pub target_revision: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct KeyCreation {
    /// Differs in a copy of the key's directory.
    key_inode: u64,
    /// Whether the key's creator signs invitations without `kvmesh invite`.
    has_unrecorded_invitations: bool,
}

pub struct Journal {
    key_path: PathBuf,
    /// `None` if the key cannot be read.
    operator: Option<PublicKey>,
    /// Selects the files of members, revocations and invitations.
    zone: ZoneId,
}

impl Journal {
    pub fn new(key_path: &Path) -> Self {
        Self {
            key_path: key_path.to_owned(),
            zone: ZoneId::FIRST,
            operator: (read_secret_file(key_path, KEY_HEADER).ok())
                .map(|seed| KeyPair::from_seed(seed).public_key()),
        }
    }

    pub fn select_zone(self, zone: ZoneId) -> Self {
        Self { zone, ..self }
    }

    /// Records that the key is new, and forgets an earlier key at its path.
    pub fn start_new_mesh(
        &self,
        has_backup: bool,
        has_unrecorded_invitations: bool,
    ) -> anyhow::Result<()> {
        for extension in [
            VERSIONS_EXTENSION,
            EDITS_EXTENSION,
            UNCONFIRMED_EXTENSION,
            INVITATIONS_EXTENSION,
        ] {
            let _ = std::fs::remove_file(self.resolve_path(extension)?);
        }
        self.write_file(MEMBERS_EXTENSION, &KnownMembers::default())?;
        let creation = KeyCreation {
            key_inode: self.key_path.metadata()?.ino(),
            has_unrecorded_invitations,
        };
        self.write_file(CREATED_EXTENSION, &creation)?;
        if has_backup {
            return Ok(());
        }
        let path = self.key_path.with_added_extension(SINGLE_COPY_EXTENSION);
        write_json_file(&path, &self.operator)
    }

    /// Call before a backup or a restore: another computer can then install boxes with the key.
    pub fn forget_new_mesh(&self) -> anyhow::Result<()> {
        let path = self.key_path.with_added_extension(SINGLE_COPY_EXTENSION);
        if path.try_exists()? {
            std::fs::remove_file(&path)
                .with_context(|| format!("cannot remove {}", path.display()))?;
            if let Some(directory) = std::path::absolute(&path)?.parent() {
                File::open(directory)?.sync_all()?;
            }
        }
        Ok(())
    }

    /// Returns the last version of `name` that a release up to 0.7.0 has signed here, or 0.
    pub fn load_signed_version(&self, name: &str) -> anyhow::Result<u64> {
        Ok(self.load_entry(VERSIONS_EXTENSION, name)?.unwrap_or(0))
    }

    /// `log_version` is the highest that a release since 0.8.0 has signed. An edit of 0.7.0 up to
    /// that version has been repeated, or was itself the repetition for the old boxes.
    pub fn load_unconfirmed_edit(
        &self,
        name: &str,
        log_version: u64,
    ) -> anyhow::Result<Option<UnconfirmedEdit>> {
        if let Some(edit) = self.load_entry(EDITS_EXTENSION, name)? {
            return Ok(Some(edit));
        }
        let signed_version = self.load_signed_version(name)?;
        let edit = self.load_entry::<UnconfirmedEdit>(UNCONFIRMED_EXTENSION, name)?;
        Ok(edit.filter(|edit| edit.version > signed_version.min(log_version)))
    }

    pub fn save_unconfirmed_edit(
        &self,
        name: &str,
        edit: Option<UnconfirmedEdit>,
    ) -> anyhow::Result<()> {
        self.save_entry(EDITS_EXTENSION, name, edit)?;
        // Only the program of 0.7.0 may remove its own edit.
        if let Some(edit) = self.load_entry::<UnconfirmedEdit>(UNCONFIRMED_EXTENSION, name)?
            && edit.version > self.load_signed_version(name)?
        {
            self.save_entry::<UnconfirmedEdit>(UNCONFIRMED_EXTENSION, name, None)?;
        }
        Ok(())
    }

    /// Forgets the edit of `name`, unless another command has saved one after `version`.
    pub fn finish_edit(&self, name: &str, version: u64) -> anyhow::Result<()> {
        match self.load_entry::<UnconfirmedEdit>(EDITS_EXTENSION, name)? {
            Some(edit) if edit.version > version => Ok(()),
            _ => self.save_unconfirmed_edit(name, None),
        }
    }

    /// Returns the last entry of `key` that this computer has submitted.
    pub fn load_signed_id(&self, key: &Key) -> anyhow::Result<Option<EntryId>> {
        self.load_entry(SIGNED_EXTENSION, &hex::encode(encode(key)))
    }

    pub fn save_signed_id(&self, entry: &Entry) -> anyhow::Result<()> {
        let name = hex::encode(encode(&entry.body().key));
        self.save_entry(SIGNED_EXTENSION, &name, Some(entry.id()))
    }

    pub fn remove_signed_id(&self, key: &Key) -> anyhow::Result<()> {
        self.save_entry::<EntryId>(SIGNED_EXTENSION, &hex::encode(encode(key)), None)
    }

    /// Returns the file that each invitation was written to.
    pub fn load_invitations(&self) -> BTreeMap<PublicKey, String> {
        let result = (self.load_file(INVITATIONS_EXTENSION))
            .inspect_err(|error| eprintln!("warning: {error:#}"));
        result.ok().flatten().unwrap_or_default()
    }

    pub fn save_invitation(&self, id: PublicKey, path: &Path) -> anyhow::Result<()> {
        self.save_entry(
            INVITATIONS_EXTENSION,
            &id.to_string(),
            Some(path.display().to_string()),
        )
    }

    /// Returns `None` if another computer may have the key, and it has not been used with a mesh here.
    pub fn load_known_members(
        &self,
        view: &MeshView,
        register: &Register,
    ) -> anyhow::Result<Option<KnownMembers>> {
        if self.zone != ZoneId::FIRST {
            // Until a command has linked it, a zone has only the boxes of its first invitations.
            let is_new = !has_been_linked(register, self.zone) && self.has_invited_all(view);
            let members = self.load_file(MEMBERS_EXTENSION)?;
            return Ok(members.or_else(|| is_new.then(KnownMembers::default)));
        }
        let path = self.key_path.with_added_extension(SINGLE_COPY_EXTENSION);
        let is_single_copy = path.try_exists()? && self.has_installed_mesh(view)?;
        let members = self.load_file(MEMBERS_EXTENSION)?;
        Ok(members.filter(|members| is_single_copy || *members != KnownMembers::default()))
    }

    /// Returns the boxes that this computer has seen listed.
    pub fn list_known_ids(&self) -> anyhow::Result<Vec<PublicKey>> {
        let members: KnownMembers = self.load_file(MEMBERS_EXTENSION)?.unwrap_or_default();
        Ok(members.iter_ids().collect())
    }

    /// Whether this computer has created the key, and the invitation of every member of `view`.
    fn has_installed_mesh(&self, view: &MeshView) -> anyhow::Result<bool> {
        let Some(creation) = self.load_file::<KeyCreation>(CREATED_EXTENSION)? else {
            return Ok(false);
        };
        Ok(creation.key_inode == self.key_path.metadata()?.ino()
            && (creation.has_unrecorded_invitations || self.has_invited_all(view)))
    }

    fn has_invited_all(&self, view: &MeshView) -> bool {
        let paths = self.load_invitations();
        let is_own_invitation = |id| paths.get(id).is_some_and(|path| !path.is_empty());
        (view.get_members().iter()).all(|member| is_own_invitation(&member.invitation))
    }

    pub fn update_known_members(
        &self,
        update: impl FnOnce(&mut KnownMembers),
    ) -> anyhow::Result<()> {
        self.update_file(MEMBERS_EXTENSION, update)
    }

    /// Returns the records of the revocations that this computer knows to be in effect, and of the
    /// closures that a release up to 0.7.0 has seen.
    pub fn load_revocations(&self) -> anyhow::Result<Vec<u8>> {
        let changes: Vec<String> = self.load_file(REVOCATIONS_EXTENSION)?.unwrap_or_default();
        Ok(changes.iter().flat_map(hex::decode).flatten().collect())
    }

    pub fn save_revocations<'a>(
        &self,
        changes: impl IntoIterator<Item = &'a SignedChange>,
    ) -> anyhow::Result<()> {
        self.update_file(REVOCATIONS_EXTENSION, |stored: &mut BTreeSet<String>| {
            stored.extend(
                changes
                    .into_iter()
                    .map(|change| hex::encode(&change.encoded)),
            );
        })
    }

    pub fn get_replica_directory(&self) -> anyhow::Result<PathBuf> {
        self.resolve_path(REPLICA_EXTENSION)
    }

    /// A key that replaces another at the same path has its ID in the names of its files.
    fn resolve_path(&self, extension: &str) -> anyhow::Result<PathBuf> {
        let owner: Option<PublicKey> =
            read_json_file(&self.key_path.with_added_extension(OWNER_EXTENSION))?;
        let mut path = self.key_path.clone();
        if let Some(operator) = self
            .operator
            .filter(|operator| owner.is_some_and(|owner| owner != *operator))
        {
            path.add_extension(format!("{operator:?}"));
        }
        if self.zone != ZoneId::FIRST && ZONE_EXTENSIONS.contains(&extension) {
            path.add_extension(format_zone_name(self.zone));
        }
        Ok(path.with_added_extension(extension))
    }

    fn load_file<T: DeserializeOwned>(&self, extension: &str) -> anyhow::Result<Option<T>> {
        read_json_file(&self.resolve_path(extension)?)
    }

    fn update_file<T: Serialize + DeserializeOwned + Default>(
        &self,
        extension: &str,
        update: impl FnOnce(&mut T),
    ) -> anyhow::Result<()> {
        // Commands may run concurrently. On a file system without locks, one update can be lost.
        let _lock = File::open(&self.key_path).and_then(|file| file.lock().map(|()| file));
        let mut value = self.load_file(extension)?.unwrap_or_default();
        update(&mut value);
        self.write_file(extension, &value)
    }

    fn write_file(&self, extension: &str, value: &impl Serialize) -> anyhow::Result<()> {
        let owner_path = self.key_path.with_added_extension(OWNER_EXTENSION);
        if let Some(operator) = self.operator
            && read_json_file::<PublicKey>(&owner_path)?.is_none()
        {
            write_json_file(&owner_path, &operator)?;
        }
        write_json_file(&self.resolve_path(extension)?, value)
    }

    fn load_entry<T: DeserializeOwned>(
        &self,
        extension: &str,
        name: &str,
    ) -> anyhow::Result<Option<T>> {
        let entries = self.load_file::<BTreeMap<String, T>>(extension)?;
        Ok(entries.and_then(|mut entries| entries.remove(name)))
    }

    /// Removes the entry `name` if `value` is `None`.
    fn save_entry<T: Serialize + DeserializeOwned>(
        &self,
        extension: &str,
        name: &str,
        value: Option<T>,
    ) -> anyhow::Result<()> {
        self.update_file(extension, |entries: &mut BTreeMap<String, T>| {
            entries.remove(name);
            entries.extend(value.map(|value| (name.to_owned(), value)));
        })
    }
}

/// Returns the part of a file name that stands for `zone`.
pub fn format_zone_name(zone: ZoneId) -> String {
    format!("zone-{:08x}", zone.0)
}

/// Returns `None` if the file is absent or damaged. A file that cannot be read may be intact.
fn read_json_file<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let error = match read_text_file(path, MAX_FILE_BYTES)
        .and_then(|text| Ok(serde_json::from_str(&text)?))
    {
        Ok(value) => return Ok(Some(value)),
        Err(error) => error,
    };
    match error.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(io::ErrorKind::NotFound) => {}
        Some(_) => return Err(error),
        None => eprintln!("warning: ignoring {}: {error:#}", path.display()),
    }
    Ok(None)
}

fn write_json_file(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    replace_text_file(path, &serde_json::to_string(value)?)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// A key on a read-only drive must stay usable.
pub fn warn_if_unsaved(result: anyhow::Result<()>) {
    if let Err(error) = result {
        eprintln!("warning: {error:#}");
    }
}
