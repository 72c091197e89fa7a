//! Names a text for the building, and withdraws it. See [`NamedTemplate`].

mod fixed_quorum;
mod naming_debt;
mod pending;
mod replay;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode_versioned, encode_versioned};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::{Disk, commit_file};
use kvmesh_records::{
    InsertError, MeshError, NAME_SEPARATOR, NamedTemplate, NamedTemplateEntry, PendingName, Record,
    RecordId, RecordKey,
};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::{Instant, sleep};

pub(super) use self::replay::NameCommands;
use super::calls::RetryPolicy;
use super::handle::Mesh;
use super::state::State;

/// A peer that takes longer to save a name may run 0.6.0 or an earlier release.
const SAVE_REQUEST_INTERVAL: Duration = Duration::from_secs(4);
const WITHDRAWAL_FORMAT_VERSION: u8 = 1;

/// The file has the withdrawals and the text of `name` until they are confirmed.
fn format_withdrawal_path(name: &str) -> String {
    format!("records/withdrawal-{}", Digest::compute(name.as_bytes()))
}

/// The boxes that must save the records of a command.
#[derive(Clone, Copy, PartialEq, Eq)]
enum QuorumKind {
    Ordinary,
    /// Also those of [`fixed_quorum`].
    Fixed,
}

impl State {
    /// The first record of a slot is concurrent with all of other disks, so it needs no order.
    fn select_naming_quorum(&self, name: &str, body: &[u8]) -> Result<QuorumKind, MeshError> {
        let slot = (self.own_records).allocate_slot_for_naming(&self.records, name, body)?;
        let mut records = self.records.iter_named_records(self.local_id);
        Ok(match records.any(|record| record.header.key.slot == slot) {
            true => QuorumKind::Fixed,
            false => QuorumKind::Ordinary,
        })
    }

    /// An empty `body` is a withdrawal.
    fn create_command(&mut self, name: &str, body: Bytes) -> PendingName {
        PendingName {
            name: name.to_owned(),
            body,
            version_tag: self.rng.random(),
            author: self.local_id,
            former_member_ids: BTreeSet::new(),
        }
    }
}

impl Mesh {
    /// In name order. Among the entries of one name, a private one is last.
    pub fn list_named_templates(&self) -> Vec<NamedTemplateEntry> {
        let state = self.lock_state();
        let mut entries: Vec<_> = (state.records.iter_named_templates())
            .chain(state.own_records.iter_pending_entries(&state.records))
            .collect();
        drop(state);
        entries.sort_by(|left, right| left.template.name().cmp(right.template.name()));
        let mut keys = BTreeSet::new();
        (entries.iter())
            .filter(|entry| keys.insert((entry.template.name(), entry.author.id)))
            .cloned()
            .collect()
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
        self.load_naming_debt().await;
        let quorum_kind = (self.lock_state()).select_naming_quorum(template.name(), &body)?;
        if quorum_kind == QuorumKind::Fixed {
            self.sync_with_fixed_quorum().await?;
        }
        // A pending withdrawal of the name would undo this naming.
        self.cancel_pending_withdrawal(template.name()).await?;
        let command = self.lock_state().create_command(template.name(), body);
        let records = self.publish_named_template(&command, true)?;
        self.confirm_named_records(&records, quorum_kind).await?;
        Ok(template)
    }

    /// Returns the records that supersede earlier withdrawals, and that of the name. Unless
    /// `is_new_command`, `naming` may be from a backup.
    fn publish_named_template(
        &self,
        naming: &PendingName,
        is_new_command: bool,
    ) -> Result<Vec<Arc<Record>>, MeshError> {
        let PendingName { name, body, .. } = naming;
        let may_withhold = self.may_withhold_records();
        let (state, signer) = (&mut *self.lock_state(), self.local_id());
        let slot = (state.own_records).allocate_slot_for_naming(&state.records, name, body)?;
        let record = (state.own_records).sign_name(
            &state.records,
            slot,
            body.clone(),
            naming.version_tag,
        )?;
        if state.records.get_by_id(&record.id).is_none() {
            if !(state.admission).admit_naming(signer, record.body.len(), &state.records) {
                return Err(MeshError::Naming(
                "nothing was changed: the rate limit for naming texts is reached; repeat the command in a few hours".into(),
            ));
            }
            if may_withhold {
                state.broadcast.withhold_new_record(&record, &state.records);
            }
            state.insert(&record, &[])?;
        }
        if is_new_command {
            state.name_commands.register_command(naming.clone());
        }
        let mut records = state.supersede_withdrawals(Some(name))?;
        records.push(record);
        Ok(records)
    }

    /// Empties this box's records of `name`, and confirms that like [`Self::name_template`].
    pub async fn withdraw_named_template(&self, name: &str) -> Result<NamedTemplate, MeshError> {
        // An old disk may lack a record of `name`.
        self.catch_up().await?;
        self.sync_with_fixed_quorum().await?;
        let (disk, path) = (&*self.inner.platform.disk, format_withdrawal_path(name));
        let is_selected = |entry: &NamedTemplateEntry| {
            entry.author.id == self.local_id() && entry.template.name() == name
        };
        let entry = self.list_named_templates().into_iter().find(is_selected);
        self.withdraw_pending_name(name).await?;
        let (withdrawals, template) = if let Some(NamedTemplateEntry { template, .. }) = entry {
            let mut withdrawals: Vec<_> = {
                let state = self.lock_state();
                (state.records.iter_named_templates().filter(is_selected))
                    .filter_map(|entry| Some(state.own_records.sign_withdrawal(entry.header?)))
                    .collect::<Result<_, _>>()?
            };
            if let Some(pending) = self.get_pending_name(name) {
                withdrawals.extend(self.lock_state().publish_pending_withdrawal(&pending)?);
            }
            if withdrawals.is_empty() {
                self.register_withdrawal_command(name);
                return Ok(template);
            }
            // An empty record does not show which name a repeated command refers to.
            let ids = Vec::from_iter(
                withdrawals
                    .iter()
                    .map(|record| (record.header.key, record.id)),
            );
            let content = encode_versioned(WITHDRAWAL_FORMAT_VERSION, &(ids, template.text()));
            commit_file(disk, &path, vec![content.into()]).await?;
            self.register_withdrawal_command(name);
            (self.insert_withdrawals(name, &withdrawals)?, template)
        } else {
            self.load_unconfirmed_withdrawal(name).await?
        };
        (self.confirm_named_records(&withdrawals, QuorumKind::Fixed)).await?;
        // A file that remains only keeps the command repeatable.
        _ = disk.remove(&path).await;
        Ok(template)
    }

    fn register_withdrawal_command(&self, name: &str) {
        let state = &mut *self.lock_state();
        let command = state.create_command(name, Bytes::new());
        state.name_commands.register_command(command);
        // Another record of `name` may have arrived during the command.
        state.name_commands.wakeup.notify_one();
    }

    /// Returns each of `withdrawals`, or the record with which a concurrent command has reused its slot.
    fn insert_withdrawals(
        &self,
        name: &str,
        withdrawals: &[Arc<Record>],
    ) -> Result<Vec<Arc<Record>>, MeshError> {
        let insert_withdrawal = |record: &Arc<Record>| {
            let result = {
                let state = &mut *self.lock_state();
                state.name_commands.register_withdrawal(record.id, name);
                state.insert(record, &[])
            };
            match result {
                Ok(()) | Err(InsertError::Outdated) => {
                    self.find_withdrawal((record.header.key, record.id))
                }
                Err(error) => Err(error.into()),
            }
        };
        withdrawals.iter().map(insert_withdrawal).collect()
    }

    /// Returns the record `id`, or else the latest of `key`.
    fn find_withdrawal(&self, (key, id): (RecordKey, RecordId)) -> Result<Arc<Record>, MeshError> {
        let records = &self.lock_state().records;
        let record = records.get_by_id(&id).or(records.get_by_key(&key));
        record.cloned().ok_or(MeshError::Superseded)
    }

    async fn load_unconfirmed_withdrawal(
        &self,
        name: &str,
    ) -> Result<(Vec<Arc<Record>>, NamedTemplate), MeshError> {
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
            let (ids, text): (Vec<(RecordKey, RecordId)>, String) =
                decode_versioned(WITHDRAWAL_FORMAT_VERSION, &content).ok()?;
            let (title, _) = name.split_once(NAME_SEPARATOR)?;
            Some((ids, NamedTemplate::encode(title, &text).ok()?.0))
        };
        let (ids, template) = content.and_then(decode_withdrawal).ok_or_else(|| {
            MeshError::Naming(
                "this box has shared no text under that name; pass the whole name, with its digest"
                    .into(),
            )
        })?;
        self.register_withdrawal_command(name);
        for (_, id) in &ids {
            (self.lock_state().name_commands).register_withdrawal(*id, name);
        }
        let withdrawals = ids.into_iter().map(|id| self.find_withdrawal(id));
        Ok((withdrawals.collect::<Result<_, _>>()?, template))
    }

    async fn confirm_named_records(
        &self,
        records: &[Arc<Record>],
        quorum_kind: QuorumKind,
    ) -> Result<(), MeshError> {
        let renewal_time = &Mutex::new(None);
        let save_on_peer = |peer| async move {
            tokio::select! {
                biased;
                result = self.wait_until_saved(peer, records) => result,
                () = self.request_saves(peer, renewal_time) => None,
            }
        };
        let confirm = async {
            if records.iter().any(|record| record.body.is_empty()) {
                self.save_withdrawn_names().await?;
            }
            // A concurrent naming may reuse the slots of the empty records that accompany a name.
            let name_index = records.iter().position(|record| !record.body.is_empty());
            if name_index.is_some() {
                self.save_naming_debt().await?;
            }
            (self.confirm_records(&records[name_index.unwrap_or(0)..], save_on_peer)).await?;
            match quorum_kind {
                QuorumKind::Ordinary => Ok(()),
                QuorumKind::Fixed => self.reach_fixed_quorum(save_on_peer).await,
            }
        };
        (confirm.await).map_err(|error| MeshError::Unconfirmed(error.into()))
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
