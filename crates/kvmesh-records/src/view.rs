//! The records that a box shows the operator, who verifies them before signing a change.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::identity::{NodeId, PublicKey};

use crate::content::Member;
use crate::error::{MeshError, RecordError};
use crate::own_records::get_generation;
use crate::record::Record;
use crate::record_set::RecordSet;
use crate::roster::Closure;
use crate::topic::Topic;

/// Encodes the revocations and members of `records` for [`MeshView::decode`].
pub fn encode_view(box_id: NodeId, records: &RecordSet) -> Bytes {
    let mut encoded = box_id.0.to_vec();
    for record in records
        .iter_topic(Topic::Revocation)
        .chain(records.iter_topic(Topic::Membership))
    {
        encoded.extend_from_slice(&record.encoded);
    }
    encoded.into()
}

/// Revocations that the operator signed, for a box to confirm.
pub struct SignedChange {
    pub encoded: Bytes,
}

pub struct MeshView {
    /// The box that exported the view.
    pub box_id: NodeId,
    pub operator: PublicKey,
    pub records: RecordSet,
}

impl MeshView {
    /// The view has no closures until [`Self::merge_closures`].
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

    pub fn merge_closures(&mut self, closures: &[Closure]) {
        for closure in closures {
            self.records.insert_closure(closure);
        }
    }

    /// Adds the valid records of `encoded`. Returns the encoding of those that the view lacked.
    pub fn merge_records(&mut self, encoded: &[u8]) -> Vec<u8> {
        (Record::verify_all(&self.operator, encoded).flatten())
            .filter(|record| self.records.insert(record).is_ok())
            .flat_map(|record| record.encoded.clone())
            .collect()
    }

    pub fn get_revoked_boxes(&self) -> Vec<NodeId> {
        self.records.iter_revoked_ids().copied().collect()
    }

    /// Whether the box of `member` may hold a certificate of another invitation.
    pub fn may_have_other_certificate(&self, member: &Member) -> bool {
        let record = self.records.get_membership_record(member.id);
        record.is_some_and(|record| get_generation(record) > 0)
            || self
                .records
                .roster()
                .is_in_other_closure(&member.id, &member.invitation)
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
