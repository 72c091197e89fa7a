//! Signs invitations and revocations. Signing needs no network: a [`MeshView`] is its input.

use std::collections::BTreeMap;

use kvmesh_core::codec::encode;
use kvmesh_core::identity::{KeyPair, NodeId, PublicKey};

use crate::certificate::Invitation;
use crate::error::MeshError;
use crate::record::{Header, Record, derive_slot};
use crate::topic::{RecordKey, Topic, Urgency};
use crate::view::{MeshView, SignedChange};
use crate::zone::ZoneId;

/// Two, so that one may be off.
const SUBSTITUTE_ORIGIN_COUNT: usize = 2;
/// An origin, a verifier and a box that fetches.
const MIN_FETCHING_BOX_COUNT: usize = 3;

#[derive(Clone)]
pub struct Operator {
    key_pair: KeyPair,
}

impl Operator {
    pub fn new(key_pair: KeyPair) -> Self {
        Self { key_pair }
    }

    pub fn public_key(&self) -> PublicKey {
        self.key_pair.public_key()
    }

    pub fn key_pair(&self) -> &KeyPair {
        &self.key_pair
    }

    pub fn create_invitation(&self, seed: [u8; 32]) -> Invitation {
        self.create_zone_invitation(seed, ZoneId::FIRST)
    }

    pub fn create_zone_invitation(&self, seed: [u8; 32], zone: ZoneId) -> Invitation {
        Invitation::sign(&self.key_pair, seed, zone)
    }

    /// Extends `trusted_boxes` if none of them can sign the state of most boxes of `members_view`.
    /// `list_unreachable_boxes` is called only if the box of that view cannot sign it.
    pub fn add_substitute_origins(
        &self,
        members_view: &MeshView,
        trusted_boxes: &mut Vec<NodeId>,
        list_unreachable_boxes: impl FnOnce() -> Vec<NodeId>,
    ) {
        let substitutes =
            self.select_substitute_origins(members_view, trusted_boxes, list_unreachable_boxes);
        if !substitutes.is_empty() {
            // A repetition of the first box marks those that the next edit does not inherit.
            trusted_boxes.push(members_view.box_id);
            trusted_boxes.extend(substitutes);
        }
    }

    /// Returns members with the most common fingerprint, unless one of `trusted_boxes` has it.
    /// A box with sharing off has a fingerprint of its own.
    fn select_substitute_origins(
        &self,
        view: &MeshView,
        trusted_boxes: &[NodeId],
        list_unreachable_boxes: impl FnOnce() -> Vec<NodeId>,
    ) -> Vec<NodeId> {
        let mut groups = BTreeMap::<_, Vec<NodeId>>::new();
        // The holder of an open invitation can enrol any number of boxes.
        for member in (view.records.members().values())
            .filter(|member| view.is_invitation_closed(&member.invitation))
        {
            groups
                .entry(member.fingerprint)
                .or_default()
                .push(member.id);
        }
        let has_origin = |fingerprint, origin_ids: &[NodeId]| {
            (origin_ids
                .iter()
                .filter_map(|id| view.records.members().get(id)))
            .any(|member| member.fingerprint == fingerprint)
        };
        match groups
            .into_iter()
            .max_by_key(|(fingerprint, ids)| (ids.len(), has_origin(*fingerprint, trusted_boxes)))
        {
            Some((fingerprint, mut ids))
                if ids.len() >= MIN_FETCHING_BOX_COUNT
                    && !has_origin(fingerprint, &[view.box_id]) =>
            {
                let unreachable_ids = list_unreachable_boxes();
                let mut origin_ids = trusted_boxes.to_vec();
                origin_ids.retain(|id| !unreachable_ids.contains(id));
                if has_origin(fingerprint, &origin_ids) {
                    return Vec::new();
                }
                // No member can predict this order, and choose its ID accordingly.
                ids.sort_by_cached_key(|id| {
                    (
                        unreachable_ids.contains(id),
                        derive_slot(&self.key_pair.sign("origin rank", id)),
                    )
                });
                ids.truncate(SUBSTITUTE_ORIGIN_COUNT);
                ids
            }
            _ => Vec::new(),
        }
    }

    /// A revocation is permanent. The box can enrol again under a new key.
    pub fn sign_revocation(&self, id: NodeId) -> Result<SignedChange, MeshError> {
        let signer = self.public_key();
        let header = Header {
            key: RecordKey {
                topic: Topic::Revocation,
                signer,
                slot: derive_slot(&id),
            },
            version: 1,
            urgency: Urgency::Immediate,
        };
        let record = Record::sign(&signer, &self.key_pair, header, encode(&id).into())?;
        Ok(SignedChange {
            encoded: record.encoded.clone(),
        })
    }
}
