//! Selects the boxes that a command reads from and writes to, so that the two sets intersect.
//!
//! A quorum is any three of the five members with the lowest IDs or, if three of those fail, the
//! three lowest that succeed. So a read misses a confirmed write only if three of these boxes
//! stopped or returned in between.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_control::reconcile::Message;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{MeshError, REPLICA_COUNT};
use tokio::time::{Instant, sleep, timeout};

use super::POLL_INTERVAL;
use crate::mesh::calls::RetryPolicy;
use crate::mesh::handle::Mesh;

const QUORUM_TIMEOUT: Duration = Duration::from_secs(60);
/// After this time, the lowest IDs count as cut off, and this box's links take their role. The
/// holder of an open invitation can choose low IDs, and must not prevent its closure.
const LOWEST_ID_TIMEOUT: Duration = Duration::from_secs(30);
/// Any two sets of [`REPLICA_COUNT`] among this many boxes intersect.
const CANDIDATE_COUNT: usize = 2 * REPLICA_COUNT - 1;
/// Covers three attempts of a ping.
const PROBE_TIMEOUT: Duration = Duration::from_secs(6);
/// While too few members respond, the number of probed ones doubles this often.
const WIDENING_INTERVAL: Duration = Duration::from_secs(1);
/// Covers 600 stopped members in 30 s.
const MAX_CONCURRENT_PEER_COUNT: usize = 128;
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Responded,
    Succeeded,
    Failed,
}

/// `members` are in the order of preference.
fn has_quorum(members: &[NodeId], outcomes: &BTreeMap<NodeId, Outcome>, size: usize) -> bool {
    let outcomes = members.iter().map(|id| outcomes.get(id).copied());
    let is_success = |outcome: &Option<Outcome>| *outcome == Some(Outcome::Succeeded);
    let remaining = (outcomes.clone()).filter(|outcome| *outcome != Some(Outcome::Failed));
    outcomes.take(CANDIDATE_COUNT).filter(is_success).count() >= size
        || remaining.take(size).filter(is_success).count() == size
}

impl Mesh {
    /// Runs `operation` on peers until it has succeeded on a quorum, which may include this box.
    /// The members `excluded_ids` count as revoked.
    pub(in crate::mesh) async fn reach_quorum<F>(
        &self,
        excluded_ids: &[NodeId],
        ping_policy: RetryPolicy,
        operation: impl Fn(NodeId) -> F,
    ) -> Result<(), MeshError>
    where
        F: Future<Output = Option<()>>,
    {
        let _exemption = self.transport().create_breaker_exemption();
        let operation = &operation;
        let run_step = |peer, previous: Option<Outcome>, needs_probe: bool| async move {
            if previous == Some(Outcome::Failed) {
                sleep(RETRY_DELAY).await;
            }
            if needs_probe && previous != Some(Outcome::Responded) {
                if timeout(PROBE_TIMEOUT, self.send_ping(peer, ping_policy)).await != Ok(true) {
                    return (peer, Outcome::Failed);
                }
                // A peer that has failed once must not delay the quorum during its retry.
                if previous.is_none() {
                    return (peer, Outcome::Responded);
                }
            }
            let result = operation(peer).await;
            (
                peer,
                result.map_or(Outcome::Failed, |()| Outcome::Succeeded),
            )
        };
        let start_time = Instant::now();
        let mut outcomes = BTreeMap::from([(self.local_id(), Outcome::Succeeded)]);
        let (mut steps, mut running_peers) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut window_size, mut widening_time) = (CANDIDATE_COUNT, start_time);
        loop {
            // The member list can grow meanwhile, on a box that is joining.
            let (mut members, required_count) = self.list_quorum_members(excluded_ids);
            if start_time.elapsed() >= LOWEST_ID_TIMEOUT {
                let links = &self.lock_state().link_table.links;
                members.sort_by_cached_key(|id| {
                    let is_linked = links.get(id).is_some_and(|link| link.is_up());
                    (outcomes.get(id) != Some(&Outcome::Succeeded), !is_linked)
                });
            }
            if has_quorum(&members, &outcomes, required_count) {
                let failures = outcomes
                    .values()
                    .filter(|outcome| **outcome == Outcome::Failed);
                if failures.count() >= REPLICA_COUNT {
                    self.lock_state().reconcile(Message::PartitionSuspected);
                }
                return Ok(());
            }
            if start_time.elapsed() >= QUORUM_TIMEOUT {
                members.retain(|id| outcomes.get(id) == Some(&Outcome::Succeeded));
                return Err(MeshError::NoQuorum {
                    reached_count: members.len(),
                    required_count,
                });
            }
            let has_tried_all = members.iter().all(|id| outcomes.contains_key(id));
            let is_large_mesh = members.len() > CANDIDATE_COUNT;
            let mut responsive_count = 0;
            for &peer in members.iter().take(window_size) {
                let outcome = outcomes.get(&peer).copied();
                let is_due = match outcome {
                    None | Some(Outcome::Responded) => true,
                    Some(Outcome::Failed) => has_tried_all || !is_large_mesh,
                    Some(Outcome::Succeeded) => false,
                };
                if is_due
                    && responsive_count < CANDIDATE_COUNT
                    && running_peers.len() < MAX_CONCURRENT_PEER_COUNT
                    && running_peers.insert(peer)
                {
                    steps.push(run_step(peer, outcome, is_large_mesh));
                }
                responsive_count +=
                    usize::from(outcome.is_some_and(|outcome| outcome != Outcome::Failed));
            }
            if responsive_count < required_count && widening_time.elapsed() >= WIDENING_INTERVAL {
                window_size = (2 * window_size).min(members.len()).max(CANDIDATE_COUNT);
                widening_time = Instant::now();
            }
            tokio::select! {
                biased;
                Some((peer, outcome)) = steps.next() => {
                    running_peers.remove(&peer);
                    outcomes.insert(peer, outcome);
                }
                () = sleep(POLL_INTERVAL) => {}
            }
        }
    }

    /// Returns this box and the members other than `excluded_ids` in ID order, and their quorum's size.
    pub(super) fn list_quorum_members(&self, excluded_ids: &[NodeId]) -> (Vec<NodeId>, usize) {
        let state = self.lock_state();
        let mut members: Vec<_> = state.records.members().keys().copied().collect();
        members.retain(|id| !excluded_ids.contains(id));
        if let Err(index) = members.binary_search(&state.local_id) {
            members.insert(index, state.local_id);
        }
        let has_yet_to_join = state.reconciler.gate.has_yet_to_join(&state.records);
        let size = (members.len()).clamp(1 + usize::from(has_yet_to_join), REPLICA_COUNT);
        (members, size)
    }
}
