//! A box's part in an operator change: it shows the current records, and confirms new ones.

mod context_sizes;
mod quorum;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::backoff::Backoff;
use kvmesh_control::protocol::Request;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{
    ChangeTarget, InsertError, MeshError, REPLICA_COUNT, Record, RecordError, Topic, ViewScope,
    encode_view,
};
use tokio::time::{Instant, sleep};

use super::calls::RetryPolicy;
use super::handle::{MIN_CONGESTING_MEMBER_COUNT, Mesh};

/// How long one peer may take to download and save a change before another is asked.
const PEER_SAVE_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Mesh {
    /// Resolves once this box has the records of a quorum, and so every change that was confirmed
    /// in its partition.
    pub async fn catch_up(&self) -> Result<(), MeshError> {
        (self.sync_with_quorum(&[], self.select_quorum_policy(false))).await
    }

    /// Like [`Self::catch_up`] for an operator's command, with the quorum that remains once
    /// `excluded_ids` are revoked.
    pub async fn catch_up_without(&self, excluded_ids: &[NodeId]) -> Result<(), MeshError> {
        (self.sync_with_quorum(excluded_ids, RetryPolicy::QUORUM)).await
    }

    /// In a large mesh, hundreds of residents' boxes may need a quorum at once, so theirs are paced.
    pub(super) fn select_quorum_policy(&self, is_operator_command: bool) -> RetryPolicy {
        if is_operator_command || self.get_members().len() < MIN_CONGESTING_MEMBER_COUNT {
            RetryPolicy::QUORUM
        } else {
            RetryPolicy::NORMAL.with_urgency(true)
        }
    }

    fn select_confirmation_policy(&self, records: &[Arc<Record>]) -> RetryPolicy {
        let is_operator_record = |record: &Arc<Record>| record.header.key.topic.is_operator_topic();
        self.select_quorum_policy(records.iter().any(is_operator_record))
    }

    async fn sync_with_quorum(
        &self,
        excluded_ids: &[NodeId],
        policy: RetryPolicy,
    ) -> Result<(), MeshError> {
        self.reach_quorum(excluded_ids, policy, |peer| async move {
            let result = self.sync_with_peer(peer, policy).await;
            let is_last_peer = self.list_quorum_members(excluded_ids).1 < REPLICA_COUNT;
            if result.is_none() && !excluded_ids.is_empty() && is_last_peer {
                // Without a third box, a restarted peer serves only its own membership record.
                return self.request_join(peer, policy).await;
            }
            result
        })
        .await
    }

    /// Fails unless a quorum retains superseded revisions. Call before an edit: even an unconfirmed
    /// one makes the boxes before 0.5.0 discard the revision that it replaces.
    pub async fn check_revision_quorum(&self) -> Result<(), MeshError> {
        if (self.get_members().iter()).all(|member| self.may_retain_revisions(&member.id)) {
            return Ok(());
        }
        self.reach_quorum(&[], RetryPolicy::QUORUM, |peer| async move {
            (self.send_ping(peer, RetryPolicy::QUORUM).await && self.may_retain_revisions(&peer))
                .then_some(())
        })
        .await
    }

    /// Only a session shows the release of `peer`.
    fn may_retain_revisions(&self, peer: &NodeId) -> bool {
        self.transport().get_protocol_version(peer) != Some(1)
    }

    /// Resolves once this box serves some peers after its start, or has found no synced peer in time.
    pub async fn wait_for_synced_peer(&self) {
        let is_pending = || {
            let gate = &self.lock_state().reconciler.gate;
            !gate.is_open() && !gate.has_synced_peer() && !gate.is_overdue(Instant::now())
        };
        while is_pending() {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether `peer` accepts this box as a member. It sends an empty push, which every
    /// release answers, and also a box that has no synced peer yet.
    pub async fn ping_peer(&self, peer: NodeId) -> bool {
        (self.send_ping(peer, RetryPolicy::NORMAL.with_urgency(true))).await
    }

    async fn send_ping(&self, peer: NodeId, policy: RetryPolicy) -> bool {
        let is_selected = self.lock_state().link_table.is_selected(&peer);
        let request = kvmesh_control::push::create_inline_push(is_selected, &[], Vec::new());
        self.call_peer::<()>(peer, &request, policy).await.is_some()
    }

    /// Returns the label of this box's last relabeling, if that is not in effect.
    pub fn get_overridden_label(&self) -> Option<String> {
        (self
            .lock_state()
            .own_records
            .credentials
            .get_overridden_label())
        .map(str::to_owned)
    }

    /// Encodes the records in `scope` for [`super::MeshView::decode`].
    pub fn export_view(&self, scope: &ViewScope) -> Bytes {
        encode_view(self.local_id(), &self.lock_state().records, scope)
    }

    /// Returns the version of the template `name`, even if it is removed, or 0 if there is none.
    pub fn get_template_version(&self, name: &str) -> u64 {
        self.lock_state().records.get_template_version(name)
    }

    /// Applies records that the operator signed. Resolves once they are on the flash of three
    /// boxes, or of all in a smaller mesh. After an error, they may still take effect.
    pub async fn submit_change(&self, encoded: &[u8]) -> Result<(), MeshError> {
        let records: Vec<_> =
            Record::verify_all(&self.operator_key(), encoded).collect::<Result<_, _>>()?;
        if records.is_empty()
            || !records
                .iter()
                .all(|record| record.header.key.topic.is_operator_topic())
        {
            return Err(RecordError("a change must consist of operator records".into()).into());
        }
        let may_withhold = self.may_withhold_records();
        for record in &records {
            let state = &mut *self.lock_state();
            if may_withhold {
                state.broadcast.withhold_new_record(record, &state.records);
            }
            match state.insert(record, &[]) {
                Ok(()) | Err(InsertError::Outdated) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let records = &records;
        let is_edit = (records.iter())
            .any(|record| record.header.key.topic == Topic::Template && record.header.version > 1);
        self.confirm_records(records, |peer| async move {
            self.wait_until_saved(peer, records).await?;
            (!is_edit || self.may_retain_revisions(&peer)).then_some(())
        })
        .await
    }

    /// Saves the inserted `records`, and waits until `save_on_peer` has succeeded on a quorum.
    pub(super) async fn confirm_records<F: Future<Output = Option<()>>>(
        &self,
        records: &[Arc<Record>],
        save_on_peer: impl Fn(NodeId) -> F,
    ) -> Result<(), MeshError> {
        self.check_current(records)?;
        self.save_records().await?;
        if self.list_quorum_members(&[]).1 < REPLICA_COUNT {
            // An old disk can understate the size of the mesh.
            self.catch_up().await?;
        }
        let policy = self.select_confirmation_policy(records);
        let wait_until_superseded = async {
            while self.check_current(records).is_ok() {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_until_superseded => Err(MeshError::Superseded),
            result = self.reach_quorum(&[], policy, save_on_peer) => self.check_current(records).and(result),
        }
    }

    fn check_current(&self, records: &[Arc<Record>]) -> Result<(), MeshError> {
        let state = self.lock_state();
        // Closures take effect together, so none replaces another. A list of seen revisions only accompanies an edit.
        let is_current = |record: &Arc<Record>| {
            matches!(
                record.header.key.topic,
                Topic::InvitationClosure | Topic::TemplateHistory
            ) || state.records.is_in_effect(&record.id)
        };
        if records.iter().all(is_current) {
            Ok(())
        } else {
            Err(MeshError::Superseded)
        }
    }

    pub(super) async fn wait_until_saved(
        &self,
        peer: NodeId,
        records: &[Arc<Record>],
    ) -> Option<()> {
        let deadline = Instant::now() + PEER_SAVE_TIMEOUT;
        let policy = self.select_confirmation_policy(records);
        let mut poll_count = 0;
        for record in records {
            let request = self
                .lock_state()
                .broadcast
                .create_withheld_confirmation(record);
            let request = match request {
                Some(request) => request.into(),
                _ => Request::Confirm(record.as_ref().into()),
            };
            while !self.call_peer::<bool>(peer, &request, policy).await? {
                // No box retains a closure's superseded copy, whose other record has the same list.
                if self.lock_state().records.get_by_id(&record.id).is_none() {
                    break;
                }
                if Instant::now() > deadline {
                    return None;
                }
                sleep(Backoff::CONFIRMATION.compute_interval(poll_count)).await;
                poll_count += 1;
            }
        }
        Some(())
    }
}

impl ChangeTarget for Mesh {
    async fn fetch_view(&self, scope: &ViewScope) -> Result<Bytes, MeshError> {
        self.catch_up_without(&[]).await?;
        Ok(self.export_view(scope))
    }

    async fn apply_change(&self, encoded: &[u8]) -> Result<(), MeshError> {
        self.submit_change(encoded).await
    }
}
