//! Merges meshes that formed separately, by asking who is at each join address.
//! See journal/bugs/W2-split-mesh.md.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::backoff::Backoff;
use kvmesh_control::links::iter_successors;
use kvmesh_core::identity::NodeId;
use kvmesh_records::SetKind;
use rand::RngExt;
use tokio::time::sleep;

use super::calls::RetryPolicy;
use super::exchange::DOWNLOAD_POLL_INTERVAL;
use super::join::{Joiner, MAX_SMALL_MESH_MEMBER_COUNT};
use crate::transport::IdentifySchedule;

/// A listed box can be replaced at its address, so the mesh as a whole asks again this often.
const RECHECK_INTERVAL: Duration = Duration::from_secs(15);
/// Members recheck a box that they have not heard for two intervals, after at most another.
const FIRST_MERGE_TIMEOUT: Duration = RECHECK_INTERVAL.saturating_mul(4);
/// One unanswered comparison may be loss.
const MIN_REFUSAL_COUNT: u32 = 2;
/// Each silence takes one refusal back, so a reported problem outlasts a few lost packets.
const MAX_REFUSAL_COUNT: u32 = 6;
/// A failure is retried anyway, and hundreds of boxes may be asking a dead address.
const SCHEDULE: IdentifySchedule = IdentifySchedule {
    duration: Duration::from_secs(2),
    request_count: 1,
    probe_count: 0,
};

impl Joiner {
    /// Joins the box at the join address `address` whenever it is no listed member.
    pub(super) async fn watch_join_address(self: Arc<Self>, address: SocketAddr) {
        let mut failure_count = 0;
        loop {
            // Few boxes have a join address, so they need not yield to the size of the mesh.
            let factor = if self.own_join_addresses.lock().is_empty() {
                (self.replica.get_members().len()).div_ceil(MAX_SMALL_MESH_MEMBER_COUNT)
            } else {
                1
            };
            let interval = Backoff::JOIN.compute_interval(failure_count);
            self.replica
                .sleep_with_jitter(interval * factor.max(1) as u32)
                .await;
            // Until the first sync, the join loop contacts the join addresses.
            if !self.replica.lock_state().has_synced || self.replica.lock_state().is_catching_up() {
                continue;
            }
            if self.own_join_addresses.lock().contains(&address) {
                return;
            }
            let Some(peer) = self.merge_through(address).await else {
                failure_count += 1;
                continue;
            };
            failure_count = 0;
            self.refusal_counts.lock().remove(&address);
            self.wait_for_recheck(address, peer).await;
        }
    }

    pub fn find_refusing_join_address(&self) -> Option<SocketAddr> {
        (self.refusal_counts.lock().iter())
            .find_map(|(address, count)| (*count >= MIN_REFUSAL_COUNT).then_some(*address))
    }

    /// Waits while this box may be the blank successor of the box at a join address, which the
    /// building has yet to find.
    pub(super) async fn wait_for_first_merge(&self) {
        let is_unsynced = || {
            let state = self.replica.lock_state();
            !state.has_synced
                && state.reconciler.gate().start_time().elapsed() < FIRST_MERGE_TIMEOUT
        };
        if self.own_join_addresses.lock().is_empty()
            || !self.log.read(|register| register.is_empty())
            || self.replica.lock_state().records.has_revocations()
        {
            return;
        }
        while is_unsynced() {
            sleep(DOWNLOAD_POLL_INTERVAL).await;
        }
    }

    /// The wait is memoryless, so that the rate of the whole mesh is constant from a common start on.
    /// The predecessor of `peer` does not leave a silent `peer` to chance.
    async fn wait_for_recheck(&self, address: SocketAddr, peer: NodeId) {
        let transport = &self.replica.transport;
        loop {
            self.replica.sleep_with_jitter(RECHECK_INTERVAL).await;
            if (transport.peers().get_status(&peer)).was_heard_within(2 * RECHECK_INTERVAL)
                && transport.get_peer_address(&peer) == Some(address)
            {
                continue;
            }
            let members = self.replica.get_members();
            if iter_successors(&members, self.replica.local_id).next() == Some(peer)
                || (self.replica.lock_state().rng).random_ratio(1, members.len().max(1) as u32)
            {
                return;
            }
        }
    }

    /// Returns the box at `address`, unless a merge with it is still due.
    async fn merge_through(&self, address: SocketAddr) -> Option<NodeId> {
        let add_refusals = |difference: i32| {
            let mut counts = self.refusal_counts.lock();
            let count = counts.entry(address).or_default();
            *count = MAX_REFUSAL_COUNT.min(count.saturating_add_signed(difference));
        };
        self.replica.lock_state().periodic_packet_count += 1;
        let identify = self
            .replica
            .transport
            .identify_on_schedule(address, SCHEDULE);
        let Some(peer) = identify.await.map(|identification| identification.id) else {
            add_refusals(-1);
            return None;
        };
        self.replica.lock_state().periodic_packet_count += 1;
        // Over IPv6, a dual-stack `peer` would be told that address, and list it instead.
        if address.is_ipv6()
            && (self.replica.get_member(&peer)).is_some_and(|member| member.address.is_ipv4())
        {
            self.replica.transport.discard_suggested_address(&peer);
        }
        // A box that has moved to another zone keeps its address, and ignores this zone's members.
        let is_excluded = || {
            let is_foreign = self.gateway.is_foreign_peer(&peer);
            let state = self.replica.lock_state();
            is_foreign || state.records.is_revoked(&peer) || state.excluded_peers.contains(&peer)
        };
        if peer == self.replica.local_id {
            self.own_join_addresses.lock().insert(address);
        } else if is_excluded() {
            let state = self.replica.lock_state();
            if state.may_have_unshared_edits(&peer) && !state.records.members().contains_key(&peer)
            {
                state.former_members.insert_peer(peer, address, true);
            }
        } else if self.replica.get_member(&peer).is_none() {
            if (self
                .comparer
                .sync_with_peer(peer, SetKind::Roster, RetryPolicy::NORMAL)
                .await)
                .is_none()
            {
                add_refusals((!is_excluded()).into());
                return None;
            }
            self.membership
                .request_join(peer, RetryPolicy::NORMAL)
                .await?;
            self.comparer
                .sync_with_peer(peer, SetKind::MemberRecords, RetryPolicy::NORMAL)
                .await?;
        }
        Some(peer)
    }
}
