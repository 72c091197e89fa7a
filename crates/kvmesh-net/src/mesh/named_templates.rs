//! Names a text for the building, and withdraws it. See [`NamedTemplate`].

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
    /// In name order.
    pub fn list_named_templates(&self) -> Vec<NamedTemplateEntry> {
        let mut entries: Vec<_> = self.lock_state().records.iter_named_templates().collect();
        entries.sort_by(|left, right| left.template.name().cmp(right.template.name()));
        entries
    }

    /// Spreads `text` under `title`. Resolves once it is on the flash of three boxes, or of all in
    /// a smaller mesh. After [`MeshError::Unconfirmed`], it may still take effect.
    pub async fn name_template(&self, title: &str, text: &str) -> Result<NamedTemplate, MeshError> {
        let (template, body) = NamedTemplate::encode(title, text)?;
        // An old disk lacks this box's latest records, so it could take an occupied slot for free.
        self.catch_up().await?;
        let slot = self.publish_named_template(template.name(), body)?;
        self.confirm_named_slot(slot).await?;
        Ok(template)
    }

    /// Returns the slot of the template.
    fn publish_named_template(&self, name: &str, body: Bytes) -> Result<u128, MeshError> {
        let may_withhold = self.may_withhold_records();
        let (state, signer) = (&mut *self.lock_state(), self.local_id());
        let slot = state.records.allocate_named_slot(signer, name, &body)?;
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
        let entry = (self.list_named_templates().into_iter())
            .find(|entry| entry.author.id == self.local_id() && entry.template.name() == name);
        let (slot, template) = match entry {
            Some(entry) => {
                self.publish_withdrawal(&entry).await?;
                (entry.slot, entry.template)
            }
            None => self.load_unconfirmed_withdrawal(name).await?,
        };
        self.confirm_named_slot(slot).await?;
        // A file that remains only keeps the command repeatable.
        _ = disk.remove(&format_withdrawal_path(name)).await;
        Ok(template)
    }

    async fn publish_withdrawal(&self, entry: &NamedTemplateEntry) -> Result<(), MeshError> {
        let NamedTemplateEntry { slot, template, .. } = entry;
        // An empty record does not show which name a repeated command refers to.
        let content = encode_versioned(WITHDRAWAL_FORMAT_VERSION, &(slot, template.text()));
        let path = format_withdrawal_path(template.name());
        commit_file(&*self.inner.platform.disk, &path, vec![content.into()]).await?;
        let mut state = self.lock_state();
        // Concurrent commands may have given the slot to another name during the write.
        let is_current = state.records.iter_named_templates().any(|other| {
            (other.author.id, other.slot, other.template.name())
                == (entry.author.id, *slot, template.name())
        });
        if is_current {
            state.publish(
                NAMED_TEMPLATE_TOPIC,
                *slot,
                Bytes::new(),
                Urgency::Immediate,
                false,
            )?;
        }
        Ok(())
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
