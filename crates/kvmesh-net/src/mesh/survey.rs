//! The one rule for a box that cannot rely on its links: it compares revocations with more and more
//! members, neighbors first, until enough of them have responded.
//!
//! A box does so after a start, after its links have failed, and after a new revocation, which a
//! box with dead links does not know to ask for. See journal/revocation.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::Mesh;
use super::catch_up::{CATCH_UP_TIMEOUT, WITNESS_COUNT};
use super::links::{NEARBY_LINK_COUNT, add_jitter, iter_successors};
use super::protocol::RetryPolicy;
use crate::rate_limiter::RateLimiter;

/// A round ends earlier once all its requests are answered. Later responses still count.
const ROUND_DURATION: Duration = Duration::from_millis(1500);
/// The requests per round double up to this number, which covers 1,000 members in 42 s.
const MAX_WINDOW_SIZE: usize = 40;
const MAX_ATTEMPT_COUNT: u32 = 8;
const SURVEY_DURATION: Duration = Duration::from_secs(45);

/// Lets the pushes deliver a revocation to most boxes first.
const SPREAD_DELAY: Duration = Duration::from_secs(3);
const SPREAD_WINDOW_SIZE: usize = 8;
/// Among scattered boxes, the chance that no holder selects a given box is about `exp(-16)`.
const SPREAD_RESPONSE_COUNT: usize = 16;
/// Enough if at most a quarter of the requests are unanswered, so that there is no partition nearby.
const HEALTHY_RESPONSE_COUNT: usize = 6;
/// Successors are distant, so their requests do not grow: congested relays look like a partition.
const SUCCESSORS_PER_ROUND: usize = 3;

/// In a larger mesh, a starting box waits for its neighbors, because other members are distant.
const MAX_SMALL_MESH_MEMBER_COUNT: usize = 25;
const NEIGHBOR_TIMEOUT: Duration = Duration::from_secs(2);
const NEIGHBOR_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Spreads the first requests after a power cut.
const START_JITTER_PER_MEMBER: Duration = Duration::from_millis(2);
const MAX_START_JITTER: Duration = Duration::from_millis(1500);
/// Lets a replacement link sync first.
const LINK_LOSS_DELAY: Duration = Duration::from_secs(3);
const SENDERS_PER_ROUND: usize = 2;
/// Per peer. Across a one-way partition, the busiest senders do not hear this box.
const SENDER_LIMIT: BudgetLimit = BudgetLimit {
    burst: 3.0,
    refill_per_s: 1.0 / 30.0,
};

/// What a box has found since its start, or since the last loss of its links.
pub struct PeerSearch {
    /// Peers all of whose revocations this box holds. At most [`WITNESS_COUNT`].
    respondents: BTreeSet<NodeId>,
    /// Until then, the box sends to members that it has not heard from.
    survey_deadline: Instant,
    /// From then on, the box syncs with any member that it hears. `None` after a sync.
    sync_time: Option<Instant>,
    link_loss_wakeup: Arc<Notify>,
}

impl PeerSearch {
    pub fn new() -> Self {
        Self {
            respondents: BTreeSet::new(),
            survey_deadline: Instant::now() + SURVEY_DURATION,
            sync_time: Some(Instant::now() + CATCH_UP_TIMEOUT),
            link_loss_wakeup: Arc::default(),
        }
    }

    pub fn add_respondent(&mut self, peer: NodeId) {
        if self.respondents.len() < WITNESS_COUNT {
            self.respondents.insert(peer);
        }
    }

    pub fn record_sync(&mut self, peer: NodeId) {
        self.add_respondent(peer);
        self.sync_time = None;
    }

    /// Starts the search again, unless a survey is running or has just ended.
    pub fn record_link_loss(&mut self) {
        let now = Instant::now();
        if now >= self.survey_deadline || self.respondents.len() == WITNESS_COUNT {
            self.respondents.clear();
            self.survey_deadline = now + SURVEY_DURATION;
        }
        self.sync_time.get_or_insert(now);
        self.link_loss_wakeup.notify_one();
    }
}

/// The comparisons of one survey.
struct Survey {
    mesh: Mesh,
    attempt_counts: BTreeMap<NodeId, u32>,
    respondents: BTreeSet<NodeId>,
    window_size: usize,
    response_sender: mpsc::UnboundedSender<NodeId>,
    responses: mpsc::UnboundedReceiver<NodeId>,
}

impl Survey {
    fn new(mesh: &Mesh, window_size: usize) -> Self {
        let (response_sender, responses) = mpsc::unbounded_channel();
        Self {
            mesh: mesh.clone(),
            attempt_counts: BTreeMap::new(),
            respondents: BTreeSet::new(),
            window_size,
            response_sender,
            responses,
        }
    }

    /// Returns the next members to ask: those with the fewest attempts, `neighbors` first and the
    /// rest in random order. The window grows unless the channel is congested.
    fn select_window(&mut self, mut neighbors: Vec<NodeId>) -> Vec<NodeId> {
        let is_congested = self.mesh.transport().is_congested();
        let state = &mut *self.mesh.lock_state();
        let mut others: Vec<_> = (state.records.members().keys().copied())
            .filter(|id| *id != state.local_id && !neighbors.contains(id))
            .collect();
        others.shuffle(&mut state.rng);
        neighbors.retain(|id| state.records.members().contains_key(id));
        let get_attempt_count = |id: &NodeId| self.attempt_counts.get(id).copied().unwrap_or(0);
        let mut peers: Vec<_> = (neighbors.into_iter().chain(others))
            .filter(|id| !self.respondents.contains(id))
            .filter(|id| get_attempt_count(id) < MAX_ATTEMPT_COUNT)
            .collect();
        peers.sort_by_key(get_attempt_count);
        peers.truncate(self.window_size);
        if !is_congested && !peers.is_empty() {
            self.window_size = MAX_WINDOW_SIZE.min(2 * self.window_size);
        }
        peers
    }

    /// Compares with `peers`, and waits until all have responded or the round is over.
    async fn run_round(&mut self, peers: BTreeSet<NodeId>) {
        let deadline = Instant::now() + ROUND_DURATION;
        for &peer in &peers {
            *self.attempt_counts.entry(peer).or_default() += 1;
            let (mesh, sender) = (self.mesh.clone(), self.response_sender.clone());
            self.mesh.inner.platform.spawn(async move {
                if mesh.compare_revocations(peer).await.is_some() {
                    let _ = sender.send(peer);
                }
            });
        }
        while let Ok(Some(peer)) = timeout_at(deadline, self.responses.recv()).await {
            self.respondents.insert(peer);
            if peers.contains(&peer) && peers.is_subset(&self.respondents) {
                break;
            }
        }
    }

    fn has_spread_enough(&self) -> bool {
        let response_count = self.respondents.len();
        response_count >= SPREAD_RESPONSE_COUNT
            || (response_count >= HEALTHY_RESPONSE_COUNT
                && 4 * response_count >= 3 * self.attempt_counts.len())
    }
}

impl Mesh {
    /// Runs a survey after each new revocation. A later revocation replaces a running survey.
    pub(super) async fn spread_revocations(self) {
        let wakeup = self.lock_state().revocation_wakeup.clone();
        let wait_for_revocation = async || {
            wakeup.notified().await;
            let delay = add_jitter(SPREAD_DELAY, &mut self.lock_state().rng);
            sleep(delay).await;
            // The survey also covers the revocations that arrived during the delay.
            let _ = timeout(Duration::ZERO, wakeup.notified()).await;
        };
        wait_for_revocation().await;
        loop {
            let run_survey = async {
                let _ = timeout(SURVEY_DURATION, self.run_spreading_survey()).await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = wait_for_revocation() => {}
                () = run_survey => {}
            }
        }
    }

    /// Besides the window, each box asks its successors in ID order until one responds. That
    /// reaches a box that is cut off from its neighbors while theirs all respond.
    async fn run_spreading_survey(&self) {
        let mut survey = Survey::new(self, SPREAD_WINDOW_SIZE);
        let successors: Vec<_> = iter_successors(&self.get_members(), self.local_id()).collect();
        let mut successor_count = 0;
        loop {
            let mut peers = BTreeSet::new();
            if !survey.has_spread_enough() {
                let mut neighbors = self.lock_state().link_table.get_nearby_peers();
                neighbors.shuffle(&mut self.lock_state().rng);
                peers.extend(survey.select_window(neighbors));
            }
            let (asked, remaining) = successors.split_at(successor_count);
            if !asked.iter().any(|id| survey.respondents.contains(id)) {
                let count = if asked.is_empty() {
                    1
                } else {
                    SUCCESSORS_PER_ROUND
                };
                peers.extend(remaining.iter().take(count));
                successor_count += count.min(remaining.len());
            }
            if peers.is_empty() {
                return;
            }
            survey.run_round(peers).await;
        }
    }

    /// Searches for peers after the start, and after each loss of all links.
    pub(super) async fn find_peers(self) {
        let wakeup = self.lock_state().peer_search.link_loss_wakeup.clone();
        self.wait_for_neighbors().await;
        loop {
            self.run_peer_search().await;
            wakeup.notified().await;
            sleep(LINK_LOSS_DELAY).await;
        }
    }

    async fn wait_for_neighbors(&self) {
        let member_count = self.get_members().len();
        if member_count <= MAX_SMALL_MESH_MEMBER_COUNT {
            return;
        }
        let jitter = MAX_START_JITTER.min(START_JITTER_PER_MEMBER * member_count as u32);
        let start_time = Instant::now();
        let earliest_time = start_time + jitter.mul_f64(self.lock_state().rng.random());
        while start_time.elapsed() < NEIGHBOR_TIMEOUT
            && !self.lock_state().link_table.has_loaded_nearby_peers
        {
            sleep(NEIGHBOR_POLL_INTERVAL).await;
        }
        sleep_until(earliest_time).await;
    }

    /// Ends once two peers have responded and one has synced. After the survey's deadline, it
    /// sends only to members that this box hears.
    async fn run_peer_search(&self) {
        let mut survey = Survey::new(self, NEARBY_LINK_COUNT);
        let mut survey_deadline = self.lock_state().peer_search.survey_deadline;
        let mut sender_limiter = RateLimiter::new(SENDER_LIMIT);
        let mut poll_time = self.lock_state().catch_up.start_time;
        loop {
            let (needs_respondents, sync_time, neighbors) = {
                let state = &mut *self.lock_state();
                // Witnesses count only between rounds. Otherwise the first to respond, which may
                // have missed the same revocation, would decide.
                (state.catch_up).add_witnesses(&state.peer_search.respondents, &state.records);
                state.scheduler_wakeup.notify_one();
                let search = &state.peer_search;
                if std::mem::replace(&mut survey_deadline, search.survey_deadline)
                    != search.survey_deadline
                {
                    survey = Survey::new(self, NEARBY_LINK_COUNT);
                }
                let other_count = state.records.members().len().saturating_sub(1);
                let needs_respondents = search.respondents.len() < WITNESS_COUNT
                    && (search.respondents.len() < other_count || !state.catch_up.is_complete());
                if !needs_respondents && search.sync_time.is_none() && state.catch_up.is_complete()
                {
                    return;
                }
                let neighbors = state.link_table.get_nearby_peers();
                (needs_respondents, search.sync_time, neighbors)
            };

            let mut peers = BTreeSet::new();
            if needs_respondents && Instant::now() < survey_deadline {
                if survey.attempt_counts.is_empty() {
                    // Neighbors often share an outage, and then lack the same revocation.
                    peers.extend(iter_successors(&self.get_members(), self.local_id()).next());
                }
                peers.extend(survey.select_window(neighbors));
            }
            let needs_sync =
                sync_time.is_some_and(|time| time <= Instant::now()) && !self.is_catching_up();
            let mut senders = self.transport().list_senders_since(poll_time);
            if needs_sync {
                senders.shuffle(&mut self.lock_state().rng);
                senders.splice(..0, survey.respondents.iter().copied());
            } else {
                senders.retain(|id| needs_respondents && !survey.respondents.contains(id));
            }
            if needs_sync || needs_respondents {
                poll_time = Instant::now();
            }
            let senders = (senders.into_iter()).filter(|id| sender_limiter.try_spend(*id, 1.0));
            for peer in senders.take(SENDERS_PER_ROUND) {
                if needs_sync {
                    self.start_sync(peer, RetryPolicy::PROBE);
                }
                if needs_respondents && !survey.respondents.contains(&peer) {
                    peers.insert(peer);
                }
            }
            survey.run_round(peers).await;
        }
    }

    fn start_sync(&self, peer: NodeId, policy: RetryPolicy) {
        let mesh = self.clone();
        self.inner.platform.spawn(async move {
            mesh.sync_with_peer(peer, policy).await;
        });
    }
}
