//! Joins the mesh through an address.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_control::backoff::Backoff;
use kvmesh_control::reconcile::Message;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::timing::add_jitter;
use kvmesh_records::SetKind;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use super::calls::RetryPolicy;
use super::comparison::Comparer;
use super::exchange::DOWNLOAD_POLL_INTERVAL;
use super::join_schedule::JoinSchedule;
use super::membership::OwnMembership;
use super::replica::RecordReplica;
use crate::gateway::GatewayState;
use crate::log::Log;
use crate::transport::{Identification, PathLoad};

/// In a larger mesh, most members are distant, and no neighbors.
pub const MAX_SMALL_MESH_MEMBER_COUNT: usize = 25;
/// How long a join may take before its address is identified again.
const FIRST_REIDENTIFICATION_DELAY: Duration = Duration::from_secs(3);
/// A box that has identified itself is running, so its silence is loss.
const JOIN_CALL_COUNT: usize = 3;
/// On a path that needs this many copies, most attempts fail nevertheless.
const MIN_PERSISTENT_COPY_COUNT: u8 = 12;
/// The copy count rests on 16 packets, and can be far too low. Otherwise a join ends within this time.
const MEASURED_COPY_TIMEOUT: Duration = Duration::from_secs(6);
/// Lets the links of a box with a lossy join path sync first, which need no copies.
const LOSSY_SYNC_DELAY: Duration = Duration::from_secs(5);
/// The join address sends about 2 KB of copies a second. After this time, the path is measured again.
const LOSSY_SYNC_TIMEOUT: Duration = Duration::from_secs(600);
/// With two, the links of 1,200 joining boxes are so long that their member lists saturate the relays.
const SAMPLE_ROUND_COUNT: usize = 4;
const PEERS_PER_SAMPLE_ROUND: usize = 7;
/// From the first response of a round. It covers one retry.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a box without neighbors tries the members that it knows, before the join addresses.
const FIRST_LINK_TIMEOUT: Duration = Duration::from_secs(12);
const ISOLATION_CHECK_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Joiner {
    pub replica: Arc<RecordReplica>,
    pub log: Log,
    pub membership: Arc<OwnMembership>,
    pub comparer: Arc<Comparer>,
    pub gateway: Arc<GatewayState>,
    pub join_addresses: Vec<SocketAddr>,
    /// Those at which this box has found itself.
    pub own_join_addresses: Mutex<BTreeSet<SocketAddr>>,
    /// By join address: how often its box has recently identified itself, and then ignored this one.
    pub refusal_counts: Mutex<BTreeMap<SocketAddr, u32>>,
}

impl Joiner {
    /// Tries the join addresses in turn whenever the box has no working link.
    pub(super) async fn run_join_loop(self: Arc<Self>) {
        let mut failure_count = 0;
        let mut has_joined = false;
        let mut schedule = None;
        let mut untried_addresses = BTreeSet::from_iter(&self.join_addresses);
        // A dual-stack box lists the family over which it joins, and by default boxes use only IPv4.
        let mut addresses = self.join_addresses.clone();
        addresses.sort_by_key(SocketAddr::is_ipv6);
        let (mut has_ipv6_response, mut needs_ipv4_retry) =
            (false, addresses.iter().any(SocketAddr::is_ipv4));
        for address in addresses.into_iter().cycle() {
            // After the loss of its state, a box knows three members, which may all be down.
            let is_unconnected = !has_joined && {
                let state = self.replica.lock_state();
                // A box that restarts during its join may have a neighbor that is as unconnected.
                let has_few_members = state.records.members().len() <= MAX_SMALL_MESH_MEMBER_COUNT;
                (!state.has_synced && (has_few_members || !state.link_table.has_nearby_peers()))
                    || (state.reconciler.gate().is_join_pending()
                        && !state.reconciler.gate().is_open())
            };
            let is_overdue = is_unconnected && {
                let state = self.replica.lock_state();
                state.reconciler.gate().start_time().elapsed() > FIRST_LINK_TIMEOUT
                    || state.reconciler.contact().is_isolated()
            };
            let delay = if !is_overdue && !self.may_be_first_box() && !self.has_lost_links() {
                (failure_count, schedule) = (0, None);
                if is_unconnected {
                    FIRST_LINK_TIMEOUT / 4
                } else {
                    ISOLATION_CHECK_INTERVAL
                }
            } else {
                let schedule = schedule.get_or_insert_with(JoinSchedule::new);
                let identification = self.run_identify_round(address, schedule).await;
                let has_found_peer =
                    identification.is_some_and(|found| found.id != self.replica.local_id);
                needs_ipv4_retry &= !(has_ipv6_response && address.is_ipv4());
                if let Some(found) = identification.filter(|_| has_found_peer)
                    && address.is_ipv6()
                    && needs_ipv4_retry
                {
                    // The join may succeed through another box, and this one would then be sent IPv6.
                    self.replica.transport.discard_suggested_address(&found.id);
                    // The peer may have started after the last attempt over IPv4.
                    has_ipv6_response = true;
                    continue;
                }
                untried_addresses.remove(&address);
                if !has_found_peer && self.may_be_first_box() {
                    if !untried_addresses.is_empty() {
                        continue;
                    }
                    self.replica.lock_state().reconcile(Message::FoundedMesh);
                }
                let Some(identification) = identification else {
                    continue;
                };
                if (self.join_through(address, identification, schedule).await).is_some() {
                    (failure_count, has_joined) = (0, true);
                    ISOLATION_CHECK_INTERVAL
                } else {
                    failure_count += 1;
                    Backoff::JOIN.compute_interval(failure_count - 1)
                }
            };
            let delay = add_jitter(delay, &mut self.replica.lock_state().rng);
            sleep(delay).await;
        }
    }

    /// Whether this box is at a join address, and has yet to join through another.
    fn may_be_first_box(&self) -> bool {
        let is_at_join_address = !self.own_join_addresses.lock().is_empty();
        is_at_join_address
            && self
                .replica
                .lock_state()
                .reconciler
                .gate()
                .is_join_pending()
    }

    fn has_lost_links(&self) -> bool {
        let state = self.replica.lock_state();
        let is_selection_pending =
            state.link_table.links.is_empty() && state.records.members().len() > 1;
        !is_selection_pending && !state.link_table.has_working_link()
    }

    async fn run_identify_round(
        &self,
        address: SocketAddr,
        schedule: &mut JoinSchedule,
    ) -> Option<Identification> {
        // A box that lists more members has other paths to try.
        let needs_probes = self.replica.get_members().len() <= MAX_SMALL_MESH_MEMBER_COUNT;
        let round = schedule.plan_round(needs_probes, &mut self.replica.lock_state().rng);
        let identification = self
            .replica
            .transport
            .identify_on_schedule(address, round)
            .await?;
        if identification.id == self.replica.local_id {
            self.own_join_addresses.lock().insert(address);
        } else {
            schedule.record_identification(&identification);
        }
        Some(identification)
    }

    async fn join_through(
        &self,
        address: SocketAddr,
        mut identification: Identification,
        schedule: &mut JoinSchedule,
    ) -> Option<()> {
        if identification.id == self.replica.local_id {
            return None;
        }
        self.replica.lock_state().is_joining = true;
        let result = loop {
            tokio::select! {
                biased;
                result = self.join_peer(address, identification) => break result,
                next = self.reidentify_peer(address, identification, schedule) => {
                    identification = next;
                }
            }
        };
        {
            let mut state = self.replica.lock_state();
            state.is_joining = false;
            state.select_links_now();
        }
        if result.is_some() && identification.copy_count > 1 {
            let _ = timeout(
                LOSSY_SYNC_TIMEOUT,
                self.sync_with_copies(address, identification),
            )
            .await;
            // The copy count may have been too low.
            (self.replica.transport.is_congested() || self.replica.lock_state().has_synced)
                .then_some(())?;
        }
        result
    }

    /// Downloads the log and then the records over a lossy path, unless another member has delivered
    /// them, and as long as the channel is idle.
    async fn sync_with_copies(&self, address: SocketAddr, identification: Identification) {
        let peer = identification.id;
        let download_records = async {
            // While the list grows, a member with a better path is delivering it.
            let mut member_count = 0;
            while member_count < self.replica.get_members().len() {
                member_count = self.replica.get_members().len();
                sleep(LOSSY_SYNC_DELAY).await;
            }
            if self.replica.lock_state().has_synced {
                return;
            }
            let _repetition = self
                .replica
                .transport
                .repeat_packets(address, identification.copy_count);
            loop {
                let is_complete = self.log.download_all_from(peer).await.is_some()
                    && self
                        .comparer
                        .sync_with_peer(peer, SetKind::MemberRecords, RetryPolicy::REPEATED)
                        .await
                        .is_some();
                if is_complete || !self.replica.is_peer_running(&peer) {
                    return;
                }
                sleep(DOWNLOAD_POLL_INTERVAL).await;
            }
        };
        let wait_for_congestion = async {
            while !self.replica.transport.is_congested() {
                sleep(DOWNLOAD_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_congestion => {}
            () = download_records => {}
        }
    }

    async fn join_peer(&self, address: SocketAddr, identification: Identification) -> Option<()> {
        let Identification {
            id: peer,
            copy_count,
            path_load,
            ..
        } = identification;
        self.replica.lock_state().has_lossy_join_path |= copy_count > 1;
        if copy_count > 1 {
            // After a failure, the path is measured again, because the copies may have congested it.
            (self.fetch_revocations_with_copies(address, peer, copy_count)).await?;
            // The copies end before any download. Those of one closure would use up the peer's limit.
            let _repetition = self.replica.transport.repeat_packets(address, copy_count);
            self.membership
                .request_join(peer, RetryPolicy::REPEATED)
                .await?;
        } else {
            if path_load != PathLoad::Overloaded {
                self.replica
                    .lock_state()
                    .reconcile(Message::Identified(peer));
            }
            let mut result = None;
            for _ in 0..JOIN_CALL_COUNT {
                if result.is_none() {
                    result = self
                        .membership
                        .request_join(peer, RetryPolicy::NORMAL)
                        .await;
                }
            }
            result?;
        }
        self.replica.lock_state().reconcile(Message::Joined(peer));
        self.replica
            .lock_state()
            .reconcile(Message::Responded(peer));
        self.sample_members(peer, path_load).await;
        Some(())
    }

    /// Starts with the measured `copy_count`, and continues with the most copies if that is too low.
    async fn fetch_revocations_with_copies(
        &self,
        address: SocketAddr,
        peer: NodeId,
        copy_count: u8,
    ) -> Option<()> {
        let repetition = self.replica.transport.repeat_packets(address, copy_count);
        let fetch = |policy| {
            self.replica
                .pull_set(&self.log, peer, SetKind::Revocations, Some(policy))
        };
        if copy_count < MIN_PERSISTENT_COPY_COUNT {
            if let Ok(result) = timeout(MEASURED_COPY_TIMEOUT, fetch(RetryPolicy::REPEATED)).await {
                return result;
            }
            if self.replica.transport.is_congested() {
                return fetch(RetryPolicy::REPEATED).await;
            }
        }
        repetition.maximize_copy_counts();
        fetch(RetryPolicy::PERSISTENT).await
    }

    /// Resolves if a join makes no progress, and its ID was damaged or its path is lossy.
    async fn reidentify_peer(
        &self,
        address: SocketAddr,
        current: Identification,
        schedule: &mut JoinSchedule,
    ) -> Identification {
        let mut delay = FIRST_REIDENTIFICATION_DELAY;
        sleep(delay).await;
        while current.copy_count == 1 && !self.replica.lock_state().reconciler.has_respondent() {
            let Some(next) = self.run_identify_round(address, schedule).await else {
                continue;
            };
            if next.copy_count > 1 || ![current.id, self.replica.local_id].contains(&next.id) {
                return next;
            }
            // A response without copies says nothing about loss, and on a lossy path the next is rare.
            if next.path_load != PathLoad::Normal {
                delay *= 2;
            }
            sleep(delay).await;
        }
        std::future::pending().await
    }

    /// Measures a few members. The member list is large, so a near source for it saves airtime.
    async fn sample_members(&self, join_peer: NodeId, path_load: PathLoad) {
        let mut asked_peers = vec![self.replica.local_id, join_peer];
        for _ in 0..SAMPLE_ROUND_COUNT {
            let members = self.replica.get_members();
            let new_peers = members
                .iter()
                .map(|member| member.id)
                .filter(|id| !asked_peers.contains(id));
            let peers =
                new_peers.sample(&mut self.replica.lock_state().rng, PEERS_PER_SAMPLE_ROUND);
            let request_join =
                |peer: &NodeId| self.membership.request_join(*peer, RetryPolicy::NORMAL);
            let calls: FuturesUnordered<_> = peers.iter().map(request_join).collect();
            let mut responses = calls.filter_map(std::future::ready);
            responses.next().await;
            if path_load == PathLoad::Normal {
                // Without queues, the nearest members respond first.
                let _ = timeout(SAMPLE_TIMEOUT, responses.count()).await;
            } else {
                responses.count().await;
            }
            asked_peers.extend(peers);
        }
    }
}
