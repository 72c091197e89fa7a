//! Names a text for the building, and withdraws it. See [`NamedTemplate`].

mod pending;

use std::io;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode_versioned, encode_versioned};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::{Disk, commit_file};
use kvmesh_records::{
    MeshError, NAME_SEPARATOR, NAMED_TEMPLATE_TOPIC, NamedTemplate, NamedTemplateEntry, RecordKey,
    Urgency,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::calls::RetryPolicy;
use super::handle::Mesh;

/// A peer that takes longer to save a name may run 0.6.0 or an earlier release.
const SAVE_REQUEST_INTERVAL: Duration = Duration::from_secs(4);
const WITHDRAWAL_FORMAT_VERSION: u8 = 1;

/// The file has the slot and the text of `name` until its withdrawal is confirmed.
fn format_withdrawal_path(name: &str) -> String {
    format!("records/withdrawal-{}", Digest::compute(name.as_bytes()))
}

impl Mesh {
    /// In name order. Among the entries of one name, a private one is last.
    pub fn list_named_templates(&self) -> Vec<NamedTemplateEntry> {
        let state = self.lock_state();
        let mut entries: Vec<_> = state.records.iter_named_templates().collect();
        for pending in state.own_records.iter_pending_entries(&state.records) {
            if !entries.iter().any(|entry| {
                entry.author.id == self.local_id()
                    && entry.template.name() == pending.template.name()
            }) {
                entries.push(pending);
            }
        }
        drop(state);
        entries.sort_by(|left, right| left.template.name().cmp(right.template.name()));
        entries
    }

    fn find_own_entry(&self, name: &str) -> Option<NamedTemplateEntry> {
        (self.list_named_templates().into_iter())
            .find(|entry| entry.author.id == self.local_id() && entry.template.name() == name)
    }

    /// Spreads `text` under `title`. Resolves once it is on the flash of three boxes, or of all in
    /// a smaller mesh. After [`MeshError::Unconfirmed`], it may still take effect.
    pub async fn name_template(&self, title: &str, text: &str) -> Result<NamedTemplate, MeshError> {
        let (template, body) = NamedTemplate::encode(title, text)?;
        // An old disk lacks this box's latest records, so it could take an occupied slot for free.
        self.catch_up().await?;
        if self.get_members().len() < 2 {
            self.save_pending_name(template.name(), body).await?;
            return Ok(template);
        }
        // A pending withdrawal of the name would undo this naming.
        self.cancel_pending_withdrawal(template.name()).await?;
        let slot = self.publish_named_template(template.name(), body)?;
        self.confirm_named_slot(slot).await?;
        Ok(template)
    }

    /// Returns the slot of the template.
    fn publish_named_template(&self, name: &str, body: Bytes) -> Result<u128, MeshError> {
        let may_withhold = self.may_withhold_records();
        let (state, signer) = (&mut *self.lock_state(), self.local_id());
        let slot = (state.own_records).allocate_slot_for_naming(&state.records, name, &body)?;
        let is_repetition = (state.records.get_by_key(&self.create_named_key(slot)))
            .is_some_and(|record| record.body == body);
        if !is_repetition && !(state.admission).admit_naming(signer, body.len(), &state.records) {
            return Err(MeshError::Naming(
                "nothing was changed: the rate limit for naming texts is reached; repeat the command in a few hours".into(),
            ));
        }
        state.publish(
            NAMED_TEMPLATE_TOPIC,
            slot,
            body,
            Urgency::Immediate,
            may_withhold,
        )?;
        Ok(slot)
    }

    /// Empties this box's record of `name`, and confirms that like [`Self::name_template`].
    pub async fn withdraw_named_template(&self, name: &str) -> Result<NamedTemplate, MeshError> {
        // On an old disk, the slot of `name` may hold another text by now.
        self.catch_up().await?;
        let disk = &*self.inner.platform.disk;
        let pending_entry = (self.find_own_entry(name)).filter(|entry| entry.slot.is_none());
        self.withdraw_pending_name(name).await?;
        // A pending name may have been published meanwhile.
        let (slot, template) = match self.find_own_entry(name).or(pending_entry) {
            Some(NamedTemplateEntry { slot, template, .. }) => {
                let Some(slot) = slot else {
                    return Ok(template);
                };
                self.publish_withdrawal(slot, &template).await?;
                (slot, template)
            }
            None => self.load_unconfirmed_withdrawal(name).await?,
        };
        self.confirm_named_slot(slot).await?;
        // A file that remains only keeps the command repeatable.
        _ = disk.remove(&format_withdrawal_path(name)).await;
        Ok(template)
    }

    async fn publish_withdrawal(
        &self,
        slot: u128,
        template: &NamedTemplate,
    ) -> Result<(), MeshError> {
        // An empty record does not show which name a repeated command refers to.
        let content = encode_versioned(WITHDRAWAL_FORMAT_VERSION, &(slot, template.text()));
        let path = format_withdrawal_path(template.name());
        commit_file(&*self.inner.platform.disk, &path, vec![content.into()]).await?;
        // Concurrent commands may have given the slot to another name during the write.
        if (self.find_own_entry(template.name())).is_some_and(|entry| entry.slot == Some(slot)) {
            self.publish_empty_slot(slot)?;
        }
        Ok(())
    }

    fn publish_empty_slot(&self, slot: u128) -> Result<(), MeshError> {
        let (body, urgency) = (Bytes::new(), Urgency::Immediate);
        (self.lock_state()).publish(NAMED_TEMPLATE_TOPIC, slot, body, urgency, false)
    }

    async fn load_unconfirmed_withdrawal(
        &self,
        name: &str,
    ) -> Result<(u128, NamedTemplate), MeshError> {
        let content = match self
            .inner
            .platform
            .disk
            .read(&format_withdrawal_path(name))
            .await
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result?),
        };
        let decode_withdrawal = |content: Bytes| {
            let (slot, text): (u128, String) =
                decode_versioned(WITHDRAWAL_FORMAT_VERSION, &content).ok()?;
            let (title, _) = name.split_once(NAME_SEPARATOR)?;
            Some((slot, NamedTemplate::encode(title, &text).ok()?.0))
        };
        content.and_then(decode_withdrawal).ok_or_else(|| {
            MeshError::Naming(
                "this box has shared no text under that name; pass the whole name, with its digest"
                    .into(),
            )
        })
    }

    fn create_named_key(&self, slot: u128) -> RecordKey {
        RecordKey {
            topic: NAMED_TEMPLATE_TOPIC,
            signer: self.local_id(),
            slot,
        }
    }

    async fn confirm_named_slot(&self, slot: u128) -> Result<(), MeshError> {
        let key = self.create_named_key(slot);
        let record = self.lock_state().records.get_by_key(&key).cloned();
        let (records, renewal_time) = (&[record.ok_or(MeshError::Superseded)?], &Mutex::new(None));
        let save_on_peer = |peer| async move {
            tokio::select! {
                biased;
                result = self.wait_until_saved(peer, records) => result,
                () = self.request_saves(peer, renewal_time) => None,
            }
        };
        (self.confirm_records(records, save_on_peer).await)
            .map_err(|error| MeshError::Unconfirmed(error.into()))
    }

    /// Boxes up to 0.6.0 save a name only after 300 s, but all their records 10 s after a new
    /// membership record. This sends `peer` such records until it is cancelled.
    async fn request_saves(&self, peer: NodeId, renewal_time: &Mutex<Option<Instant>>) {
        loop {
            sleep(SAVE_REQUEST_INTERVAL).await;
            if (renewal_time.lock()).is_none_or(|time| time.elapsed() >= SAVE_REQUEST_INTERVAL) {
                *renewal_time.lock() = Some(Instant::now());
                let state = &mut *self.lock_state();
                if let Some(record) = state.own_records.sign_membership_renewal(&state.records) {
                    _ = state.insert(&record, &[]);
                }
            }
            (self.request_join(peer, RetryPolicy::NORMAL.with_urgency(true))).await;
        }
    }
}
