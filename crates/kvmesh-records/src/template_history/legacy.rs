//! Reads the history records of releases before 0.5.0. They copied each replaced text into one of
//! eight slots, as a *backup*, and listed the versions that replaced no text in an *index*.

use std::collections::BTreeSet;

use super::revision::{Revision, RevisionId};
use crate::content::Content;
use crate::record::derive_slot;
use crate::topic::Topic;
use crate::view::MeshView;

const SLOT_COUNT: u8 = 8;
const MAX_INDEX_LENGTH: usize = 128;

struct Backup {
    /// Has the last version in which its text was in effect.
    revision: Revision,
    /// The version of the edit that replaced the text.
    replacing_version: u64,
    slot_index: u8,
}

pub struct LegacyHistory {
    /// Oldest first.
    pub backups: Vec<Revision>,
    pub unchanged_versions: BTreeSet<u64>,
    /// The highest version that these records prove to exist, or 0.
    pub latest_version: u64,
}

impl LegacyHistory {
    pub fn new(view: &MeshView, name: &str) -> Self {
        let get_record = |slot| {
            let record = (view.records).get_operator_record(Topic::TemplateHistory, slot)?;
            match &record.content {
                Content::TemplateHistory(body) => Some((record, body)),
                _ => None,
            }
        };
        let mut backups: Vec<_> = (0..SLOT_COUNT)
            .filter_map(|slot_index| {
                let (record, body) = get_record(derive_slot(&(name, slot_index)))?;
                Some(Backup {
                    revision: Revision {
                        id: RevisionId::new(body.version, record),
                        text: Some(body.text.clone()),
                        staged_text: None,
                    },
                    replacing_version: record.header.version,
                    slot_index,
                })
            })
            .collect();
        backups.sort_by_key(|backup| (backup.revision.id.version, backup.replacing_version));
        let index = get_record(derive_slot(&format_index_name(name)));
        let latest_version = (backups.iter().map(|backup| backup.revision.id.version))
            .chain(index.map(|(record, _)| record.header.version))
            .fold(0, u64::max);
        let mut unchanged_versions: BTreeSet<u64> = match index {
            Some((_, body)) => body.text.split(' ').flat_map(str::parse).collect(),
            None => infer_index(&backups),
        };
        let version = view.get_template_version(name);
        if (view.get_template(name)).is_some_and(|template| template.staged_text.is_some()) {
            unchanged_versions.insert(version);
        }
        // The others are the backups of aborted edits.
        backups.retain(|backup| {
            backup.revision.id.version < version
                && !unchanged_versions.contains(&backup.replacing_version)
        });
        Self {
            backups: backups.into_iter().map(|backup| backup.revision).collect(),
            unchanged_versions,
            latest_version,
        }
    }
}

/// No template can have this name.
pub fn format_index_name(name: &str) -> String {
    format!("{name}/index")
}

/// For a template that only 0.1.0 or 0.2.0 has edited. Texts take the slots in turn, so none is
/// missing between two in consecutive slots, or before the first text of all.
fn infer_index(backups: &[Backup]) -> BTreeSet<u64> {
    // In a history that has wrapped, slot 0 is the oldest only if the last slot is the newest.
    let can_have_wrapped = (backups.iter()).any(|backup| backup.slot_index == SLOT_COUNT - 1);
    let first_gap = (backups.first())
        .filter(|first| first.slot_index == 0 && !can_have_wrapped)
        .map(|first| 2..=first.revision.id.version);
    let gaps = (backups.windows(2))
        .filter(|pair| pair[1].slot_index == (pair[0].slot_index + 1) % SLOT_COUNT)
        .map(|pair| pair[0].replacing_version.saturating_add(1)..=pair[1].revision.id.version);
    let versions = first_gap.into_iter().chain(gaps).flatten();
    versions.rev().take(MAX_INDEX_LENGTH).collect()
}
