//! Merges meshes that formed separately, by asking who is at each join address.
//! See journal/bug-W2-split-mesh.md.

use std::net::SocketAddr;
use std::time::Duration;

use kvmesh_control::backoff::Backoff;
use kvmesh_control::reconcile::MAX_SMALL_MESH_MEMBER_COUNT;
use kvmesh_platform::timing::add_jitter;
use tokio::time::sleep;

use super::calls::RetryPolicy;
use super::handle::Mesh;
use crate::transport::IdentifySchedule;

/// A listed box can be replaced at its address, so the mesh as a whole asks again this often.
const RECHECK_PERIOD_PER_MEMBER: Duration = Duration::from_secs(15);
/// A failure is retried anyway, and hundreds of boxes may be asking a dead address.
const SCHEDULE: IdentifySchedule = IdentifySchedule {
    duration: Duration::from_secs(2),
    request_count: 1,
    probe_count: 0,
};

impl Mesh {
    /// Joins the box at the join address `address` whenever it is no listed member.
    pub(super) async fn watch_join_address(self, address: SocketAddr) {
        let mut failure_count = 0;
        loop {
            // Few boxes have a join address, so they need not yield to the size of the mesh.
            let factor = if self.inner.own_join_addresses.lock().is_empty() {
                (self.get_members().len()).div_ceil(MAX_SMALL_MESH_MEMBER_COUNT)
            } else {
                1
            };
            let interval = Backoff::JOIN.compute_interval(failure_count);
            self.sleep_with_jitter(interval * factor.max(1) as u32)
                .await;
            // Until the first sync, the join loop contacts the join addresses.
            if !self.lock_state().has_synced || self.is_catching_up() {
                continue;
            }
            if self.inner.own_join_addresses.lock().contains(&address) {
                return;
            }
            if self.merge_through(address).await.is_none() {
                failure_count += 1;
                continue;
            }
            failure_count = 0;
            let member_count = self.get_members().len() as u32;
            (self.sleep_with_jitter(RECHECK_PERIOD_PER_MEMBER * member_count)).await;
        }
    }

    /// Returns `None` unless the box at `address` is a listed member afterwards.
    async fn merge_through(&self, address: SocketAddr) -> Option<()> {
        self.lock_state().freshness.periodic_packet_count += 1;
        let identify = self.transport().identify_on_schedule(address, SCHEDULE);
        let peer = identify.await?.id;
        self.lock_state().freshness.periodic_packet_count += 1;
        if peer == self.local_id() {
            self.inner.own_join_addresses.lock().insert(address);
        } else if self.get_member(&peer).is_none() {
            self.exchange_revocations(peer, RetryPolicy::NORMAL).await?;
            self.request_join(peer, RetryPolicy::NORMAL).await?;
            self.sync_with_peer(peer, RetryPolicy::NORMAL).await?;
        }
        Some(())
    }

    pub(super) async fn sleep_with_jitter(&self, interval: Duration) {
        let delay = add_jitter(interval, &mut self.lock_state().rng);
        sleep(delay).await;
    }
}
