//! Signs invitations and operator records. Signing needs no network: a [`MeshView`] is its input.

use std::collections::BTreeMap;

use bytes::Bytes;
use kvmesh_core::codec::encode;
use kvmesh_core::identity::{KeyPair, NodeId, PublicKey};
use serde::Serialize;

use crate::certificate::Invitation;
use crate::content::{InvitationClosure, Member};
use crate::error::{MeshError, RecordError};
use crate::own_records::get_generation;
use crate::record::{Header, REVOKING_CLOSURE_VERSION, Record, derive_slot};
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
        let encoded = self.sign_record(Topic::Revocation, derive_slot(&id), 1, &id)?;
        Ok(SignedChange { encoded })
    }

    /// Fixes the boxes that `invitation` admits to those in `view`.
    pub fn sign_invitation_closure(
        &self,
        view: &MeshView,
        invitation: PublicKey,
    ) -> Result<SignedChange, MeshError> {
        self.sign_selective_closure(view, invitation, |_| true)
    }

    /// Also expels the boxes of `invitation` that fail `is_kept`, after it was misused. A box
    /// stays a member only if every closure of its invitation lists it.
    pub fn sign_selective_closure(
        &self,
        view: &MeshView,
        invitation: PublicKey,
        is_kept: impl Fn(&Member) -> bool,
    ) -> Result<SignedChange, MeshError> {
        let members = view.records.members();
        // A closed invitation may admit boxes that `view` does not list yet.
        let mut admitted_boxes = match view.records.get_admitted_boxes(&invitation) {
            Some(ids) => ids.to_vec(),
            None => (members.values())
                .filter(|member| member.invitation == invitation)
                .map(|member| member.id)
                .collect(),
        };
        admitted_boxes.retain(|id| {
            (members.get(id))
                .is_none_or(|member| member.invitation != invitation || is_kept(member))
        });
        // A repetition cannot revoke the boxes that the first closure has expelled.
        let is_revoking = !view.is_invitation_closed(&invitation)
            || view.records.has_revoking_closure(&invitation);
        let version = if is_revoking {
            REVOKING_CLOSURE_VERSION
        } else {
            1
        };
        let mut change = self.sign_closure(invitation, admitted_boxes, version)?;
        // A relabeled box may hold a certificate of another invitation, which would readmit it.
        for member in members.values() {
            let record = view.records.get_membership_record(member.id);
            if member.invitation == invitation
                && !is_kept(member)
                && (record.is_some_and(|record| get_generation(record) > 0)
                    || view.records.is_in_other_closure(&member.id, &invitation))
            {
                let revocation = self.sign_revocation(member.id)?;
                change.encoded = [revocation.encoded, change.encoded].concat().into();
            }
        }
        Ok(change)
    }

    /// `admitted_boxes` need not have joined yet.
    pub fn sign_closure_with_boxes(
        &self,
        invitation: PublicKey,
        admitted_boxes: Vec<NodeId>,
    ) -> Result<SignedChange, MeshError> {
        self.sign_closure(invitation, admitted_boxes, 1)
    }

    fn sign_closure(
        &self,
        invitation: PublicKey,
        mut admitted_boxes: Vec<NodeId>,
        version: u64,
    ) -> Result<SignedChange, MeshError> {
        admitted_boxes.sort_unstable();
        let closure = InvitationClosure {
            invitation,
            admitted_boxes,
        };
        let slot = derive_slot(&closure);
        let encoded = self.sign_record(Topic::InvitationClosure, slot, version, &closure)?;
        Ok(SignedChange { encoded })
    }

    pub(crate) fn sign_record(
        &self,
        topic: Topic,
        slot: u128,
        version: u64,
        body: &impl Serialize,
    ) -> Result<Bytes, RecordError> {
        let signer = self.public_key();
        let header = Header {
            key: RecordKey {
                topic,
                signer,
                slot,
            },
            version,
            urgency: Urgency::Immediate,
        };
        Ok(
            Record::sign(&signer, &self.key_pair, header, encode(body).into())?
                .encoded
                .clone(),
        )
    }
}
