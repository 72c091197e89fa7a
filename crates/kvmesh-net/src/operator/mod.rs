//! The steps of a change on the operator's computer: read, sign, confirm, and update the quorum
//! set. The commands, the lab and the tests all take them here.

mod gateways;
mod pacing;
mod protocol;
mod receipts;
mod reconfiguration;
mod requests;
mod roster;
mod site;
mod zones;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use kvmesh_core::identity::KeyPair;
use kvmesh_log::client_profiles::sign_profile;
use kvmesh_log::rollouts::{Rollout, RolloutKind, sign_rollout};
use kvmesh_log::templates::{EditBase, EditRequest, TemplateEdit, sign_edit};
use kvmesh_log::zones::list_zones;
use kvmesh_log::{Change, Entry};
use kvmesh_records::{KnownMembers, MeshView};
use parking_lot::Mutex;

use crate::log::QUORUM_TIMEOUT;
pub use gateways::{GATEWAY_READ_TIMEOUT, find_working_route, move_gateways};
pub use pacing::{SlotWait, wait_for_slot};
pub use protocol::{
    ChangeError, ChangeTarget, ContextGroup, EncodedChange, Request, Response, Route,
};
pub use receipts::{Receipt, ReceiptSubject, RemoteZone, verify_confirmation};
pub(crate) use reconfiguration::MAX_PROBED_BOX_COUNT;
pub use requests::{
    Snapshot, fetch_blob, fetch_context_sizes, fetch_snapshot, probe_boxes, probe_quorum,
    read_quorum, restore_change,
};
pub use site::{
    DirectSession, MAX_CONCURRENT_ZONE_COUNT, SiteReport, ZoneFailure, ZoneSession,
    confirm_in_site, read_site,
};
pub use zones::{NewZone, ZoneTarget, find_route, identify_gateways, list_other_zones};

/// The operator's key. It dereferences to the signer of invitations and revocations.
#[derive(Clone)]
pub struct Operator {
    signer: kvmesh_records::Operator,
    /// Orders the edits of [`Self::edit_template`] in place of a clock, which a simulation lacks.
    edit_count: Arc<AtomicU64>,
    /// By template, in a site with zones: the last edit, if a zone has yet to confirm it.
    unconfirmed_edits: Arc<Mutex<BTreeMap<String, (TemplateEdit, Change)>>>,
    /// The review of old closures expels none of these.
    pub known_members: Arc<KnownMembers>,
    /// The entries of sets that a recovery replaces even if its box lacks them, newest first.
    pub known_sets: Arc<[Arc<Entry>]>,
}

impl Deref for Operator {
    type Target = kvmesh_records::Operator;

    fn deref(&self) -> &Self::Target {
        &self.signer
    }
}

/// Of a confirmed change.
#[derive(Debug)]
pub struct Confirmation {
    /// Why the quorum set was not filled, or its dead members were not replaced.
    pub quorum_error: Option<ChangeError>,
}

impl Operator {
    pub fn new(key_pair: KeyPair) -> Self {
        Self {
            signer: kvmesh_records::Operator::new(key_pair),
            edit_count: Arc::default(),
            unconfirmed_edits: Arc::default(),
            known_members: Arc::default(),
            known_sets: Arc::default(),
        }
    }

    /// Reads a quorum, and returns what `target` then has.
    pub async fn read_snapshot(&self, target: &impl ChangeTarget) -> Result<Snapshot, ChangeError> {
        read_quorum(target, QUORUM_TIMEOUT, &[]).await?;
        fetch_snapshot(target).await
    }

    /// Reads a quorum, and returns the member list of `target`.
    pub async fn read_members(&self, target: &impl ChangeTarget) -> Result<MeshView, ChangeError> {
        Ok(self.read_snapshot(target).await?.members_view)
    }

    /// Confirms `change`, and then updates the set. In that order, a revocation waits for nothing,
    /// and the set is selected among the boxes that a closure has admitted.
    pub async fn submit_change(
        &self,
        target: &impl ChangeTarget,
        change: &Change,
        base: Option<EditBase>,
    ) -> Result<Confirmation, ChangeError> {
        let request = Request::Submit {
            change: match change.has_closure() {
                true => {
                    let closure = self.exclude_from_quorum(target, change).await?;
                    // After a failure, the submission reports the silent member.
                    _ = self.hand_over_for_closure(target, &closure).await;
                    (&closure).into()
                }
                false => change.into(),
            },
            base: base.map(|base| base.include_change(change)),
        };
        target
            .send_request(request)
            .await
            .map_err(|error| match error {
                ChangeError::Failed(cause) => ChangeError::Failed(format!(
                    "the change is not confirmed, but may still take effect: {cause}"
                )),
                error => error,
            })?;
        let quorum_error = self.update_quorum(target).await.err();
        // Without a set, no read is certain to find the three boxes that have the change.
        if let Some(error) = &quorum_error
            && !change.is_revocation()
            && !fetch_snapshot(target)
                .await
                .is_ok_and(|snapshot| !snapshot.get_active_sets().sets.is_empty())
        {
            return Err(ChangeError::Unconfirmed(format!(
                "cannot name a quorum, or check that one is named: {error}"
            )));
        }
        Ok(Confirmation { quorum_error })
    }

    /// Publishes `text` without prompts or a replica. Resolves when every zone has confirmed it.
    pub async fn publish_template(
        &self,
        target: &impl ChangeTarget,
        name: &str,
        text: &str,
    ) -> Result<(), ChangeError> {
        self.edit_template(target, name, TemplateEdit::Publish(text.into()))
            .await
    }

    /// Like [`Self::publish_template`], for any edit. Repeating one that a zone has not confirmed
    /// creates no new version.
    pub async fn edit_template(
        &self,
        target: &impl ChangeTarget,
        name: &str,
        edit: TemplateEdit,
    ) -> Result<(), ChangeError> {
        let snapshot = self.read_site_snapshot(target).await?;
        let last_edit = self.unconfirmed_edits.lock().remove(name);
        let change = match last_edit {
            Some((last_edit, change)) if last_edit == edit => change,
            _ => self.sign_edit(&snapshot, name, edit.clone())?,
        };
        let result = self.submit_site_change(target, &change).await;
        if result.is_err() && !list_zones(&snapshot.register).is_empty() {
            (self.unconfirmed_edits.lock()).insert(name.to_owned(), (edit, change));
        }
        result
    }

    /// Like [`Self::publish_template`], for a client profile. Without `text`, removes it.
    pub async fn edit_client_profile(
        &self,
        target: &impl ChangeTarget,
        name: &str,
        text: Option<&str>,
    ) -> Result<(), ChangeError> {
        let register = self.read_site_snapshot(target).await?.register;
        let count = self.edit_count.fetch_add(1, Ordering::Relaxed) + 1;
        let nonce = u128::from(count).to_le_bytes();
        let edit = sign_profile(self.key_pair(), &register, name, text, 1000 * count, nonce);
        let change = edit.map_err(ChangeError::create_refusal)?.change;
        self.submit_site_change(target, &change).await
    }

    /// Like [`Self::edit_template`], for a rollout.
    pub async fn publish_rollout(
        &self,
        target: &impl ChangeTarget,
        kind: RolloutKind,
        rollout: Rollout,
    ) -> Result<(), ChangeError> {
        let register = self.read_site_snapshot(target).await?.register;
        let count = self.edit_count.fetch_add(1, Ordering::Relaxed) + 1;
        let entry = sign_rollout(self.key_pair(), &register, kind, rollout, 1000 * count);
        let change = entry.map_err(ChangeError::create_refusal)?.into();
        self.submit_site_change(target, &change).await
    }

    /// Signs the successor of the template `name` in `snapshot`. It outranks the concurrent edits
    /// that this value or a clone has signed before.
    pub fn sign_edit(
        &self,
        snapshot: &Snapshot,
        name: &str,
        edit: TemplateEdit,
    ) -> Result<Change, ChangeError> {
        let count = self.edit_count.fetch_add(1, Ordering::Relaxed) + 1;
        let (register, box_id) = (&snapshot.register, snapshot.members_view.box_id);
        let nonce = u128::from(count).to_le_bytes();
        let request = EditRequest::new(register, name, edit, box_id, 1000 * count, nonce);
        let signed = sign_edit(self.key_pair(), register, &request);
        Ok(signed.map_err(ChangeError::create_refusal)?.change)
    }
}
