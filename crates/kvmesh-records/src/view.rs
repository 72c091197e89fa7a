//! The records that a box shows the operator, who verifies them before signing a change.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::Disk;
use serde::{Deserialize, Serialize};

use crate::content::{Content, Member, PublishedTemplate};
use crate::credentials::Credentials;
use crate::error::{MeshError, RecordError};
use crate::record::{Record, derive_slot};
use crate::record_set::RecordSet;
use crate::storage::Storage;
use crate::template_history::{RevisionId, SeenRevisions};
use crate::topic::Topic;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViewScope {
    /// Members, revocations and closed invitations.
    Members,
    /// All templates, with their concurrent edits but no other history.
    Templates,
    /// The template of this name, with its history.
    Template(String),
}

impl ViewScope {
    fn contains(&self, record: &Record) -> bool {
        match (self, &record.content) {
            (
                Self::Members,
                Content::Membership(_) | Content::Revocation(_) | Content::InvitationClosure(_),
            )
            | (Self::Templates, Content::Template(_)) => true,
            (Self::Template(name), Content::Template(template)) => *name == template.name,
            (Self::Template(name), Content::TemplateHistory(revision)) => *name == revision.name,
            (Self::Templates, _) => SeenRevisions::get_template_name(record).is_some(),
            _ => false,
        }
    }
}

pub fn encode_view(box_id: NodeId, records: &RecordSet, scope: &ViewScope) -> Bytes {
    let mut encoded = box_id.0.to_vec();
    for latest in (records.iter_after(None)).filter(|record| scope.contains(record)) {
        let seen_revisions = SeenRevisions::load_for_record(records, latest);
        // Oldest first, because commands before 0.5.0 reject a record after a newer one.
        for record in records.iter_versions(latest) {
            if !matches!(scope, ViewScope::Templates)
                || record.id == latest.id
                || seen_revisions.is_unresolved(record)
                || (records.iter_versions(latest)).any(|other| {
                    other.id != record.id && other.header.version == record.header.version
                })
            {
                encoded.extend_from_slice(&record.encoded);
            }
        }
    }
    encoded.into()
}

/// Records that the operator signed, for a box to confirm.
pub struct SignedChange {
    pub encoded: Bytes,
    /// The new version of the template, revocation or closure.
    pub version: u64,
}

impl SignedChange {
    /// Returns `None` unless it edits a template.
    pub fn find_revision_id(&self, operator: &PublicKey) -> Option<RevisionId> {
        let mut records = Record::verify_all(operator, &self.encoded).flatten();
        let record = records.find(|record| record.header.key.topic == Topic::Template)?;
        Some(RevisionId::new(record.header.version, &record))
    }

    /// Whether it has a revocation or a closure.
    pub fn has_revocation(&self, operator: &PublicKey) -> bool {
        (Record::verify_all(operator, &self.encoded).flatten())
            .any(|record| record.header.key.topic.is_revocation_topic())
    }
}

pub struct MeshView {
    /// The box that exported the view.
    pub box_id: NodeId,
    pub operator: PublicKey,
    pub(crate) records: RecordSet,
}

impl MeshView {
    pub fn decode(operator: PublicKey, encoded: &[u8]) -> Result<Self, MeshError> {
        let (box_id, encoded) = encoded
            .split_first_chunk()
            .ok_or_else(|| RecordError("truncated view".into()))?;
        let mut records = RecordSet::new(operator);
        for record in Record::verify_all(&operator, encoded) {
            records.insert(&record?)?;
        }
        Ok(Self {
            box_id: PublicKey(*box_id),
            operator,
            records,
        })
    }

    /// Joins the encoded views of several scopes of one box. Each starts with the box's key.
    pub fn concatenate(views: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
        let mut encoded = Vec::new();
        for view in views {
            let skipped_bytes = encoded.len().min(size_of::<PublicKey>());
            encoded.extend(view.as_ref().iter().skip(skipped_bytes));
        }
        encoded
    }

    /// Reads the records on the disk of a stopped box.
    pub async fn load(disk: &dyn Disk, credentials: &Credentials) -> Result<Self, MeshError> {
        let (_, stored_records) = Storage::load(disk, &credentials.operator).await?;
        let records = RecordSet::from_stored(credentials.operator, &stored_records);
        Ok(Self {
            box_id: credentials.key_pair.public_key(),
            operator: credentials.operator,
            records,
        })
    }

    /// Adds the valid records of `encoded`. Returns the encoding of those that the view lacked.
    pub fn merge_records(&mut self, encoded: &[u8]) -> Vec<u8> {
        (Record::verify_all(&self.operator, encoded).flatten())
            .filter(|record| self.records.insert(record).is_ok())
            .flat_map(|record| record.encoded.clone())
            .collect()
    }

    /// Returns each revocation and closure.
    pub fn list_revocation_records(&self) -> Vec<SignedChange> {
        (self.records.iter_revocations(None))
            .map(|record| SignedChange {
                encoded: record.encoded.clone(),
                version: record.header.version,
            })
            .collect()
    }

    pub fn get_revoked_boxes(&self) -> Vec<NodeId> {
        let get_id = |record: &Arc<Record>| match record.content {
            Content::Revocation(id) => Some(id),
            _ => None,
        };
        self.records
            .iter_topic(Topic::Revocation)
            .filter_map(get_id)
            .collect()
    }

    /// Includes removed templates.
    pub fn get_template_names(&self) -> Vec<String> {
        let get_name = |record: &Arc<Record>| match &record.content {
            Content::Template(template) => Some(template.name.clone()),
            _ => None,
        };
        self.records
            .iter_topic(Topic::Template)
            .filter_map(get_name)
            .collect()
    }

    pub fn get_members(&self) -> Arc<[Arc<Member>]> {
        self.records.get_member_list()
    }

    pub fn is_invitation_closed(&self, invitation: &PublicKey) -> bool {
        self.records.is_invitation_closed(invitation)
    }

    /// Whether the box `id` is neither revoked nor left out of the closure of `invitation`.
    pub fn is_admitted(&self, id: &NodeId, invitation: &PublicKey) -> bool {
        self.records.is_admitted(id, invitation)
    }

    pub fn get_templates(&self) -> Vec<PublishedTemplate> {
        self.records.get_templates()
    }

    pub fn get_template(&self, name: &str) -> Option<&PublishedTemplate> {
        self.records.get_template(name)
    }

    /// Returns the version of the template `name`, even if it is removed, or 0 if there is none.
    pub fn get_template_version(&self, name: &str) -> u64 {
        self.records.get_template_version(name)
    }

    /// Returns the latest record of the template `name`. Submitting it confirms it again.
    pub fn get_template_record(&self, name: &str) -> Option<SignedChange> {
        let record = self
            .records
            .get_operator_record(Topic::Template, derive_slot(name))?;
        Some(SignedChange {
            encoded: record.encoded.clone(),
            version: record.header.version,
        })
    }
}
