//! A box's part in an operator change: it shows the current records, and confirms new ones.

mod commands;
mod context_sizes;
mod final_lists;
mod receipts;
mod slots;

use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::backoff::Backoff;
use kvmesh_control::protocol::Request;
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{ItemId, Offer};
use kvmesh_records::{RecordId, SetKind, encode_view};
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
            let state = self.lock_state();
            let gate = state.reconciler.gate();
            !gate.is_open() && !gate.has_synced_peer() && !gate.is_overdue(Instant::now())
        };
        while is_pending() {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether `peer` accepts this box as a member. It sends an empty push, which a box
    /// answers even without a synced peer.
    pub async fn ping_peer(&self, peer: NodeId) -> bool {
        let request = Request::Push {
            is_selected: self.lock_state().link_table.is_selected(&peer),
            set: SetKind::Revocations,
            offer: Offer::Ids(Vec::new()),
        };
        let policy = RetryPolicy::NORMAL.with_urgency(true);
        self.inner
            .replica
            .call_peer::<()>(peer, &request, policy)
            .await
            .is_some()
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

    /// Encodes the members and revocations for [`super::MeshView::decode`].
    pub fn export_view(&self) -> Bytes {
        encode_view(self.local_id(), &self.lock_state().records)
    }

    /// Resolves once `peer` has the revocations `ids` on flash.
    pub(super) async fn wait_until_saved(&self, peer: NodeId, ids: &[RecordId]) -> Option<()> {
        let deadline = Instant::now() + PEER_SAVE_TIMEOUT;
        let mut poll_count = 0;
        for ids in ids.chunks(RecordId::MAX_LISTED_COUNT) {
            let request = Request::Confirm(ids.to_vec());
            while !self
                .inner
                .replica
                .call_peer::<bool>(peer, &request, RetryPolicy::QUORUM)
                .await?
            {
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
