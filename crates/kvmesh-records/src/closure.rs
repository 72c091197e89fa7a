//! Rebuilds an invitation closure from its first bytes and the member list, so that a box need not
//! download the IDs that it knows already. See journal/invitation-closure.md.

use std::collections::BTreeMap;
use std::sync::Arc;

use kvmesh_core::identity::{NodeId, PublicKey};

use crate::record::{Record, RecordId};
use crate::record_set::RecordSet;

/// An upper bound on the bytes of a closure that precede its IDs.
const MAX_CLOSURE_HEADER_BYTES: usize = 192;

/// The lists of IDs with which a record of a given size would end if it were a closure.
pub struct ClosureCandidates {
    size_bytes: usize,
    encoded_lists: Vec<Vec<u8>>,
}

impl ClosureCandidates {
    /// Returns `None` if no invitation has as many boxes as a closure of `size_bytes` lists.
    pub fn find(records: &RecordSet, size_bytes: usize) -> Option<Self> {
        let mut invited_boxes = BTreeMap::<PublicKey, Vec<NodeId>>::new();
        for member in records.members().values() {
            (invited_boxes.entry(member.invitation).or_default()).push(member.id);
        }
        let encoded_lists: Vec<Vec<u8>> = (invited_boxes.iter())
            .map(|(invitation, ids)| records.get_admitted_boxes(invitation).unwrap_or(ids))
            .filter(|ids| {
                (size_bytes.checked_sub(size_of_val(*ids)))
                    .is_some_and(|header_bytes| header_bytes <= MAX_CLOSURE_HEADER_BYTES)
            })
            .map(|ids| ids.iter().flat_map(|id| id.0).collect())
            .collect();
        (!encoded_lists.is_empty()).then_some(Self {
            size_bytes,
            encoded_lists,
        })
    }

    /// Returns the record `id` if it consists of the start of `prefix` and one of the lists.
    pub fn complete_record(
        &self,
        operator: &PublicKey,
        id: RecordId,
        prefix: &[u8],
    ) -> Option<Arc<Record>> {
        self.encoded_lists.iter().find_map(|list| {
            let encoded = [prefix.get(..self.size_bytes - list.len())?, list].concat();
            let record = Record::verify_all(operator, &encoded).next()?.ok()?;
            (record.id == id).then_some(record)
        })
    }
}
