//! The records that a box shows the operator, who verifies them before signing a change.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::Disk;

use crate::content::{Content, Member};
use crate::credentials::Credentials;
use crate::error::{MeshError, RecordError};
use crate::record::Record;
use crate::record_set::RecordSet;
use crate::storage::Storage;
use crate::topic::Topic;

/// Encodes the members, revocations and closures of `records` for [`MeshView::decode`].
pub fn encode_view(box_id: NodeId, records: &RecordSet) -> Bytes {
    let mut encoded = box_id.0.to_vec();
    for record in records
        .iter_revocations()
        .chain(records.iter_topic(Topic::Membership))
    {
        encoded.extend_from_slice(&record.encoded);
    }
    encoded.into()
}

/// Records that the operator signed, for a box to confirm.
pub struct SignedChange {
    pub encoded: Bytes,
}

impl SignedChange {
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
        (self.records.iter_revocations())
            .map(|record| SignedChange {
                encoded: record.encoded.clone(),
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
}
