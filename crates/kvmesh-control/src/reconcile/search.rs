//! Finds peers to catch up with, after a start and after each loss of all links.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use kvmesh_core::budget::{Budget, BudgetLimit};
use kvmesh_core::identity::NodeId;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::Instant;

use super::gate::{CATCH_UP_TIMEOUT, RevocationSyncGate, SYNCED_PEER_COUNT};
use super::local_period::{LOCAL_PERIOD, LocalPeriod, select_direct_peers};
use super::sampling::{ReconcilerInput, SAMPLING_DURATION, Sampling, Transmit};
use crate::backoff::Backoff;
use crate::links::{MIN_GOSSIP_MEMBER_COUNT, NEARBY_LINK_COUNT};

/// In a larger mesh, a starting box waits for its neighbors, because other members are distant.
pub const MAX_SMALL_MESH_MEMBER_COUNT: usize = 25;
const NEIGHBOR_TIMEOUT: Duration = Duration::from_secs(2);
/// Spreads the first requests after a power cut.
const START_JITTER_PER_MEMBER: Duration = Duration::from_millis(2);
const MAX_START_JITTER: Duration = Duration::from_millis(1500);
/// Lets a replacement link sync first.
const LINK_LOSS_DELAY: Duration = Duration::from_secs(3);
/// When a joining box asks the box at its join address. A join that succeeds at once needs none.
const JOIN_PEER_PERIOD: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(60);
/// The requests of all joining boxes share the relays to the join address.
const ROUNDS_PER_JOIN_PEER_REQUEST: u32 = 4;
const SENDERS_PER_ROUND: usize = 2;
/// Per peer. Across a one-way partition, the busiest senders do not hear this box.
const SENDER_LIMIT: BudgetLimit = BudgetLimit {
    burst: 3.0,
    refill_per_s: 1.0 / 30.0,
};
/// After its sampling, a box without two respondents asks one member in this many rounds.
const ROUNDS_PER_LATE_REQUEST: u32 = 2;
/// A search that lasts this long may be stuck on outdated addresses. See journal/renumbering.md.
const ADDRESS_EXCHANGE_DELAY: Duration = Duration::from_secs(5);
/// The same for a box that lacks only a sync, which is also slow after every large power cut.
const UNSYNCED_ADDRESS_EXCHANGE_DELAY: Duration = Duration::from_secs(30);
/// With the first round, this covers the direct peers.
const LOCAL_WINDOW_SIZE: usize = 5;
/// Of the first round. A few boxes that were off together have missed the same revocation.
const DIRECT_MESH_WINDOW_SIZE: usize = 6;
/// In a larger mesh, that many handshakes would cross relays, and congest slow links after a power cut.
const MAX_DIRECT_MESH_MEMBER_COUNT: usize = 9;
const DIRECT_ROUND_COUNT: u32 = 2;
/// Makes up for the local period, so that a box asks the last of 600 members within 30 s.
const DISTANT_WINDOW_SIZE: usize = 120;

/// What a box has found since its start, or since the last loss of its links.
pub struct PeerSearch {
    /// Peers all of whose revocations this box holds. At most [`SYNCED_PEER_COUNT`].
    respondents: BTreeSet<NodeId>,
    /// Until then, the box sends to members that it has not heard from.
    sampling_deadline: Instant,
    /// From then on, the box syncs with any member that it hears. `None` after a sync.
    sync_time: Option<Instant>,
    /// The box at a join address, and the time of the first response or of the last join.
    join_peer: Option<(NodeId, Instant)>,
    /// Members with a new address, at which the search has not asked them.
    moved_members: BTreeSet<NodeId>,
    /// Whether the search is stuck with a single respondent.
    pub has_only_one_peer: bool,
    /// When the first round is due if the neighbors are loaded.
    earliest_time: Instant,
    first_window_size: usize,
    /// `None` in a small mesh, on a joining box, and once a loss of links has started a new sampling.
    local_period: Option<LocalPeriod>,
    run: Option<SearchRun>,
}

/// Lasts until two peers, or all, have responded and one has synced.
struct SearchRun {
    sampling: Sampling,
    round_count: u32,
    /// Of the first round.
    start_time: Instant,
    /// When the senders were last listed.
    poll_time: Option<Instant>,
    exchange_time: Instant,
    sender_budgets: BTreeMap<NodeId, Budget>,
    has_warned: bool,
}

impl SearchRun {
    fn new(start_time: Instant, window_size: usize) -> Self {
        Self {
            sampling: Sampling::new(start_time, window_size),
            round_count: 0,
            start_time,
            poll_time: None,
            exchange_time: start_time,
            sender_budgets: BTreeMap::new(),
            has_warned: false,
        }
    }
}

impl PeerSearch {
    pub fn new(now: Instant, member_count: usize, rng: &mut StdRng) -> Self {
        let (mut earliest_time, mut start_time) = (now, now);
        let first_window_size = match member_count {
            ..=MAX_DIRECT_MESH_MEMBER_COUNT => DIRECT_MESH_WINDOW_SIZE,
            _ => NEARBY_LINK_COUNT,
        };
        if member_count > MAX_SMALL_MESH_MEMBER_COUNT {
            let jitter = MAX_START_JITTER.min(START_JITTER_PER_MEMBER * member_count as u32);
            earliest_time += jitter.mul_f64(rng.random());
            start_time += NEIGHBOR_TIMEOUT;
        }
        Self {
            respondents: BTreeSet::new(),
            sampling_deadline: now + SAMPLING_DURATION,
            sync_time: Some(now + CATCH_UP_TIMEOUT),
            join_peer: None,
            moved_members: BTreeSet::new(),
            has_only_one_peer: false,
            earliest_time,
            first_window_size,
            local_period: (member_count >= MIN_GOSSIP_MEMBER_COUNT).then(|| LocalPeriod::new(now)),
            run: Some(SearchRun::new(start_time, first_window_size)),
        }
    }

    pub fn has_respondent(&self) -> bool {
        !self.respondents.is_empty()
    }

    /// Whether this box may have started together with all boxes of a large mesh.
    pub fn paces_first_contacts(&self) -> bool {
        self.local_period.is_some()
    }

    pub fn is_respondent(&self, peer: &NodeId) -> bool {
        self.respondents.contains(peer)
    }

    pub fn record_loaded_neighbors(&mut self, now: Instant) {
        if self.run.as_ref().is_some_and(|run| run.round_count == 0) {
            self.run = Some(SearchRun::new(
                self.earliest_time.max(now),
                self.first_window_size,
            ));
        }
    }

    pub fn add_respondent(&mut self, peer: NodeId) {
        if self.respondents.len() < SYNCED_PEER_COUNT {
            self.respondents.insert(peer);
        }
        if self.respondents.len() == SYNCED_PEER_COUNT {
            self.has_only_one_peer = false;
            self.moved_members.clear();
        }
    }

    pub fn record_comparison(&mut self, peer: NodeId, request_time: Instant, now: Instant) {
        if let Some(run) = &mut self.run {
            run.sampling.record_response(peer, request_time, now);
        }
    }

    pub fn record_sync(&mut self, peer: NodeId) {
        self.add_respondent(peer);
        self.sync_time = None;
    }

    pub fn record_new_address(&mut self, member: NodeId) {
        if self.respondents.len() < SYNCED_PEER_COUNT {
            self.moved_members.insert(member);
        }
    }

    /// A joining box lists no member to sample, and its `Join` may take a minute on a lossy path.
    pub fn record_join_peer(&mut self, peer: NodeId, now: Instant) {
        self.join_peer = Some((peer, self.join_peer.map_or(now, |(_, time)| time)));
    }

    /// Gives `peer`, and the members that it has listed, a whole sampling.
    pub fn record_join(&mut self, peer: NodeId, now: Instant) {
        self.join_peer = Some((peer, now));
        self.sampling_deadline = now + SAMPLING_DURATION;
    }

    /// Starts the search again. A sampling that is still running continues.
    pub fn record_link_loss(&mut self, now: Instant) {
        let run = self
            .run
            .get_or_insert_with(|| SearchRun::new(now + LINK_LOSS_DELAY, NEARBY_LINK_COUNT));
        if now >= self.sampling_deadline || self.respondents.len() == SYNCED_PEER_COUNT {
            self.respondents.clear();
            self.sampling_deadline = now + SAMPLING_DURATION;
            run.sampling = Sampling::new(run.sampling.round_deadline, NEARBY_LINK_COUNT);
            self.local_period
                .take_if(|period| period.has_heard_member());
        }
        self.sync_time.get_or_insert(now);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        Some(self.run.as_ref()?.sampling.round_deadline)
    }

    pub fn handle_timeout(
        &mut self,
        gate: &mut RevocationSyncGate,
        context: &mut ReconcilerInput,
    ) -> Vec<Transmit> {
        let now = context.now;
        let Some(mut run) = (self.run).take_if(|run| run.sampling.round_deadline <= now) else {
            return Vec::new();
        };
        // Synced peers count only between rounds. Otherwise the first to respond, which may have
        // missed the same revocation, would decide.
        gate.add_synced_peers(&self.respondents, context.records, now);
        let other_count = context.records.members().len().saturating_sub(1);
        let needs_respondents = self.respondents.len() < SYNCED_PEER_COUNT
            && (self.respondents.len() < other_count || !gate.is_open());
        if !needs_respondents && self.sync_time.is_none() && gate.is_open() {
            return Vec::new();
        }
        if !gate.is_open()
            && now >= self.sampling_deadline
            && !std::mem::replace(&mut run.has_warned, true)
        {
            tracing::warn!(
                "fewer than {SYNCED_PEER_COUNT} other boxes have responded since the start; this box \
                 serves a peer only after a third box has confirmed its revocations"
            );
        }
        let mut peers = self.select_members(
            &mut run,
            needs_respondents,
            gate.download_count > 0,
            context,
        );
        let mut transmits = self.plan_address_exchanges(&mut run, needs_respondents, now);
        let needs_sync = self.sync_time.is_some_and(|time| time <= now) && !context.is_catching_up;
        if needs_sync || needs_respondents {
            for peer in run.select_running_peers(needs_sync, gate.start_time, context) {
                transmits.extend(needs_sync.then_some(Transmit::Sync(peer)));
                if needs_respondents && !run.sampling.respondents.contains(&peer) {
                    peers.insert(peer);
                }
            }
        }
        transmits.extend(run.sampling.start_round(peers, now));
        run.round_count += 1;
        self.run = Some(run);
        transmits
    }

    fn select_members(
        &mut self,
        run: &mut SearchRun,
        needs_respondents: bool,
        is_downloading: bool,
        context: &mut ReconcilerInput,
    ) -> BTreeSet<NodeId> {
        let local_deadline =
            (self.local_period.as_mut()).and_then(|period| period.update_deadline(context));
        if let Some(deadline) = local_deadline
            && context.now < self.sampling_deadline
        {
            self.sampling_deadline =
                (self.sampling_deadline).max(deadline + (SAMPLING_DURATION - LOCAL_PERIOD));
        }
        let sampling = &mut run.sampling;
        let mut peers: BTreeSet<_> = (self.join_peer.iter())
            .filter(|_| run.round_count.is_multiple_of(ROUNDS_PER_JOIN_PEER_REQUEST))
            .filter(|(_, time)| {
                !self.has_respondent() && JOIN_PEER_PERIOD.contains(&(context.now - *time))
            })
            .map(|(peer, _)| *peer)
            .collect();
        if needs_respondents && context.now < self.sampling_deadline {
            if sampling.count_asked_peers() == 0 {
                // Neighbors often share an outage, and then lack the same revocation.
                peers.extend(context.list_successors().first());
            }
            // The transport then holds the requests to other than direct peers until its next burst.
            let is_silent =
                (self.local_period.as_ref()).is_some_and(|period| !period.has_heard_member());
            let is_first_pass = local_deadline.is_some()
                && sampling.count_asked_peers() + 1 < context.records.members().len();
            if local_deadline.is_some_and(|deadline| context.now < deadline) {
                let members = context.records.members();
                let mut neighbors = select_direct_peers(context.neighbors).to_vec();
                neighbors.retain(|id| members.contains_key(id));
                let window_size = std::mem::replace(&mut sampling.window_size, LOCAL_WINDOW_SIZE);
                peers.extend(sampling.select_least_asked(neighbors, window_size));
                if is_silent && run.round_count >= DIRECT_ROUND_COUNT {
                    peers.extend(
                        context
                            .neighbors
                            .iter()
                            .filter(|id| members.contains_key(id)),
                    );
                }
            } else if is_first_pass && is_silent {
                peers.extend(context.list_successors());
            } else {
                if is_first_pass && !context.is_congested {
                    sampling.window_size = DISTANT_WINDOW_SIZE;
                }
                peers.extend(sampling.select_window(
                    context.neighbors.to_vec(),
                    is_downloading,
                    context,
                ));
            }
        } else if needs_respondents && run.round_count.is_multiple_of(ROUNDS_PER_LATE_REQUEST) {
            // The only member that kept its address may start last.
            let window_size = std::mem::replace(&mut sampling.window_size, 1);
            peers.extend(sampling.select_window(Vec::new(), is_downloading, context));
            sampling.window_size = window_size;
        }
        // A random choice, so that not all boxes ask the same ones.
        for id in (self.moved_members.iter().copied()).sample(context.rng, SYNCED_PEER_COUNT) {
            self.moved_members.remove(&id);
            peers.insert(id);
        }
        peers
    }

    fn plan_address_exchanges(
        &mut self,
        run: &mut SearchRun,
        needs_respondents: bool,
        now: Instant,
    ) -> Vec<Transmit> {
        let delay = if needs_respondents {
            ADDRESS_EXCHANGE_DELAY
        } else {
            UNSYNCED_ADDRESS_EXCHANGE_DELAY
        };
        if now < run.exchange_time.max(run.start_time + delay) || !self.has_respondent() {
            return Vec::new();
        }
        run.exchange_time =
            now + Backoff::ADDRESS_EXCHANGE.compute_interval_after(now - run.start_time);
        self.has_only_one_peer = self.respondents.len() == 1;
        (self.respondents.iter().copied())
            .map(Transmit::ExchangeAddresses)
            .collect()
    }
}

impl SearchRun {
    /// Members that this box hears are reachable even if it does not list them.
    fn select_running_peers(
        &mut self,
        includes_respondents: bool,
        process_start_time: Instant,
        context: &mut ReconcilerInput,
    ) -> Vec<NodeId> {
        let poll_time = self.poll_time.replace(context.now);
        let mut senders =
            (context.peers).list_senders_since(poll_time.unwrap_or(process_start_time));
        let respondents = &self.sampling.respondents;
        senders.retain(|id| !respondents.contains(id));
        senders.shuffle(context.rng);
        let now_s = (context.now - self.start_time).as_secs_f64();
        let try_spend = |id: &NodeId| {
            let budget = self.sender_budgets.entry(*id).or_default();
            let is_allowed = !budget.is_exhausted(SENDER_LIMIT, now_s);
            budget.spend(SENDER_LIMIT, is_allowed.into(), now_s);
            is_allowed
        };
        (respondents.iter().copied().filter(|_| includes_respondents))
            .chain(senders)
            .filter(try_spend)
            .take(SENDERS_PER_ROUND)
            .collect()
    }
}
