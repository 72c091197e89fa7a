//! Lists the revisions that the signer of an edit had seen. A concurrent edit that the list lacks is
//! unresolved, so boxes retain it and commands warn of it.
//!
//! The list is a record of [`Topic::TemplateHistory`], which every release stores and forwards.

use super::legacy::format_index_name;
use super::revision::RevisionId;
use crate::content::{Content, TemplateRevision};
use crate::record::{Record, derive_slot};
use crate::record_set::RecordSet;
use crate::superseded::HISTORY_LENGTH;
use crate::topic::Topic;

/// A partition may last for this many edits. The list then has about 1.3 KB.
pub(super) const MAX_REVISION_COUNT: usize = 100;
/// The list never drops the revisions up to this version, because a separate mesh starts at 1.
const MAX_PERMANENT_VERSION: u64 = HISTORY_LENGTH as u64 + 1;

#[derive(Clone, Default)]
pub(crate) struct SeenRevisions(pub Vec<RevisionId>);

impl SeenRevisions {
    pub fn derive_slot(name: &str) -> u128 {
        derive_slot(&(name, "seen"))
    }

    /// Its record has the version of the last edit that needed no list.
    pub fn derive_marker_slot(name: &str) -> u128 {
        derive_slot(&(name, "early"))
    }

    pub fn load(records: &RecordSet, name: &str, latest_version: u64) -> Self {
        let record = records.get_operator_record(Topic::TemplateHistory, Self::derive_slot(name));
        let mut list = match record.map(|record| &record.content) {
            Some(Content::TemplateHistory(body)) => {
                Self(body.text.split(' ').flat_map(str::parse).collect())
            }
            _ => Self::default(),
        };
        // A later edit of the same history would have listed the marked version by now.
        let marker =
            records.get_operator_record(Topic::TemplateHistory, Self::derive_marker_slot(name));
        if let Some(version) = marker.map(|marker| marker.header.version)
            && latest_version.saturating_sub(version) > HISTORY_LENGTH.into()
            && (version <= MAX_PERMANENT_VERSION || list.0.len() < MAX_REVISION_COUNT)
            && list.0.iter().all(|id| id.version != version)
        {
            list.0.push(version.into());
        }
        list
    }

    /// Returns the list for the template of `record`, which is empty for any other topic.
    pub fn load_for_record(records: &RecordSet, record: &Record) -> Self {
        match &record.content {
            Content::Template(template) => {
                Self::load(records, &template.name, record.header.version)
            }
            _ => Self::default(),
        }
    }

    /// Returns the name of the template whose list or marker `record` is.
    pub fn get_template_name(record: &Record) -> Option<&str> {
        let Content::TemplateHistory(body) = &record.content else {
            return None;
        };
        (body.name.strip_suffix(&format_index_name(""))).filter(|name| {
            [Self::derive_slot(name), Self::derive_marker_slot(name)]
                .contains(&record.header.key.slot)
        })
    }

    /// Returns the body of the record that accompanies `version` of the template `name`.
    pub fn create_body(mut self, name: &str, version: u64) -> TemplateRevision {
        self.0.sort_by_key(|id| (id.version, id.record_id_prefix));
        self.0.dedup();
        let ids = (self.0.iter().rev().enumerate())
            .filter(|(index, id)| {
                *index < MAX_REVISION_COUNT || id.version <= MAX_PERMANENT_VERSION
            })
            .map(|(_, id)| id);
        TemplateRevision {
            // Commands of every release fetch this scope with a template.
            name: format_index_name(name),
            version,
            text: Vec::from_iter(ids.map(RevisionId::to_string))
                .join(" ")
                .into(),
        }
    }

    /// Whether the list lacks `record`, but has another revision of its version.
    pub fn is_unresolved(&self, record: &Record) -> bool {
        let id = RevisionId::new(record.header.version, record);
        !self.0.contains(&id) && self.0.iter().any(|other| other.version == id.version)
    }
}
