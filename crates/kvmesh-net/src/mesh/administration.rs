//! A box's part in an operator change: it shows the current records, and confirms new ones.

mod commands;
mod context_sizes;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::backoff::Backoff;
use kvmesh_control::protocol::Request;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, ViewScope, encode_view};
use tokio::time::{Instant, sleep};

use super::calls::RetryPolicy;
use super::handle::Mesh;

/// How long one peer may take to download and save a change before another is asked.
const PEER_SAVE_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Mesh {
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

    pub(super) async fn wait_until_saved(
        &self,
        peer: NodeId,
        records: &[Arc<Record>],
    ) -> Option<()> {
        let deadline = Instant::now() + PEER_SAVE_TIMEOUT;
        let policy = RetryPolicy::QUORUM;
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
