//! Signs the entries of one edit of a template.

use std::sync::Arc;

use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_records::MAX_TEMPLATE_BYTES;
use serde::{Deserialize, Serialize};

use super::{TemplateEntries, get_keys, get_trusted_boxes, has_same_text, list_template_names};
use crate::blob::{BlobRef, TextBlob};
use crate::body::{EntryBody, EntryError, Key, Value};
use crate::change::Change;
use crate::entry::Entry;
use crate::id::{EntryId, NameHash};
use crate::register::Register;
use crate::values::Note;

pub const MAX_TEMPLATE_NAME_BYTES: usize = 64;
/// Every box keeps the texts in effect and the staged ones in memory, and its budget reserves this much.
pub const MAX_PUBLISHED_BYTES: u64 = 6 << 20;
const MAX_TRUSTED_BOX_COUNT: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum EditError {
    #[error(
        "invalid template: name {0:?} must have 1 to {MAX_TEMPLATE_NAME_BYTES} ASCII letters, digits, '-', '_' or '.'; pass another with --name"
    )]
    Name(String),
    #[error("invalid template: text has {0} bytes; expected 1 to {MAX_TEMPLATE_BYTES}")]
    TextSize(usize),
    #[error(
        "all published and staged texts may take {MAX_PUBLISHED_BYTES} bytes of each box's memory, which leaves {free_bytes} for this one, but it takes {text_bytes}; remove a template"
    )]
    TotalSize { text_bytes: u64, free_bytes: u64 },
    #[error(
        "another command has changed {name:?} to version {version}; check `kvmesh template show {name}`, and repeat this command if it still applies"
    )]
    Outdated { name: String, version: u64 },
    #[error(
        "the box has not received the text of version {0} yet; repeat the command in a few seconds, or use another box"
    )]
    MissingText(u64),
    #[error(transparent)]
    Entry(#[from] EntryError),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TemplateEdit {
    /// Puts the text into effect, and drops a staged one.
    Publish(Arc<str>),
    /// Lets boxes compute the text, while the current one stays in effect.
    Stage(Arc<str>),
    /// Drops the staged text.
    Unstage,
    /// Drops both texts.
    Remove,
    /// Keeps both texts and any conflict, and changes only the trusted boxes.
    Republish,
}

pub struct EditRequest<'a> {
    pub name: &'a str,
    pub edit: TemplateEdit,
    pub trusted_boxes: Vec<NodeId>,
    /// The text in effect and the staged one. A copy of an imported entry needs a blob of its own.
    pub current_texts: Vec<Arc<str>>,
    pub is_rollback: bool,
    /// Without a read of the quorum, the text in effect may already be replaced.
    pub may_be_outdated: bool,
    /// The edit's version exceeds this, and those of all entries of the template.
    pub last_signed_version: u64,
    pub issued_unix_ms: u64,
    pub nonce: [u8; 16],
}

impl<'a> EditRequest<'a> {
    /// Requests an edit through the box `box_id`, which the template then trusts.
    pub fn new(
        register: &Register,
        name: &'a str,
        edit: TemplateEdit,
        box_id: NodeId,
        issued_unix_ms: u64,
        nonce: [u8; 16],
    ) -> Self {
        Self {
            name,
            edit,
            trusted_boxes: list_trusted_boxes(register, name, box_id),
            current_texts: Vec::new(),
            is_rollback: false,
            may_be_outdated: false,
            last_signed_version: 0,
            issued_unix_ms,
            nonce,
        }
    }
}

pub struct SignedEdit {
    pub change: Change,
    pub version: u64,
}

/// Signs `request` as the successor of the template's entries in `register`.
pub fn sign_edit(
    key_pair: &KeyPair,
    register: &Register,
    request: &EditRequest,
) -> Result<SignedEdit, EditError> {
    validate_request(request)?;
    let name = NameHash::compute(request.name);
    check_total_size(register, request)?;
    let [text_key, staging_key] = get_keys(name);
    let entries = [&text_key, &staging_key].map(|key| register.list_entries(key));
    let versions = entries
        .into_iter()
        .flatten()
        .map(|entry| entry.body().version);
    let version = versions
        .fold(request.last_signed_version, u64::max)
        .saturating_add(1);
    let create_text = |blob| Value::Text {
        blob,
        trusted_boxes: request.trusted_boxes.clone(),
    };
    let create_body = |key, value| EntryBody {
        key,
        value,
        version,
        supersedes: register.list_seen_ids(&key),
        issued_unix_ms: request.issued_unix_ms,
        nonce: request.nonce,
    };
    let create_blob = |text: &Arc<str>| {
        let name = request.name.to_owned();
        TextBlob {
            name,
            text: text.clone(),
        }
        .encode()
    };
    let mut blobs: Vec<_> = request.current_texts.iter().map(create_blob).collect();
    let known_texts: Vec<_> = blobs.iter().map(|blob| BlobRef::compute(blob)).collect();
    // A copy keeps the time of its original, so that it does not outrank a concurrent edit.
    let copy_entry = |original: &Arc<Entry>| {
        let (body, text) = (original.body(), original.body().value.get_text_ref());
        if original.is_imported() && text.is_some_and(|text| !known_texts.contains(&text)) {
            return Err(EditError::MissingText(body.version));
        }
        Ok(EntryBody {
            issued_unix_ms: body.issued_unix_ms.saturating_add(1),
            ..create_body(body.key, text.map_or(Value::Removed, create_text))
        })
    };
    let current = TemplateEntries::new(register, name);
    let mut bodies = Vec::new();
    let mut add_blob = |text| {
        let blob = create_blob(text);
        let value = create_text(BlobRef::compute(&blob));
        blobs.push(blob);
        value
    };
    match &request.edit {
        TemplateEdit::Publish(text) => bodies.push(create_body(text_key, add_blob(text))),
        TemplateEdit::Stage(text) => bodies.push(create_body(staging_key, add_blob(text))),
        TemplateEdit::Unstage => bodies.push(create_body(staging_key, Value::Removed)),
        TemplateEdit::Remove => bodies.push(create_body(text_key, Value::Removed)),
        TemplateEdit::Republish => {
            for original in current.text.into_iter().chain(current.staged_text) {
                let mut body = copy_entry(original)?;
                for head in register.list_heads(&body.key) {
                    body.supersedes
                        .retain(|id| *id != head.id() || has_same_text(head, original));
                }
                bodies.push(body);
            }
        }
    }
    // An edit signs both values that it asserts. Otherwise an earlier concurrent edit would decide one.
    match request.edit {
        // New templates come in bursts, where a second entry costs a seventh more packets.
        TemplateEdit::Publish(_) if version == 1 => {}
        TemplateEdit::Publish(_) | TemplateEdit::Remove => {
            bodies.push(create_body(staging_key, Value::StagingEnd));
        }
        TemplateEdit::Unstage
            if !request.may_be_outdated
                && let Ok(copy) = current.text.map(copy_entry).transpose() =>
        {
            let value = copy.map_or(Value::Removed, |copy| copy.value);
            bodies.push(create_body(text_key, value));
        }
        // Any edit resolves a conflict.
        TemplateEdit::Stage(_) | TemplateEdit::Unstage if register.has_conflict(&text_key) => {
            bodies.extend(
                register
                    .get_effective(&text_key)
                    .map(copy_entry)
                    .transpose()?,
            );
        }
        _ => {}
    }
    // The entries of any other rollback show what the next one must restore.
    if request.is_rollback && (current.staged_text.is_some() || current.text.is_none()) {
        bodies.push(EntryBody {
            supersedes: Vec::new(),
            ..create_body(Key::TemplateNote(name), Value::Note(Note::Rollback))
        });
    }
    blobs.retain(|blob| {
        let text = Some(BlobRef::compute(blob));
        bodies.iter().any(|body| body.value.get_text_ref() == text)
    });
    let sign_body = |body| Entry::sign(&key_pair.public_key(), key_pair, body);
    Ok(SignedEdit {
        change: Change {
            records: Vec::new(),
            entries: bodies
                .into_iter()
                .map(sign_body)
                .collect::<Result<_, _>>()?,
            blobs,
        },
        version,
    })
}

fn count_bytes(entries: &[Option<&Arc<Entry>>]) -> u64 {
    let texts = (entries.iter().flatten()).filter_map(|entry| entry.body().value.get_text_ref());
    texts.map(|text| u64::from(text.size_bytes)).sum()
}

/// Returns the size of the texts that count toward [`MAX_PUBLISHED_BYTES`].
pub fn count_published_bytes(register: &Register) -> u64 {
    (list_template_names(register).into_iter())
        .map(|name| TemplateEntries::new(register, name))
        .map(|entries| count_bytes(&[entries.text, entries.staged_text]))
        .sum()
}

/// An edit that adds no bytes always passes, because earlier releases had no limit.
fn check_total_size(register: &Register, request: &EditRequest) -> Result<(), EditError> {
    let current = TemplateEntries::new(register, NameHash::compute(request.name));
    let (text, replaced_bytes) = match &request.edit {
        TemplateEdit::Publish(text) => (text, count_bytes(&[current.text, current.staged_text])),
        TemplateEdit::Stage(text) => (text, count_bytes(&[current.staged_text])),
        _ => return Ok(()),
    };
    let total_bytes = count_published_bytes(register);
    let free_bytes = MAX_PUBLISHED_BYTES.saturating_sub(total_bytes) + replaced_bytes;
    let (name, text) = (request.name.to_owned(), text.clone());
    let text_bytes = TextBlob { name, text }.encode().len() as u64;
    match text_bytes <= free_bytes {
        true => Ok(()),
        false => Err(EditError::TotalSize {
            text_bytes,
            free_bytes,
        }),
    }
}

/// Signs the entries of a template without a staged text again, for a command that changes nothing.
/// They keep their version, and outrank an earlier edit that arrives later.
pub fn renew_entries(
    key_pair: &KeyPair,
    register: &Register,
    name: &str,
    issued_unix_ms: u64,
) -> Result<Vec<Arc<Entry>>, EntryError> {
    let [text_key, staging_key] = get_keys(NameHash::compute(name));
    let [text, staging] = [text_key, staging_key].map(|key| register.get_effective(&key));
    let Some(edit) = text.or(staging) else {
        return Ok(Vec::new());
    };
    let create_body = |key, value| EntryBody {
        key,
        value,
        ..edit.body().clone()
    };
    let bodies = [
        create_body(
            text_key,
            text.map_or(Value::Removed, |text| text.body().value.clone()),
        ),
        // A rollback that has dropped a staged text may be an edit of its own.
        match staging.filter(|staging| staging.body().value == Value::Removed) {
            Some(staging) => staging.body().clone(),
            None => create_body(staging_key, Value::StagingEnd),
        },
    ];
    let renew_body = |body| register.renew_entry(key_pair, body, issued_unix_ms);
    bodies.into_iter().map(renew_body).collect()
}

/// Signs the permanent removal of a resident's named template. A repetition gives the same entry.
pub fn sign_name_removal(key_pair: &KeyPair, name: &str) -> Result<Arc<Entry>, EntryError> {
    let body = EntryBody {
        key: Key::Template(NameHash::compute(name)),
        value: Value::Removed,
        version: 1,
        supersedes: Vec::new(),
        issued_unix_ms: 0,
        nonce: [0; 16],
    };
    Entry::sign(&key_pair.public_key(), key_pair, body)
}

/// Returns `box_id`, and then the boxes through which the last edits of `name` were made.
pub fn list_trusted_boxes(register: &Register, name: &str, box_id: NodeId) -> Vec<NodeId> {
    let current = TemplateEntries::new(register, NameHash::compute(name));
    let earlier_boxes = current
        .iter_latest_first()
        .next()
        .map_or(&[][..], get_trusted_boxes);
    // Substitute origins follow a repetition of the first box, and are trusted for one edit only.
    let inherited_boxes = earlier_boxes
        .iter()
        .enumerate()
        .take_while(|(index, id)| *index == 0 || **id != earlier_boxes[0])
        .map(|(_, id)| *id)
        .filter(|id| *id != box_id);
    std::iter::once(box_id)
        .chain(inherited_boxes)
        .take(MAX_TRUSTED_BOX_COUNT)
        .collect()
}

pub(crate) fn is_valid_name(name: &str) -> bool {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    (1..=MAX_TEMPLATE_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_name_byte)
}

fn validate_request(request: &EditRequest) -> Result<(), EditError> {
    if !is_valid_name(request.name) {
        return Err(EditError::Name(request.name.to_owned()));
    }
    match &request.edit {
        TemplateEdit::Publish(text) | TemplateEdit::Stage(text)
            if !(1..=MAX_TEMPLATE_BYTES).contains(&text.len()) =>
        {
            Err(EditError::TextSize(text.len()))
        }
        _ => Ok(()),
    }
}

/// The entries of a template that the signer of an edit had seen.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EditBase {
    name: String,
    seen_ids: Vec<EntryId>,
}

impl EditBase {
    pub fn new(register: &Register, name: &str) -> Self {
        let keys = get_keys(NameHash::compute(name));
        let entries = keys.iter().flat_map(|key| register.list_entries(key));
        Self {
            name: name.to_owned(),
            seen_ids: entries.map(|entry| entry.id()).collect(),
        }
    }

    /// The box may already have the entries of the submitted `change`.
    pub fn include_change(mut self, change: &Change) -> Self {
        (self.seen_ids).extend(change.entries.iter().map(|entry| entry.id()));
        self
    }

    /// Fails if `register` has an edit of the template that the signer had not seen.
    pub fn check(&self, register: &Register) -> Result<(), EditError> {
        let keys = get_keys(NameHash::compute(&self.name));
        let mut heads = keys.iter().flat_map(|key| register.list_heads(key));
        match heads.find(|head| !self.seen_ids.contains(&head.id())) {
            Some(head) => Err(EditError::Outdated {
                name: self.name.clone(),
                version: head.body().version,
            }),
            None => Ok(()),
        }
    }
}
