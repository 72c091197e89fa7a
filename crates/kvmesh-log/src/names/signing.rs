//! Signs a box's namings and withdrawals, within the limits that keep them on every replica.

use std::cmp::Reverse;
use std::sync::Arc;

use kvmesh_core::identity::{KeyPair, NodeId, PublicKey};

use super::checkpoint::{TAGGED_NAMING_VERSION, TAGGED_WITHDRAWAL_VERSION};
use super::limits::{MAX_AUTHOR_BYTES, MAX_NAME_COUNT, MAX_TOTAL_BYTES, NameError};
use super::retention::{CHECKPOINT_ENTRY_COUNT, get_rank};
use super::template::NamedTemplate;
use super::view::{
    NAME_OVERHEAD_BYTES, get_text_bytes, is_name_removed, list_author_namings, list_namings,
};
use crate::body::{EntryBody, EntryError, Key, Value};
use crate::change::Change;
use crate::entry::Entry;
use crate::id::{EntryId, NameHash};
use crate::register::Register;
use crate::values::{NameCheckpoint, NameMarker};

/// A checkpoint leaves this many withdrawals whole. Their times then still order them against the
/// namings of another disk that the box has not seen.
const KEPT_WITHDRAWAL_COUNT: usize = 8;
/// Beyond the year 9999, so that a version cannot overflow.
const MAX_VERSION_TIME_MS: u64 = 1 << 48;

/// One command of the box with `key_pair`. The last entry of each result is the command's own, and
/// a checkpoint may precede it.
pub struct NameCommand<'a> {
    pub operator: &'a PublicKey,
    pub key_pair: &'a KeyPair,
    pub register: &'a Register,
    /// By the client's clock, or 0.
    pub issued_unix_ms: u64,
    pub nonce: [u8; 16],
    /// Whether `register` has every confirmed entry of this box, including those of its other disks.
    pub has_read_quorum: bool,
}

impl NameCommand<'_> {
    /// Leaves room for `reserved_templates`, which the box may sign later.
    pub fn sign_naming(
        &self,
        template: &NamedTemplate,
        reserved_templates: &[NamedTemplate],
    ) -> Result<Change, NameError> {
        let key = self.create_key(template.name());
        self.check_quotas(template, reserved_templates)?;
        let mut change = self.sign_checkpoint()?.ok_or(NameError::QuorumRequired)?;
        let body = self.create_body(key, create_text_value(template), &change);
        change.entries.push(self.sign_body(body)?);
        change.blobs.push(template.blob().encode());
        Ok(change)
    }

    /// No limit refuses the withdrawal of a name in effect. Repeating it signs a new entry, which also
    /// outranks an unseen naming, if `may_sign_repetition`. Otherwise it returns the stored one.
    pub fn sign_withdrawal(
        &self,
        name: &str,
        may_sign_repetition: impl FnOnce() -> bool,
    ) -> Result<Change, NameError> {
        let key = self.create_key(name);
        let effective = self.register.get_effective(&key);
        let effective = effective.ok_or(NameError::UnknownName)?;
        let checkpoint = self.sign_checkpoint()?;
        if effective.body().value == Value::Removed
            && !(checkpoint.is_some() && may_sign_repetition())
        {
            return Ok(Change {
                entries: vec![effective.clone()],
                ..Change::default()
            });
        }
        let mut change = checkpoint.unwrap_or_default();
        let body = self.create_body(key, Value::Removed, &change);
        change.entries.push(self.sign_body(body)?);
        Ok(change)
    }

    /// Signs a naming that was a file with `tag`, or with `None` its withdrawal. The entry depends on
    /// nothing else, so a restored copy of the file repeats it instead of undoing a later command.
    pub fn sign_tagged(
        &self,
        tag: u32,
        template: Option<&NamedTemplate>,
    ) -> Result<Change, NameError> {
        let (key, value, version) = match template {
            Some(template) => (
                self.create_key(template.name()),
                create_text_value(template),
                TAGGED_NAMING_VERSION,
            ),
            // The name of a former mesh is private, so not even its hash is published.
            None => (
                self.create_key(&format!("tag {tag}")),
                Value::Removed,
                TAGGED_WITHDRAWAL_VERSION,
            ),
        };
        let body = EntryBody {
            key,
            value,
            version,
            supersedes: Vec::new(),
            issued_unix_ms: 0,
            nonce: u128::from(tag).to_le_bytes(),
        };
        let mut change = self.sign_checkpoint()?.unwrap_or_default();
        change.entries.push(self.sign_body(body)?);
        let blob = template.map(|template| template.blob().encode());
        change.blobs.extend(blob);
        Ok(change)
    }

    fn check_quotas(
        &self,
        template: &NamedTemplate,
        reserved_templates: &[NamedTemplate],
    ) -> Result<(), NameError> {
        let name_hash = NameHash::compute(template.name());
        if is_name_removed(self.register, name_hash) {
            return Err(NameError::Removed(template.name().to_owned()));
        }
        let own_namings = list_author_namings(self.register, self.key_pair.public_key());
        let has_name = |entry: &&Arc<Entry>| entry.body().key.get_name_hash() == Some(name_hash);
        if own_namings.iter().any(has_name) {
            return Ok(());
        }
        let get_size = |template: &NamedTemplate| template.blob().encode().len();
        let reserved_sizes = reserved_templates
            .iter()
            .filter(|other| *other != template)
            .map(get_size);
        let own_sizes = own_namings.iter().map(|entry| get_text_bytes(entry));
        let other_sizes: Vec<_> = own_sizes.chain(reserved_sizes).collect();
        let size_bytes = get_size(template);
        if other_sizes.len() >= MAX_NAME_COUNT
            || other_sizes.iter().sum::<usize>() + size_bytes > MAX_AUTHOR_BYTES
        {
            return Err(NameError::AuthorQuotaExceeded);
        }
        let total_bytes: usize = list_namings(self.register)
            .into_iter()
            .map(|entry| get_text_bytes(entry) + NAME_OVERHEAD_BYTES)
            .sum();
        if total_bytes + size_bytes + NAME_OVERHEAD_BYTES > MAX_TOTAL_BYTES {
            return Err(NameError::TotalQuotaExceeded);
        }
        Ok(())
    }

    /// The change is empty unless a checkpoint is due. Returns `None` if one is due, but impossible.
    fn sign_checkpoint(&self) -> Result<Option<Change>, NameError> {
        let author = self.key_pair.public_key();
        let mut entries = self.register.list_author_entries(author);
        if entries.len() < CHECKPOINT_ENTRY_COUNT {
            return Ok(Some(Change::default()));
        }
        entries.sort_by_key(|entry| Reverse(get_rank(entry)));
        let mut withdrawal_count = 0;
        let (kept_entries, ended_entries): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|entry| {
                let body = entry.body();
                match body.value {
                    _ if self.register.get_effective(&body.key) != Some(entry) => false,
                    Value::Removed => {
                        withdrawal_count += 1;
                        withdrawal_count <= KEPT_WITHDRAWAL_COUNT
                    }
                    _ => body.value.get_text_ref().is_some(),
                }
            });
        let Some(checkpoint) =
            NameCheckpoint::create(&ended_entries, &kept_entries, self.has_read_quorum)
        else {
            return Ok(None);
        };
        let mut change = Change::default();
        let value = Value::NameCheckpoint(Box::new(checkpoint));
        let body = self.create_body(Key::NameCheckpoint(author), value, &change);
        change.entries.push(self.sign_body(body)?);
        Ok(Some(change))
    }

    /// The version is a hybrid logical clock. It exceeds that of every entry that the box has seen,
    /// and with a client's clock also those of its other disks.
    fn create_body(&self, key: Key, value: Value, earlier_change: &Change) -> EntryBody {
        let stored_version = get_latest_version(self.register, self.key_pair.public_key());
        let latest_version = (earlier_change.entries.iter())
            .map(|entry| NameMarker::new(entry).get_version())
            .fold(stored_version, u64::max);
        let time_ms = self.issued_unix_ms.min(MAX_VERSION_TIME_MS);
        EntryBody {
            key,
            value,
            version: time_ms.max(latest_version.saturating_add(1)),
            supersedes: list_superseded_ids(self.register, &key),
            issued_unix_ms: self.issued_unix_ms,
            nonce: self.nonce,
        }
    }

    fn create_key(&self, name: &str) -> Key {
        Key::Name {
            author: self.key_pair.public_key(),
            name: NameHash::compute(name),
        }
    }

    fn sign_body(&self, body: EntryBody) -> Result<Arc<Entry>, EntryError> {
        Entry::sign(self.operator, self.key_pair, body)
    }
}

/// Returns the hybrid logical clock of `author`. The times of its lists of kept names are part of it,
/// so that a reopened list ends exactly the namings that precede it.
fn get_latest_version(register: &Register, author: NodeId) -> u64 {
    let lists = register.list_entries(&Key::KeptNames(author)).iter();
    (register.list_author_entries(author).into_iter())
        .map(|entry| NameMarker::new(entry).get_version())
        .chain(lists.map(|list| list.body().issued_unix_ms))
        .fold(TAGGED_WITHDRAWAL_VERSION, u64::max)
}

/// Returns the heads of `key` and its latest other entries. The lists are short, because they count
/// against the author's space.
fn list_superseded_ids(register: &Register, key: &Key) -> Vec<EntryId> {
    const EARLIER_ID_COUNT: usize = 2;
    let mut ids = register.list_seen_ids(key);
    ids.truncate(register.list_heads(key).len() + EARLIER_ID_COUNT);
    ids
}

fn create_text_value(template: &NamedTemplate) -> Value {
    Value::Text {
        blob: template.blob().compute_ref(),
        trusted_boxes: Vec::new(),
    }
}

/// Signs the list of the namings of `author` that stay in effect once it is no longer a member.
/// `value` is [`Value::Entries`] or [`Value::AllEntries`].
pub fn sign_kept_names(
    operator_key_pair: &KeyPair,
    register: &Register,
    author: NodeId,
    value: Value,
    issued_unix_ms: u64,
    nonce: [u8; 16],
) -> Result<Arc<Entry>, EntryError> {
    let key = Key::KeptNames(author);
    let body = EntryBody {
        key,
        value,
        version: register.list_entries(&key).len() as u64 + 1,
        supersedes: register.list_seen_ids(&key),
        issued_unix_ms: issued_unix_ms
            .max(get_latest_version(register, author).min(MAX_VERSION_TIME_MS)),
        nonce,
    };
    Entry::sign(&operator_key_pair.public_key(), operator_key_pair, body)
}

/// Marks the empty list of a removal. It is no value of its own, because 0.8.0 could not decode that.
const REMOVAL_NONCE: [u8; 16] = [u8::MAX; 16];

/// Signs the list that ends all names of `author`, even those of a concurrent list.
pub fn sign_removal_list(
    operator_key_pair: &KeyPair,
    register: &Register,
    author: NodeId,
    issued_unix_ms: u64,
) -> Result<Arc<Entry>, EntryError> {
    let value = Value::Entries(Vec::new());
    sign_kept_names(
        operator_key_pair,
        register,
        author,
        value,
        issued_unix_ms,
        REMOVAL_NONCE,
    )
}

pub(crate) fn is_list_of_removal(list: &Entry) -> bool {
    list.body().nonce == REMOVAL_NONCE
}
