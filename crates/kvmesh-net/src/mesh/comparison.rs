//! Compares the digests of the log and of the records with one peer. Equal boxes exchange two small
//! packets, and a box answers even before it has caught up.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::protocol::{CompareResponse, Digests, Request};
use kvmesh_control::reconcile::{Message, Purpose};
use kvmesh_core::identity::NodeId;
use kvmesh_log::currency::WithAges;
use kvmesh_records::SetKind;
use tokio::time::{Instant, sleep};

use super::broadcast::Broadcaster;
use super::calls::RetryPolicy;
use super::membership::OwnMembership;
use super::replica::RecordReplica;
use crate::log::Log;

/// A starting peer usually serves its members within a round of its search.
const GATE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_GATE_POLL_COUNT: usize = 4;

pub(super) struct Comparer {
    pub replica: Arc<RecordReplica>,
    pub log: Log,
    pub membership: Arc<OwnMembership>,
    pub broadcaster: Broadcaster,
}

impl Comparer {
    /// The machines then pull the differences. Returns `None` if `peer` is silent.
    pub(super) async fn compare_with(
        &self,
        peer: NodeId,
        last_set: SetKind,
        policy: RetryPolicy,
    ) -> Option<()> {
        let digests = self.request_digests(peer, last_set, policy).await?;
        let state = &mut *self.replica.lock_state();
        state
            .sync
            .handle_digests(peer, &digests, true, Instant::now());
        state.driver_wakeup.notify_one();
        Some(())
    }

    /// Returns `Some` once this box has the records of `peer` in the sets up to `last_set`. It pulls
    /// them by `policy`, without waiting for other pulls.
    pub(super) async fn sync_with_peer(
        &self,
        peer: NodeId,
        last_set: SetKind,
        policy: RetryPolicy,
    ) -> Option<()> {
        for _ in 0..MAX_GATE_POLL_COUNT {
            let digests = self.request_digests(peer, last_set, policy).await?;
            for (set, digest) in std::iter::zip(SetKind::ALL, &digests) {
                if !self.replica.lock_state().sync.has_had_digest(set, *digest) {
                    self.replica
                        .pull_set(&self.log, peer, set, Some(policy))
                        .await?;
                }
                match set {
                    SetKind::Roster => self
                        .replica
                        .lock_state()
                        .reconcile(Message::HasRevocations(peer)),
                    SetKind::Members => self
                        .replica
                        .lock_state()
                        .reconcile(Message::HasMembers(peer)),
                    _ => {}
                }
            }
            if digests.len() > last_set as usize {
                return Some(());
            }
            sleep(GATE_POLL_INTERVAL).await;
        }
        None
    }

    pub(super) async fn run_comparison(self: Arc<Self>, peer: NodeId, purpose: Purpose) {
        let policy = RetryPolicy::PROBE.with_urgency(purpose != Purpose::Sync);
        let last_set = match purpose {
            Purpose::Revocations => SetKind::Roster,
            Purpose::Periodic => self.begin_periodic_comparison(),
            Purpose::Sync => SetKind::MemberRecords,
        };
        if self.compare_with(peer, last_set, policy).await.is_some() {
            self.replica.lock_state().periodic_packet_count +=
                u64::from(purpose == Purpose::Periodic);
        }
    }

    /// Returns the last set to compare. While membership records arrive, the lists differ without any being lost.
    fn begin_periodic_comparison(&self) -> SetKind {
        let state = &mut *self.replica.lock_state();
        state.periodic_packet_count += 1;
        let digest = state.records.digests()[SetKind::Members as usize];
        let is_stable = std::mem::replace(&mut state.compared_member_digest, digest) == digest;
        match is_stable && !state.is_joining && !state.sync.is_pulling(SetKind::Members) {
            true => SetKind::Members,
            false => SetKind::Roster,
        }
    }

    /// `peer` has restarted or is reachable again.
    pub(super) fn handle_recovery(&self, peer: NodeId) {
        // In a congested mesh, running peers seem to recover all the time.
        let is_congested = self.replica.transport.is_congested();
        let mut state = self.replica.lock_state();
        state.schedule_sync(&peer);
        if !is_congested {
            state.reconcile(Message::Recovered(peer));
        }
    }

    /// Compares all sets over a new or a failed link.
    pub(super) async fn sync_link(self: Arc<Self>, peer: NodeId, is_up: bool) {
        let policy = match (
            is_up,
            self.replica.lock_state().link_table.is_redundant(&peer),
        ) {
            (false, _) => RetryPolicy::PROBE,
            (true, true) => RetryPolicy::REDUNDANT,
            (true, false) => RetryPolicy::NORMAL,
        };
        let result = self
            .compare_with(peer, SetKind::MemberRecords, policy)
            .await;
        let mut state = self.replica.lock_state();
        if let Some(link) = state.link_table.links.get_mut(&peer) {
            link.is_syncing = false;
        }
        if result.is_none() {
            state.record_failure(&peer);
        }
        state.driver_wakeup.notify_one();
    }

    /// Returns the digests of the records of `peer`. The log repairs its own difference.
    async fn request_digests(
        &self,
        peer: NodeId,
        last_set: SetKind,
        policy: RetryPolicy,
    ) -> Option<Vec<u64>> {
        let digests = self.create_digests(peer, last_set);
        let is_selected = self.replica.lock_state().link_table.is_selected(&peer);
        let request = Request::Compare {
            is_selected,
            last_set,
            digests,
        };
        let request_time = Instant::now();
        let WithAges::<CompareResponse> { response, ages } =
            self.replica.call_peer(peer, &request, policy).await?;
        (self.log).handle_ages(&peer, &response.digests.log, ages, request_time);
        self.membership
            .record_observed_address(peer, response.observed_address);
        if !response.is_starting {
            self.replica
                .lock_state()
                .reconcile(Message::Responded(peer));
        }
        self.receive_digests(peer, last_set, &response.digests);
        Some(response.digests.records)
    }

    pub(super) fn answer_comparison(
        &self,
        peer: NodeId,
        last_set: SetKind,
        digests: &Digests,
    ) -> WithAges<CompareResponse> {
        let response = self.create_response(peer, last_set, digests);
        self.log.attach_ages(&peer, response)
    }

    fn create_response(
        &self,
        peer: NodeId,
        last_set: SetKind,
        digests: &Digests,
    ) -> CompareResponse {
        self.receive_digests(peer, last_set, digests);
        let response_digests = self.create_digests(peer, last_set);
        let observed_address = self.replica.transport.get_peer_address(&peer);
        let (state, now) = (&mut *self.replica.lock_state(), Instant::now());
        state
            .sync
            .handle_digests(peer, &digests.records, false, now);
        if last_set == SetKind::Members && digests.records == response_digests.records {
            state.reconcile(Message::EqualRequest);
        }
        let is_served = state.may_serve_records(&peer);
        if !is_served && !last_set.is_revoking() {
            state.reconcile(Message::Contact(peer));
        }
        state.driver_wakeup.notify_one();
        CompareResponse {
            observed_address,
            digests: response_digests,
            is_starting: !is_served && !state.reconciler.gate().is_overdue(now),
        }
    }

    fn create_digests(&self, peer: NodeId, last_set: SetKind) -> Digests {
        let log = self.log.create_summary(peer);
        let state = &mut *self.replica.lock_state();
        let last_set = match last_set.is_revoking() || state.admit_exchange(&peer) {
            true => last_set,
            false => SetKind::Roster,
        };
        let records = state.records.digests()[..=last_set as usize].to_vec();
        Digests { log, records }
    }

    fn receive_digests(&self, peer: NodeId, last_set: SetKind, digests: &Digests) {
        self.log.handle_summary(peer, &digests.log);
        let mut state = self.replica.lock_state();
        let own_digests = state.records.digests();
        let is_equal = (digests.records).starts_with(&own_digests[..=SetKind::Roster as usize]);
        state.reconcile(match is_equal {
            true => Message::Acknowledged(peer),
            false => Message::Differs(peer),
        });
        if last_set != SetKind::MemberRecords {
            return;
        }
        state.record_contact(&peer);
        // A distant peer attaches to one of its own neighbors.
        let offers_tree = state.may_serve_records(&peer) && !state.link_table.is_distant(&peer);
        drop(state);
        if offers_tree {
            self.broadcaster.offer_tree(peer);
        }
    }
}
