//! Published templates as keys of the register: one for the text in effect, and one for the
//! staged text. The entries of one edit have the same version and nonce.

mod edit;
mod history;
mod revision;
mod rollback;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use serde::{Deserialize, Serialize};

use crate::blob::TextBlob;
use crate::body::{Key, Value};
use crate::entry::Entry;
use crate::id::NameHash;
use crate::register::Register;
pub use crate::values::Note;
pub(crate) use edit::is_valid_name;
pub use edit::{
    EditBase, EditError, EditRequest, MAX_PUBLISHED_BYTES, MAX_TEMPLATE_NAME_BYTES, SignedEdit,
    TemplateEdit, count_published_bytes, list_trusted_boxes, renew_entries, sign_edit,
    sign_name_removal,
};
pub use history::{HistoryError, TemplateHistory};
pub use revision::{Revision, RevisionId};
pub use rollback::Rollback;

/// A template with its texts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedTemplate {
    pub name: String,
    pub version: u64,
    /// The text in effect. `None` while the first version is only staged.
    pub text: Option<Arc<str>>,
    /// An edit that boxes compute before it takes effect.
    pub staged_text: Option<Arc<str>>,
    /// The boxes that may sign this template's state as its origin.
    pub trusted_boxes: Vec<NodeId>,
}

/// The entries that make up one state of a template.
#[derive(Clone, Copy, Debug)]
pub struct TemplateEntries<'a> {
    /// 0 if the template has no entry. A removed template has a version.
    pub version: u64,
    /// Has a [`Value::Text`].
    pub text: Option<&'a Arc<Entry>>,
    /// Has a [`Value::Text`].
    pub staged_text: Option<&'a Arc<Entry>>,
}

impl<'a> TemplateEntries<'a> {
    /// Returns the entries in effect.
    pub fn new(register: &'a Register, name: NameHash) -> Self {
        let entry = register.get_effective(&Key::Template(name));
        Self::from_entry(register, name, entry, |_| true)
    }

    /// Returns the entries that a box serves while it lacks some texts: the latest text that
    /// `is_available`, unless a removal follows it, and likewise the latest staged text.
    pub fn select_available(
        register: &'a Register,
        name: NameHash,
        is_available: impl Fn(&Entry) -> bool,
    ) -> Self {
        let key = Key::Template(name);
        let is_usable = |entry: &&Arc<Entry>| !has_text(entry) || is_available(entry);
        let entry = register
            .get_effective(&key)
            .filter(is_usable)
            .or_else(|| register.list_history(&key).into_iter().find(is_usable));
        Self::from_entry(register, name, entry, |entry| is_usable(&entry))
    }

    fn from_entry(
        register: &'a Register,
        name: NameHash,
        entry: Option<&'a Arc<Entry>>,
        is_usable: impl Fn(&Arc<Entry>) -> bool,
    ) -> Self {
        let key = Key::StagedTemplate(name);
        let find_staging = |may_lack_text: bool| {
            let is_complete = |staging: &&Arc<Entry>| {
                (may_lack_text || is_usable(staging))
                    && !is_incomplete_end(register, staging, &is_usable)
            };
            register
                .get_effective(&key)
                .and_then(|head| match is_complete(&head) {
                    true => Some(head),
                    false => register.list_history(&key).into_iter().find(is_complete),
                })
                .filter(|staging| !entry.is_some_and(|entry| ends_staging(entry, staging)))
        };
        // A staging without its text sets the version only if it replaces no staged text, because
        // boxes report their staged text by its version.
        let staging = find_staging(false)
            .filter(|staging| has_text(staging))
            .or_else(|| find_staging(true));
        // The end of a staging is no later edit if it only accompanies an edit of the other key.
        let is_separate_edit = |staging: &&Arc<Entry>| {
            let entries = register.list_entries(&Key::Template(name));
            has_text(staging) || !entries.iter().any(|entry| is_same_edit(entry, staging))
        };
        let versions = entry
            .into_iter()
            .chain(staging.filter(is_separate_edit))
            .map(|entry| entry.body().version);
        Self {
            version: versions.max().unwrap_or(0),
            text: entry.filter(|entry| has_text(entry)),
            staged_text: staging.filter(|entry| has_text(entry) && is_usable(entry)),
        }
    }

    /// Whether the template is removed, or was never published.
    pub fn is_empty(&self) -> bool {
        self.text.is_none() && self.staged_text.is_none()
    }

    /// Takes the contents of the two entries. Returns `None` if there is neither.
    pub fn assemble_template(
        &self,
        text: Option<&TextBlob>,
        staged_text: Option<&TextBlob>,
    ) -> Option<PublishedTemplate> {
        Some(PublishedTemplate {
            name: text.or(staged_text)?.name.clone(),
            version: self.version,
            text: text.map(|blob| blob.text.clone()),
            staged_text: staged_text.map(|blob| blob.text.clone()),
            trusted_boxes: self.list_trusted_boxes(),
        })
    }

    /// Returns the boxes that the later of the two entries trusts, and then those of the other.
    pub fn list_trusted_boxes(&self) -> Vec<NodeId> {
        let mut entries = self.iter_latest_first();
        let mut boxes = entries.next().map_or(&[][..], get_trusted_boxes).to_vec();
        for id in entries.flat_map(get_trusted_boxes) {
            if !boxes.contains(id) {
                boxes.push(*id);
            }
        }
        boxes
    }

    fn iter_latest_first(&self) -> impl Iterator<Item = &'a Arc<Entry>> + use<'a> {
        let mut entries = [self.text, self.staged_text];
        entries.sort_by_key(|entry| entry.map(|entry| entry.body().version));
        entries.into_iter().rev().flatten()
    }
}

/// Returns every template that has an entry, including removed ones and removed names of residents.
pub fn list_template_names(register: &Register) -> BTreeSet<NameHash> {
    let (first, last) = (NameHash([0; 16]), NameHash([u8::MAX; 16]));
    register
        .iter_keys(Key::Template(first)..=Key::StagedTemplate(last))
        .filter_map(Key::get_name_hash)
        .collect()
}

fn get_keys(name: NameHash) -> [Key; 2] {
    [Key::Template(name), Key::StagedTemplate(name)]
}

fn has_text(entry: &Entry) -> bool {
    matches!(entry.body().value, Value::Text { .. })
}

fn has_same_text(left: &Entry, right: &Entry) -> bool {
    !left.body().value.conflicts_with(&right.body().value)
}

fn is_same_edit(left: &Entry, right: &Entry) -> bool {
    (left.body().version, left.body().nonce) == (right.body().version, right.body().nonce)
}

/// Whether `entry` ends a staging on behalf of a publication that `register` lacks, or that fails
/// `is_usable`. A later publication stands in for it, because boxes delete old texts.
fn is_incomplete_end(
    register: &Register,
    entry: &Entry,
    is_usable: impl Fn(&Arc<Entry>) -> bool,
) -> bool {
    let (Key::StagedTemplate(name), Value::StagingEnd) = (entry.body().key, &entry.body().value)
    else {
        return false;
    };
    let publications = register.list_entries(&Key::Template(name));
    let is_later = |other: &Entry| other.body().version > entry.body().version;
    !publications.iter().any(|other| is_same_edit(other, entry))
        || !(publications.iter())
            .any(|other| (is_same_edit(other, entry) || is_later(other)) && is_usable(other))
}

/// Whether `publication` is later than the staged text, which it may not have seen. A staging that
/// has seen it has a higher version, whatever the clocks say.
fn ends_staging(publication: &Entry, staging: &Entry) -> bool {
    let (body, staging_body) = (publication.body(), staging.body());
    has_text(staging)
        && !is_same_edit(publication, staging)
        && body.version >= staging_body.version
        && body.issued_unix_ms > staging_body.issued_unix_ms
}

fn get_trusted_boxes(entry: &Arc<Entry>) -> &[NodeId] {
    match &entry.body().value {
        Value::Text { trusted_boxes, .. } => trusted_boxes,
        _ => &[],
    }
}
