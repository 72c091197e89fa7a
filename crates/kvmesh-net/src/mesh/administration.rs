//! A box's part in an operator change: it shows the current records, and confirms new ones.

mod commands;
mod context_sizes;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::backoff::Backoff;
use kvmesh_control::protocol::Request;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{Record, encode_view};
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

    /// Encodes the members, revocations and closures for [`super::MeshView::decode`].
    pub fn export_view(&self) -> Bytes {
        encode_view(self.local_id(), &self.lock_state().records)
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
            // Another record of the same key, such as a closure of an earlier release, has the same effect.
            let announcement =
                (&**self.lock_state().records.get_by_key(&record.header.key)?).into();
            let request = Request::Confirm(announcement);
            while !self.call_peer::<bool>(peer, &request, policy).await? {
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
