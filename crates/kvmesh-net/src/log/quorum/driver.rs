//! Runs one operation on boxes until a [`QuorumTracker`] has its quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use kvmesh_core::identity::NodeId;
use kvmesh_log::quorum::{ActiveSets, Goal, Membership, NoQuorum, QuorumTracker};
use kvmesh_log::sync::PeerState;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::log::Log;
use crate::log::task_state::WitnessCheck;

/// Unless it is urgent, an operation first asks this many members beyond its quorum.
const SPARE_MEMBER_COUNT: usize = 2;
/// After this time all members are asked, and the number of other boxes doubles this often.
const WIDENING_INTERVAL: Duration = Duration::from_secs(1);
/// The other boxes that are asked first: two for the copies beside this box's, and a spare.
const MIN_OTHER_BOX_COUNT: usize = 3;
/// The boxes outside the sets that a member's read also asks, without requiring their responses.
const WITNESS_COUNT: usize = 2;
/// Covers 600 stopped boxes in 30 s.
const MAX_RUNNING_COUNT: usize = 128;
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// For a member that is asking its witnesses, which usually takes one round trip.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The member list and the revocations change without a notification.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Added to twice the median response time, it gives the round-trip timeout.
const RESPONSE_MARGIN: Duration = Duration::from_millis(150);
/// Bounds the wait for the members beyond a quorum.
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct QuorumOptions<'a> {
    pub goal: Goal,
    pub timeout: Duration,
    /// `None` follows the active sets of the log.
    pub fixed_sets: Option<ActiveSets>,
    /// Count as revoked.
    pub excluded_ids: &'a [NodeId],
    /// Whether all members are asked at once, despite the circuit breaker.
    pub is_urgent: bool,
    /// Of the boxes outside the sets, which are asked if the members alone are too few boxes.
    pub max_other_box_count: usize,
}

impl QuorumOptions<'_> {
    /// For an operation that a command waits for.
    pub fn new(goal: Goal, timeout: Duration) -> Self {
        Self {
            goal,
            timeout,
            fixed_sets: None,
            excluded_ids: &[],
            is_urgent: true,
            max_other_box_count: usize::MAX,
        }
    }
}

pub(crate) struct Quorum {
    /// Has the sets whose quorum has responded.
    pub tracker: QuorumTracker,
    pub responses: BTreeMap<NodeId, PeerState>,
}

/// The requests since the sets last changed.
struct Round<F> {
    start_time: Instant,
    requests: FuturesUnordered<F>,
    running_ids: BTreeSet<NodeId>,
    /// The boxes with a request that has succeeded or failed.
    finished_ids: BTreeSet<NodeId>,
    /// The members whose last response did not count, because they were asking their witnesses.
    asking_ids: BTreeSet<NodeId>,
    responses: BTreeMap<NodeId, PeerState>,
    /// Of the peers in `responses`.
    response_times: Vec<Duration>,
    /// When the tracker first had its quorum.
    quorum_time: Option<Instant>,
}

impl<F> Round<F> {
    fn new() -> Self {
        Self {
            start_time: Instant::now(),
            requests: FuturesUnordered::new(),
            running_ids: BTreeSet::new(),
            finished_ids: BTreeSet::new(),
            asking_ids: BTreeSet::new(),
            responses: BTreeMap::new(),
            response_times: Vec::new(),
            quorum_time: None,
        }
    }
}

impl Log {
    /// Runs `operation` on boxes, this one included, and returns their results once those are a
    /// quorum. Unless the sets are fixed, `operation` must end with [`Self::merge_with`].
    pub(crate) async fn reach_quorum<F: Future<Output = Option<PeerState>>>(
        &self,
        options: QuorumOptions<'_>,
        operation: impl Fn(NodeId) -> F,
    ) -> Result<Quorum, NoQuorum> {
        let is_urgent = options.is_urgent;
        let _exemption = is_urgent.then(|| self.transport().create_breaker_exemption());
        let operation = &operation;
        let run_request = |peer, retry_delay| async move {
            if let Some(retry_delay) = retry_delay {
                sleep(retry_delay).await;
            }
            let start_time = Instant::now();
            let state = operation(peer).await;
            let mut response_time = start_time.elapsed();
            if response_time >= MAX_GRACE_PERIOD {
                // It may include the attempts that were lost before the network returned.
                response_time = response_time.min(self.transport().get_loss_timeout(&peer));
            }
            (peer, state, response_time)
        };
        let get_sets = || {
            let fixed_sets = options.fixed_sets.clone();
            fixed_sets.unwrap_or_else(|| self.get_active_sets())
        };
        let deadline = Instant::now() + options.timeout;
        let mut changes = self.subscribe();
        let mut tracker = QuorumTracker::new(options.goal, get_sets());
        let mut round = Round::new();
        loop {
            if tracker.update_sets(get_sets()) {
                round = Round::new();
            }
            let now = Instant::now();
            let membership = self.get_membership(tracker.active_sets(), options.excluded_ids);
            let mut wakeup_time = deadline.min(now + POLL_INTERVAL);
            match tracker.check_quorum(&membership) {
                Ok(()) => {
                    let end_time = self.compute_grace_end(options.goal, &mut round);
                    if now >= end_time.min(deadline) {
                        if options.goal == Goal::Read && options.fixed_sets.is_none() {
                            self.release_own_texts();
                        }
                        let responses = round.responses;
                        return Ok(Quorum { tracker, responses });
                    }
                    wakeup_time = wakeup_time.min(end_time);
                }
                Err(error) if now >= deadline => return Err(error),
                Err(error) => {
                    let elapsed = round.start_time.elapsed();
                    let mut peers = vec![self.local_id()];
                    peers.extend(self.select_members(&tracker, is_urgent, elapsed));
                    peers.retain(|id| !membership.revoked_ids.contains(id));
                    // A blank card may have caught up since its last response, or a segment been read.
                    peers.retain(|id| {
                        round.responses.get(id).is_none_or(|state| {
                            state.has_unread_segment
                                || (error.silent_members.contains(id) && !state.is_voter)
                        })
                    });
                    let witnesses = self.select_witnesses(options.goal, tracker.active_sets());
                    peers.extend(
                        witnesses
                            .into_iter()
                            .filter(|id| !round.finished_ids.contains(id)),
                    );
                    if error.silent_members.is_empty() {
                        let others = self.select_other_boxes(&options, elapsed).into_iter();
                        let mut others: Vec<_> =
                            others.filter(|id| tracker.is_voter(id).is_none()).collect();
                        others.sort_by_key(|id| round.finished_ids.contains(id));
                        peers.extend(others);
                    }
                    for peer in peers {
                        if round.running_ids.len() < MAX_RUNNING_COUNT
                            && round.running_ids.insert(peer)
                        {
                            let retry_delay = match round.asking_ids.remove(&peer) {
                                true => Some((elapsed / 2).clamp(MIN_RETRY_DELAY, RETRY_DELAY)),
                                false => round.finished_ids.contains(&peer).then_some(RETRY_DELAY),
                            };
                            round.requests.push(run_request(peer, retry_delay));
                        }
                    }
                }
            }
            tokio::select! {
                biased;
                Some((peer, state, response_time)) = round.requests.next() => {
                    round.running_ids.remove(&peer);
                    round.finished_ids.insert(peer);
                    // A member's read asks its own witnesses.
                    if state.is_some_and(|state| state.is_asking_witnesses)
                        && options.goal == Goal::Read
                        && !tracker.active_sets().collect_members().contains(&self.local_id())
                    {
                        round.asking_ids.insert(peer);
                    } else if let Some(state) = state {
                        tracker.record_state(peer, state);
                        round.responses.insert(peer, state);
                        round.response_times.extend((peer != self.local_id()).then_some(response_time));
                    }
                }
                _ = changes.changed() => {}
                () = sleep_until(wakeup_time) => {}
            }
        }
    }

    fn get_membership(&self, active: &ActiveSets, excluded_ids: &[NodeId]) -> Membership {
        let directory = self.directory();
        let mut revoked_ids = active.collect_members();
        revoked_ids.retain(|id| directory.is_revoked(id));
        revoked_ids.extend(excluded_ids);
        let members = directory.list_members();
        let is_listed = |id: &&NodeId| {
            members
                .binary_search_by_key(*id, |member| member.id)
                .is_ok()
        };
        let box_count = members.len() - excluded_ids.iter().filter(is_listed).count();
        // A command's revocation makes a new box look like the last of its mesh, which has a log.
        let has_yet_to_join = directory.has_yet_to_join()
            || (directory.is_join_pending() && self.read(|register| register.is_empty()));
        Membership {
            box_count: box_count.max(1 + usize::from(has_yet_to_join)),
            revoked_ids,
        }
    }

    /// Returns the members to ask, nearest first.
    fn select_members(
        &self,
        tracker: &QuorumTracker,
        is_urgent: bool,
        elapsed: Duration,
    ) -> Vec<NodeId> {
        let nearby_peers = self.directory().list_nearby_peers();
        let mut selected = Vec::new();
        for (set, quorum_size) in tracker.list_required_sets() {
            let mut members = set.members.clone();
            members.sort_by_cached_key(|id| {
                let rank = nearby_peers.iter().position(|peer| peer == id);
                let round_trip_time = self.transport().peers().get_status(id).round_trip_time;
                (
                    *id != self.local_id(),
                    rank.unwrap_or(usize::MAX),
                    round_trip_time.unwrap_or(Duration::MAX),
                    // Spreads the load of the boxes that have measured no member.
                    id.0[0] ^ self.local_id().0[0],
                )
            });
            if !is_urgent && elapsed < WIDENING_INTERVAL {
                members.truncate(quorum_size + SPARE_MEMBER_COUNT);
            }
            selected.extend(members);
        }
        selected
    }

    /// After a recovery, only boxes outside the former set know its successor. The readers outside
    /// the set ask none, because they are hundreds after a power cut.
    fn select_witnesses(&self, goal: Goal, active: &ActiveSets) -> Vec<NodeId> {
        let members = Vec::from_iter(active.collect_members());
        match goal == Goal::Read && members.contains(&self.local_id()) {
            true => self.list_likely_peers(WITNESS_COUNT, &members),
            false => Vec::new(),
        }
    }

    /// Makes a member that is not current ask its witnesses for `reader`, which asks none. Its responses
    /// are flagged meanwhile, not delayed, because two members can be each other's witnesses.
    pub(in crate::log) fn start_witness_check(&self, reader: NodeId) {
        if self.inner.currency.is_current() {
            return;
        }
        let event_time =
            (self.inner.currency).access_tracker(|tracker, _| tracker.get_event_time());
        let finished_state = WitnessCheck::Finished(event_time);
        if [WitnessCheck::Running, finished_state].contains(&self.inner.witness_check.lock()) {
            return;
        }
        let active = self.get_active_sets();
        let witnesses = self.select_witnesses(Goal::Read, &active);
        if witnesses.is_empty() || active.collect_members().contains(&reader) {
            return;
        }
        *self.inner.witness_check.lock() = WitnessCheck::Running;
        let log = self.clone();
        self.inner.platform.spawn(async move {
            let _exemption = log.transport().create_breaker_exemption();
            let merges = join_all(witnesses.into_iter().map(|id| log.merge_with(id)));
            _ = timeout(MAX_GRACE_PERIOD, merges).await;
            *log.inner.witness_check.lock() = finished_state;
        });
    }

    fn select_other_boxes(&self, options: &QuorumOptions, elapsed: Duration) -> Vec<NodeId> {
        let doubling_count = (elapsed.as_millis() / WIDENING_INTERVAL.as_millis()).min(16);
        let count = (MIN_OTHER_BOX_COUNT << doubling_count).min(options.max_other_box_count);
        self.list_likely_peers(count, options.excluded_ids)
    }

    /// Returns up to `count` peers that need not be members, the most likely to respond first.
    pub(in crate::log) fn list_likely_peers(
        &self,
        count: usize,
        excluded_ids: &[NodeId],
    ) -> Vec<NodeId> {
        let directory = self.directory();
        let links = directory.list_working_links();
        let members = directory.list_members();
        let mut seen_ids = BTreeSet::from([self.local_id()]);
        seen_ids.extend(excluded_ids);
        let nearby_peers = directory.list_nearby_peers();
        nearby_peers
            .into_iter()
            .chain(links.iter().map(|link| link.peer))
            .chain(kvmesh_control::links::iter_successors(
                &members,
                self.local_id(),
            ))
            .filter(|id| seen_ids.insert(*id) && !directory.is_revoked(id))
            .take(count)
            .collect()
    }

    /// Returns the time until which `round` waits for the first response of further members. With
    /// those, a read survives more restored cards than its quorum guarantees.
    fn compute_grace_end<F>(&self, goal: Goal, round: &mut Round<F>) -> Instant {
        let quorum_time = *round.quorum_time.get_or_insert_with(Instant::now);
        if !matches!(goal, Goal::Read | Goal::RevocationRead | Goal::Transfer) {
            return quorum_time;
        }
        round.response_times.sort_unstable();
        let median_time = round.response_times.get(round.response_times.len() / 2);
        let round_trip_timeout = 2 * median_time.copied().unwrap_or_default() + RESPONSE_MARGIN;
        let compute_period = |id: &NodeId| {
            let receive_time = self.transport().peers().get_status(id).receive_time;
            // A member that has more to deliver than the others needs further round trips.
            match receive_time >= Some(round.start_time) {
                true => MAX_GRACE_PERIOD,
                false => MAX_GRACE_PERIOD.min(round_trip_timeout),
            }
        };
        let pending_ids = round.running_ids.difference(&round.finished_ids);
        quorum_time + pending_ids.map(compute_period).max().unwrap_or_default()
    }
}
