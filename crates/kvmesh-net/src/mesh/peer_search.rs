//! Finds peers to catch up with, after a start and after each loss of all links.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::Mesh;
use super::clearance::{CATCH_UP_TIMEOUT, WITNESS_COUNT};
use super::links::{NEARBY_LINK_COUNT, iter_successors};
use super::protocol::RetryPolicy;
use super::state::State;
use super::survey::{SURVEY_DURATION, Survey};
use crate::rate_limiter::RateLimiter;

/// In a larger mesh, a starting box waits for its neighbors, because other members are distant.
pub const MAX_SMALL_MESH_MEMBER_COUNT: usize = 25;
const NEIGHBOR_TIMEOUT: Duration = Duration::from_secs(2);
const NEIGHBOR_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Spreads the first requests after a power cut.
const START_JITTER_PER_MEMBER: Duration = Duration::from_millis(2);
const MAX_START_JITTER: Duration = Duration::from_millis(1500);
/// Lets a replacement link sync first.
const LINK_LOSS_DELAY: Duration = Duration::from_secs(3);
/// When a joining box asks the box at its join address. A join that succeeds at once needs none.
const JOIN_PEER_PERIOD: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(60);
const SENDERS_PER_ROUND: usize = 2;
/// Per peer. Across a one-way partition, the busiest senders do not hear this box.
const SENDER_LIMIT: BudgetLimit = BudgetLimit {
    burst: 3.0,
    refill_per_s: 1.0 / 30.0,
};
/// After its survey, a box without two respondents asks one member in this many rounds.
const ROUNDS_PER_LATE_REQUEST: u32 = 2;
/// A search that lasts this long may be stuck on outdated addresses. See journal/renumbering.md.
const ADDRESS_EXCHANGE_DELAY: Duration = Duration::from_secs(5);
/// The same for a box that lacks only a sync, which is also slow after every large power cut.
const UNSYNCED_ADDRESS_EXCHANGE_DELAY: Duration = Duration::from_secs(30);
/// The interval is half the duration of the search, up to this.
const MAX_ADDRESS_EXCHANGE_INTERVAL: Duration = Duration::from_secs(30);

/// What a box has found since its start, or since the last loss of its links.
pub struct PeerSearch {
    /// Peers all of whose revocations this box holds. At most [`WITNESS_COUNT`].
    respondents: BTreeSet<NodeId>,
    /// Until then, the box sends to members that it has not heard from.
    survey_deadline: Instant,
    /// From then on, the box syncs with any member that it hears. `None` after a sync.
    sync_time: Option<Instant>,
    /// The box at a join address, and the time of the first response or of the last join.
    join_peer: Option<(NodeId, Instant)>,
    /// Members with a new address, at which the search has not asked them.
    moved_members: BTreeSet<NodeId>,
    /// Whether the search is stuck with a single respondent.
    pub has_only_one_peer: bool,
    is_restarted: bool,
    link_loss_wakeup: Arc<Notify>,
}

impl PeerSearch {
    pub fn new() -> Self {
        Self {
            respondents: BTreeSet::new(),
            survey_deadline: Instant::now() + SURVEY_DURATION,
            sync_time: Some(Instant::now() + CATCH_UP_TIMEOUT),
            join_peer: None,
            moved_members: BTreeSet::new(),
            has_only_one_peer: false,
            is_restarted: false,
            link_loss_wakeup: Arc::default(),
        }
    }

    pub fn add_respondent(&mut self, peer: NodeId) {
        if self.respondents.len() < WITNESS_COUNT {
            self.respondents.insert(peer);
        }
        if self.respondents.len() == WITNESS_COUNT {
            self.has_only_one_peer = false;
            self.moved_members.clear();
        }
    }

    pub fn record_new_address(&mut self, member: NodeId) {
        if self.respondents.len() < WITNESS_COUNT {
            self.moved_members.insert(member);
        }
    }

    /// A joining box lists no member to survey, and its `Join` may take a minute on a lossy path.
    pub fn record_join_peer(&mut self, peer: NodeId) {
        let start_time = (self.join_peer).map_or_else(Instant::now, |(_, time)| time);
        self.join_peer = Some((peer, start_time));
    }

    /// Gives `peer`, and the members that it has listed, a whole survey.
    pub fn record_join(&mut self, peer: NodeId) {
        self.join_peer = Some((peer, Instant::now()));
        self.survey_deadline = Instant::now() + SURVEY_DURATION;
    }

    pub fn has_respondent(&self) -> bool {
        !self.respondents.is_empty()
    }

    pub fn record_sync(&mut self, peer: NodeId) {
        self.add_respondent(peer);
        self.sync_time = None;
    }

    /// Starts the search again. A survey that is still running continues.
    pub fn record_link_loss(&mut self) {
        let now = Instant::now();
        if now >= self.survey_deadline || self.respondents.len() == WITNESS_COUNT {
            self.respondents.clear();
            self.is_restarted = true;
            self.survey_deadline = now + SURVEY_DURATION;
        }
        self.sync_time.get_or_insert(now);
        self.link_loss_wakeup.notify_one();
    }
}

/// What the next round of a search is for.
struct RoundPlan {
    needs_respondents: bool,
    is_surveying: bool,
    join_peer: Option<NodeId>,
    needs_sync: bool,
    /// Whether a survey has ended, and this box still withholds its data from some member.
    is_stalled: bool,
}

impl State {
    /// A random choice, so that not all boxes ask the same ones.
    fn take_moved_members(&mut self) -> Vec<NodeId> {
        let members = &mut self.peer_search.moved_members;
        let selection = members.iter().copied().sample(&mut self.rng, WITNESS_COUNT);
        members.retain(|id| !selection.contains(id));
        selection
    }

    /// Returns `None` once two peers, or all, have responded and one has synced.
    fn plan_search_round(&mut self) -> Option<RoundPlan> {
        let (search, now) = (&self.peer_search, Instant::now());
        // Witnesses count only between rounds. Otherwise the first to respond, which may have
        // missed the same revocation, would decide.
        (self.clearance).add_witnesses(&search.respondents, &self.records);
        self.scheduler_wakeup.notify_one();
        let is_cleared = self.clearance.is_complete();
        let other_count = self.records.members().len().saturating_sub(1);
        let needs_respondents = search.respondents.len() < WITNESS_COUNT
            && (search.respondents.len() < other_count || !is_cleared);
        (needs_respondents || search.sync_time.is_some() || !is_cleared).then_some(RoundPlan {
            needs_respondents,
            is_surveying: needs_respondents && now < search.survey_deadline,
            join_peer: (search.join_peer)
                .filter(|(_, time)| {
                    !search.has_respondent() && JOIN_PEER_PERIOD.contains(&time.elapsed())
                })
                .map(|(peer, _)| peer),
            needs_sync: search.sync_time.is_some_and(|time| time <= now),
            is_stalled: !is_cleared && now >= search.survey_deadline,
        })
    }
}

impl Mesh {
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

    /// Learns this box's address from the respondents, gives them its membership record, and gets
    /// a few others. Unlike a sync or a push, that needs no witness.
    fn exchange_addresses(&self) {
        let search = &mut self.lock_state().peer_search;
        search.has_only_one_peer = search.respondents.len() == 1;
        for &peer in &search.respondents {
            let mesh = self.clone();
            self.inner.platform.spawn(async move {
                mesh.request_join(peer, RetryPolicy::NORMAL).await;
            });
        }
    }

    async fn run_peer_search(&self) {
        let mut survey = Survey::new(self, NEARBY_LINK_COUNT);
        let mut sender_limiter = RateLimiter::new(SENDER_LIMIT);
        let mut has_warned = false;
        let mut poll_time = self.lock_state().clearance.start_time;
        let mut exchange_time = Instant::now();
        let start_time = Instant::now();
        for round_index in 0_u32.. {
            let Some(plan) = self.lock_state().plan_search_round() else {
                return;
            };
            if std::mem::take(&mut self.lock_state().peer_search.is_restarted) {
                survey = Survey::new(self, NEARBY_LINK_COUNT);
            }
            if plan.is_stalled && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(
                    "fewer than {WITNESS_COUNT} other boxes have responded since the start; this box \
                     serves a peer only after a third box has confirmed its revocations"
                );
            }
            let mut peers = BTreeSet::from_iter(plan.join_peer);
            if plan.is_surveying {
                if survey.count_asked_peers() == 0 {
                    // Neighbors often share an outage, and then lack the same revocation.
                    peers.extend(iter_successors(&self.get_members(), self.local_id()).next());
                }
                let neighbors = self.lock_state().link_table.get_nearby_peers();
                peers.extend(survey.select_window(neighbors));
            } else if plan.needs_respondents && round_index.is_multiple_of(ROUNDS_PER_LATE_REQUEST)
            {
                // The only member that kept its address may start last.
                let window_size = std::mem::replace(&mut survey.window_size, 1);
                peers.extend(survey.select_window(Vec::new()));
                survey.window_size = window_size;
            }
            peers.extend(self.lock_state().take_moved_members());
            let exchange_delay = if plan.needs_respondents {
                ADDRESS_EXCHANGE_DELAY
            } else {
                UNSYNCED_ADDRESS_EXCHANGE_DELAY
            };
            if start_time.elapsed() >= exchange_delay
                && self.lock_state().peer_search.has_respondent()
                && Instant::now() >= exchange_time
            {
                self.exchange_addresses();
                exchange_time =
                    Instant::now() + MAX_ADDRESS_EXCHANGE_INTERVAL.min(start_time.elapsed() / 2);
            }

            // Members that this box hears are reachable even if it does not list them.
            let needs_sync = plan.needs_sync && !self.is_catching_up();
            let mut senders = Vec::new();
            if needs_sync || plan.needs_respondents {
                senders = self.transport().peers().list_senders_since(poll_time);
                senders.retain(|id| !survey.respondents.contains(id));
                senders.shuffle(&mut self.lock_state().rng);
                poll_time = Instant::now();
            }
            let selected_peers = (survey.respondents.iter().filter(|_| needs_sync))
                .chain(&senders)
                .filter(|id| sender_limiter.try_spend(**id, 1.0))
                .take(SENDERS_PER_ROUND);
            for &peer in selected_peers {
                if needs_sync {
                    let mesh = self.clone();
                    self.inner.platform.spawn(async move {
                        mesh.sync_with_peer(peer, RetryPolicy::PROBE).await;
                    });
                }
                if plan.needs_respondents && !survey.respondents.contains(&peer) {
                    peers.insert(peer);
                }
            }
            survey.run_round(peers).await;
        }
    }
}
