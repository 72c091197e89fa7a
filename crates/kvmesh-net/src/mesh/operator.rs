//! Signs invitations and operator records. Signing needs no network: a [`MeshView`] is its input.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::codec::encode;
use kvmesh_core::identity::{KeyPair, NodeId, PublicKey};
use parking_lot::Mutex;
use serde::Serialize;

use super::record::{
    Content, Header, InvitationClosure, MAX_TEMPLATE_BYTES, Record, RecordError, RecordKey, Topic,
    derive_slot,
};
use super::{
    Invitation, Member, Mesh, MeshError, MeshView, PublishedTemplate, TemplateRevision, Urgency,
    ViewScope,
};

pub const MAX_TEMPLATE_NAME_BYTES: usize = 64;
/// Earlier texts that boxes keep of each template.
pub const HISTORY_LENGTH: u8 = 8;
const MAX_TRUSTED_BOX_COUNT: usize = 4;

#[derive(Clone, Debug)]
pub enum TemplateEdit {
    /// Puts the text into effect, and drops a staged one.
    Publish(Arc<str>),
    /// Lets boxes compute the text, while the current one stays in effect.
    Stage(Arc<str>),
    Remove,
}

/// Signed records for [`Mesh::submit_change`].
pub struct SignedChange {
    pub encoded: Bytes,
    /// The new version of the template, revocation or closure.
    pub version: u64,
}

/// An edit in two steps, so that no failure between its records loses the text that it replaces.
pub struct SignedEdit {
    /// Stores the replaced text, and changes nothing else. Confirm it before submitting `change`.
    pub backup: Option<SignedChange>,
    pub change: SignedChange,
}

impl SignedEdit {
    /// For a caller that submits the backup together with the change.
    pub fn into_single_change(self) -> SignedChange {
        let Self { backup, mut change } = self;
        if let Some(backup) = backup {
            change.encoded = [backup.encoded, change.encoded].concat().into();
        }
        change
    }
}

#[derive(Clone)]
pub struct Operator {
    key_pair: KeyPair,
    /// The highest version of each template that this value or its clones have signed.
    signed_versions: Arc<Mutex<BTreeMap<String, u64>>>,
}

impl Operator {
    pub fn new(key_pair: KeyPair) -> Self {
        Self {
            key_pair,
            signed_versions: Arc::default(),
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

    /// Publishes `text` through `mesh`, with immediate effect. Resolves when confirmed.
    pub async fn publish_template(
        &self,
        mesh: &Mesh,
        name: &str,
        text: &str,
    ) -> Result<(), MeshError> {
        let view = self
            .get_view(mesh, &ViewScope::Template(name.into()))
            .await?;
        let change = self.sign_template_edit(&view, name, TemplateEdit::Publish(text.into()), 0)?;
        mesh.submit_change(&change.encoded).await
    }

    pub async fn get_view(&self, mesh: &Mesh, scope: &ViewScope) -> Result<MeshView, MeshError> {
        mesh.catch_up().await?;
        MeshView::decode(self.public_key(), &mesh.export_view(scope))
    }

    /// Signs an edit as one change, with its backup and without an index, as 0.2.0 did.
    /// [`TemplateHistory::sign_edit`](super::TemplateHistory::sign_edit) keeps the history exact.
    pub fn sign_template_edit(
        &self,
        view: &MeshView,
        name: &str,
        edit: TemplateEdit,
        last_signed_version: u64,
    ) -> Result<SignedChange, MeshError> {
        let edit = self.sign_template_records(view, name, edit, last_signed_version)?;
        Ok(edit.into_single_change())
    }

    /// Signs the next version of the template `name`, which trusts the box that exported `view`.
    /// The version also exceeds those signed here before and `last_signed_version`, in case that
    /// box is in a partition that missed the previous edit.
    pub(super) fn sign_template_records(
        &self,
        view: &MeshView,
        name: &str,
        edit: TemplateEdit,
        last_signed_version: u64,
    ) -> Result<SignedEdit, MeshError> {
        validate_edit(name, &edit)?;
        let slot = derive_slot(name);
        let get_version = |topic, slot| {
            view.records
                .get_operator_record(topic, slot)
                .map_or(0, |record| record.header.version)
        };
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
            TemplateEdit::Stage(text) => (current_text.clone(), Some(text)),
            TemplateEdit::Remove => (None, None),
        };
        let mut backup = None;
        if let Some((current, current_text)) = current.zip(current_text)
            && text.as_ref() != Some(&current_text)
        {
            let history_slots = (0..HISTORY_LENGTH).map(|index| derive_slot(&(name, index)));
            // A failed edit may have stored this text already, and must not cost a second slot.
            let has_current_text = |slot| {
                let record = view
                    .records
                    .get_operator_record(Topic::TemplateHistory, slot);
                matches!(record.map(|record| &record.content),
                    Some(Content::TemplateHistory(revision)) if revision.version == current.version)
            };
            let oldest_slot = history_slots.min_by_key(|slot| {
                (
                    !has_current_text(*slot),
                    get_version(Topic::TemplateHistory, *slot),
                )
            });
            let revision = TemplateRevision {
                name: name.into(),
                version: current.version,
                text: current_text,
            };
            let slot = oldest_slot.expect("HISTORY_LENGTH is not 0");
            let encoded = self.sign_record(Topic::TemplateHistory, slot, version, &revision)?;
            backup = Some(SignedChange { encoded, version });
        }
        let mut trusted_boxes = vec![view.box_id];
        let earlier_boxes = current.iter().flat_map(|template| &template.trusted_boxes);
        trusted_boxes.extend(
            earlier_boxes
                .filter(|id| **id != view.box_id)
                .take(MAX_TRUSTED_BOX_COUNT - 1),
        );
        let template = PublishedTemplate {
            name: name.into(),
            version,
            text,
            staged_text,
            trusted_boxes,
        };
        let encoded = self.sign_record(Topic::Template, slot, version, &template)?;
        let change = SignedChange { encoded, version };
        Ok(SignedEdit { backup, change })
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

    /// Also expels the boxes of `invitation` that fail `is_kept`, after it was misused.
    pub fn sign_selective_closure(
        &self,
        view: &MeshView,
        invitation: PublicKey,
        is_kept: impl Fn(&Member) -> bool,
    ) -> Result<SignedChange, MeshError> {
        let slot = derive_slot(&invitation);
        // Repeating a closure confirms the first one, whose list stays fixed.
        if let Some(record) = view
            .records
            .get_operator_record(Topic::InvitationClosure, slot)
        {
            return Ok(SignedChange {
                encoded: record.encoded.clone(),
                version: record.header.version,
            });
        }
        let members = view.records.members().values();
        let admitted_boxes = members
            .filter(|member| member.invitation == invitation && is_kept(member))
            .map(|member| member.id)
            .collect();
        let encoded = self.sign_record(
            Topic::InvitationClosure,
            slot,
            1,
            &InvitationClosure {
                invitation,
                admitted_boxes,
            },
        )?;
        Ok(SignedChange {
            encoded,
            version: 1,
        })
    }

    pub(super) fn sign_record(
        &self,
        topic: Topic,
        slot: u128,
        version: u64,
        body: &impl Serialize,
    ) -> Result<Bytes, RecordError> {
        let signer = self.public_key();
        let urgency = if topic == Topic::TemplateHistory {
            Urgency::Lazy
        } else {
            Urgency::Immediate
        };
        let header = Header {
            key: RecordKey {
                topic,
                signer,
                slot,
            },
            version,
            urgency,
        };
        Ok(
            Record::sign(&signer, &self.key_pair, header, encode(body).into())?
                .encoded
                .clone(),
        )
    }
}

fn validate_edit(name: &str, edit: &TemplateEdit) -> Result<(), MeshError> {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if !(1..=MAX_TEMPLATE_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_name_byte) {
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
