//! A box's part in an operator change: it shows the current records, and confirms new ones.

mod commands;
mod context_sizes;
mod quorum;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::backoff::Backoff;
use kvmesh_control::protocol::Request;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{MeshError, REPLICA_COUNT, Record, Topic, ViewScope, encode_view};
use tokio::time::{Instant, sleep};

use super::calls::RetryPolicy;
use super::handle::{MIN_CONGESTING_MEMBER_COUNT, Mesh};

/// How long one peer may take to download and save a change before another is asked.
const PEER_SAVE_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Mesh {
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

impl From<crate::operator::ChangeError> for MeshError {
    fn from(error: crate::operator::ChangeError) -> Self {
        Self::Naming(error.to_string())
    }
}
