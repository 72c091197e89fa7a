//! Signs invitations and operator records. Signing needs no network: a [`MeshView`] is its input.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::codec::encode;
use kvmesh_core::identity::{KeyPair, NodeId, PublicKey};
use parking_lot::Mutex;
use serde::Serialize;

use crate::content::{InvitationClosure, Member, PublishedTemplate};
use crate::credentials::Invitation;
use crate::error::{MeshError, RecordError};
use crate::own_records::get_generation;
use crate::record::{
    COMPATIBILITY_CLOSURE_VERSION, Header, MAX_TEMPLATE_BYTES, REVOKING_CLOSURE_VERSION, Record,
    derive_slot,
};
use crate::template_history::{
    RevisionId, SeenRevisions, TemplateHistory, derive_discard_slot, derive_rollback_slot,
};
use crate::topic::{RecordKey, Topic, Urgency};
use crate::view::{MeshView, SignedChange};

pub const MAX_TEMPLATE_NAME_BYTES: usize = 64;
const MAX_TRUSTED_BOX_COUNT: usize = 4;
/// Two, so that one may be off.
const SUBSTITUTE_ORIGIN_COUNT: usize = 2;
/// An origin, a verifier and a box that fetches.
const MIN_FETCHING_BOX_COUNT: usize = 3;

#[derive(Clone, Debug)]
pub enum TemplateEdit {
    /// Puts the text into effect, and drops a staged one.
    Publish(Arc<str>),
    /// Lets boxes compute the text, while the current one stays in effect.
    Stage(Arc<str>),
    Remove,
}

#[derive(Clone)]
pub struct Operator {
    key_pair: KeyPair,
    /// The highest version of each template that this value or its clones have signed.
    signed_versions: Arc<Mutex<BTreeMap<String, u64>>>,
    /// Earlier edits by the same computer, which a later one supersedes without a conflict.
    own_revision_ids: Vec<RevisionId>,
}

impl Operator {
    pub fn new(key_pair: KeyPair) -> Self {
        Self {
            key_pair,
            signed_versions: Arc::default(),
            own_revision_ids: Vec::new(),
        }
    }

    pub fn with_own_revisions(&self, own_revision_ids: Vec<RevisionId>) -> Self {
        Self {
            own_revision_ids,
            ..self.clone()
        }
    }

    pub fn public_key(&self) -> PublicKey {
        self.key_pair.public_key()
    }

    pub fn key_pair(&self) -> &KeyPair {
        &self.key_pair
    }

    pub fn create_invitation(&self, seed: [u8; 32]) -> Invitation {
        Invitation::sign(&self.key_pair, seed)
    }

    /// Signs the next version of the template `name`, which trusts the box that exported `view`.
    /// The version also exceeds those signed here before and `last_signed_version`, in case that
    /// box is in a partition that missed the previous edit.
    pub fn sign_template_edit(
        &self,
        view: &MeshView,
        name: &str,
        edit: TemplateEdit,
        last_signed_version: u64,
    ) -> Result<SignedChange, MeshError> {
        self.sign_edit_with_origins(view, name, edit, last_signed_version, None, Vec::new)
    }

    /// Like [`Self::sign_template_edit`]. If no trusted box can sign the state of most boxes of
    /// `members_view`, the edit also trusts some of those. `list_unreachable_boxes` is called only
    /// if the box of `view` cannot sign that state.
    pub fn sign_edit_with_origins(
        &self,
        view: &MeshView,
        name: &str,
        edit: TemplateEdit,
        last_signed_version: u64,
        members_view: Option<&MeshView>,
        list_unreachable_boxes: impl FnOnce() -> Vec<NodeId>,
    ) -> Result<SignedChange, MeshError> {
        validate_edit(name, &edit)?;
        let slot = derive_slot(name);
        let mut signed_versions = self.signed_versions.lock();
        let signed_version = signed_versions.entry(name.into()).or_default();
        let version = view
            .get_template_version(name)
            .max(last_signed_version)
            .max(*signed_version)
            + 1;
        *signed_version = version;
        let current = view.get_template(name);
        let current_text = current.and_then(|template| template.text.clone());
        let (text, staged_text) = match edit {
            TemplateEdit::Publish(text) => (Some(text), None),
            TemplateEdit::Stage(text) => (current_text, Some(text)),
            TemplateEdit::Remove => (None, None),
        };
        let mut trusted_boxes = vec![view.box_id];
        // Substitutes follow a repetition of the first box, and are trusted for one version only.
        let earlier_boxes = current.map_or(&[][..], |template| &template.trusted_boxes);
        let earlier_count =
            (1..earlier_boxes.len()).find(|index| earlier_boxes[*index] == earlier_boxes[0]);
        let earlier_boxes = earlier_boxes
            .iter()
            .take(earlier_count.unwrap_or(usize::MAX));
        trusted_boxes.extend(
            earlier_boxes
                .filter(|id| **id != view.box_id)
                .take(MAX_TRUSTED_BOX_COUNT - 1),
        );
        let substitutes = members_view.map_or_else(Vec::new, |members| {
            self.select_substitute_origins(members, &trusted_boxes, list_unreachable_boxes)
        });
        if !substitutes.is_empty() {
            trusted_boxes.push(view.box_id);
            trusted_boxes.extend(substitutes);
        }
        let template = PublishedTemplate {
            name: name.into(),
            version,
            text,
            staged_text,
            trusted_boxes,
        };
        let encoded = self.sign_record(Topic::Template, slot, version, &template)?;
        Ok(SignedChange { encoded, version })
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

    /// Adds the revisions that `view` has seen to `change`, an edit of the template `name`.
    /// With `resolves_conflicts`, its concurrent edits cease to be flagged and retained.
    pub fn sign_seen_revisions(
        &self,
        view: &MeshView,
        name: &str,
        mut change: SignedChange,
        resolves_conflicts: bool,
    ) -> Result<SignedChange, MeshError> {
        if let Some(list) = TemplateHistory::new(view, name).list_seen_revisions(
            change.version,
            &self.own_revision_ids,
            resolves_conflicts,
        ) {
            let (slot, body) = (
                SeenRevisions::derive_slot(name),
                list.create_body(name, change.version),
            );
            let encoded = self.sign_record(Topic::TemplateHistory, slot, change.version, &body)?;
            change.encoded = [encoded, change.encoded].concat().into();
        }
        Ok(change)
    }

    /// Makes boxes flag the edit `change` if the template `name` turns out to have a longer history.
    /// An edit with a list of seen revisions is left unchanged, so that it replaces no such marker.
    pub fn sign_early_revision_marker(
        &self,
        name: &str,
        mut change: SignedChange,
    ) -> Result<SignedChange, MeshError> {
        let has_list = (Record::verify_all(&self.public_key(), &change.encoded).flatten())
            .any(|record| SeenRevisions::get_template_name(&record).is_some());
        if !has_list {
            let body = SeenRevisions::default().create_body(name, change.version);
            let slot = SeenRevisions::derive_marker_slot(name);
            let encoded = self.sign_record(Topic::TemplateHistory, slot, change.version, &body)?;
            change.encoded = [encoded, change.encoded].concat().into();
        }
        Ok(change)
    }

    /// Notes that `change` discards the staged text of `name`. Its record alone equals that of a
    /// rollback, which the next rollback would undo.
    pub fn sign_discarded_staging(
        &self,
        name: &str,
        change: SignedChange,
    ) -> Result<SignedChange, MeshError> {
        self.sign_marker(name, derive_discard_slot(name), change)
    }

    /// Notes that `change` is a rollback of a staging or a removal of `name`. Its record alone
    /// equals that of a publication.
    pub fn sign_rollback_marker(
        &self,
        name: &str,
        change: SignedChange,
    ) -> Result<SignedChange, MeshError> {
        self.sign_marker(name, derive_rollback_slot(name), change)
    }

    fn sign_marker(
        &self,
        name: &str,
        slot: u128,
        mut change: SignedChange,
    ) -> Result<SignedChange, MeshError> {
        let body = SeenRevisions::default().create_body(name, change.version);
        let encoded = self.sign_record(Topic::TemplateHistory, slot, change.version, &body)?;
        change.encoded = [encoded, change.encoded].concat().into();
        Ok(change)
    }

    /// A revocation is permanent. The box can enrol again under a new key.
    pub fn sign_revocation(&self, id: NodeId) -> Result<SignedChange, MeshError> {
        let encoded = self.sign_record(Topic::Revocation, derive_slot(&id), 1, &id)?;
        Ok(SignedChange {
            encoded,
            version: 1,
        })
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
        let sign_closure =
            |slot, version| self.sign_record(Topic::InvitationClosure, slot, version, &closure);
        // No other closure has the first record's slot, so boxes of every release store and forward
        // it. Those before 0.5.0 enforce only the slot of the second.
        let records = [
            sign_closure(derive_slot(&closure), version)?,
            sign_closure(derive_slot(&invitation), COMPATIBILITY_CLOSURE_VERSION)?,
        ];
        Ok(SignedChange {
            encoded: records.concat().into(),
            version,
        })
    }

    /// A removal is permanent. It is the record of a removed published template, which every release stores.
    pub fn sign_named_template_removal(&self, name: &str) -> Result<SignedChange, MeshError> {
        let template = PublishedTemplate {
            name: name.into(),
            version: 1,
            text: None,
            staged_text: None,
            trusted_boxes: Vec::new(),
        };
        let version = template.version;
        let encoded = self.sign_record(Topic::Template, derive_slot(name), version, &template)?;
        Ok(SignedChange { encoded, version })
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

fn validate_edit(name: &str, edit: &TemplateEdit) -> Result<(), MeshError> {
    if !(1..=MAX_TEMPLATE_NAME_BYTES).contains(&name.len())
        || !name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
    {
        return Err(MeshError::InvalidTemplate(format!(
            "name {name:?} must have 1 to {MAX_TEMPLATE_NAME_BYTES} ASCII letters, digits, '-', '_' or '.'; pass another with --name"
        )));
    }
    match edit {
        TemplateEdit::Publish(text) | TemplateEdit::Stage(text)
            if !(1..=MAX_TEMPLATE_BYTES).contains(&text.len()) =>
        {
            Err(MeshError::InvalidTemplate(format!(
                "text has {} bytes; expected 1 to {MAX_TEMPLATE_BYTES}",
                text.len()
            )))
        }
        _ => Ok(()),
    }
}
