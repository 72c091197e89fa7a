//! A box that cannot rely on its links compares with more and more members, neighbors first, until
//! enough of them have responded: after a start, after the loss of all links, and with a revocation
//! that few peers acknowledge. See journal/revocation.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use kvmesh_core::budget::{Budget, BudgetLimit};
use kvmesh_core::identity::NodeId;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::Instant;

use super::gate::{CATCH_UP_TIMEOUT, RevocationSyncGate, SYNCED_PEER_COUNT};
use super::walk::Walk;
use super::{Action, Purpose, ReconcilerInput, select_direct_peers};
use crate::backoff::Backoff;
use crate::links::{LARGE_MESH_MEMBER_COUNT, NEARBY_LINK_COUNT, iter_successors};

/// A round ends earlier once all its requests are answered. Later responses still count.
const ROUND_DURATION: Duration = Duration::from_millis(1500);
/// For this long the requests per round double. Afterwards a box asks one member in two rounds,
/// because the only member that kept its address may start last.
pub const SWEEP_DURATION: Duration = Duration::from_secs(45);
/// The requests per round, unless a pass has a deadline. It then takes `URGENT_ROUNDS_PER_PASS`.
const MAX_WINDOW_SIZE: usize = 40;
const URGENT_ROUNDS_PER_PASS: usize = 5;
/// A peer whose revocations are being downloaded has responded, so the search waits. An honest
/// download has ended after this many rounds on an idle channel.
const MAX_WAITING_ROUND_COUNT: u32 = 6;
/// Among scattered boxes, the chance that no holder of a revocation asks a given box is about `exp(-8)`.
const SCATTERED_RESPONSE_COUNT: usize = 8;
/// Up to 2 s, for the neighbors to load. Other members are distant.
const NEIGHBOR_TIMEOUT_PER_MEMBER: Duration = Duration::from_millis(10);
/// Spreads the first requests after a power cut.
const START_JITTER_PER_MEMBER: Duration = Duration::from_millis(2);
const MAX_START_JITTER: Duration = Duration::from_millis(1500);
/// Lets a replacement link sync first.
const LINK_LOSS_DELAY: Duration = Duration::from_secs(3);
/// After a start, a box asks only its direct radio peers. Under 802.11s each other destination floods
/// the mesh, and a flooded channel is as silent as a partition. The periods are shorter in proportion
/// below [`LARGE_MESH_MEMBER_COUNT`]. See journal/bugs/H20-power-cut-under-hwmp.md.
const SILENT_LOCAL_PERIOD: Duration = Duration::from_secs(13);
/// From the first datagram. The first contacts of 600 boxes take about as long.
const LOCAL_PERIOD: Duration = Duration::from_secs(18);
/// With the first round, this covers the direct peers.
const LOCAL_WINDOW_SIZE: usize = 5;
const DIRECT_ROUND_COUNT: usize = 2;
/// Of the first round. A few boxes that were off together have missed the same revocation.
const DIRECT_MESH_WINDOW_SIZE: usize = 6;
/// In a larger mesh, that many handshakes would cross relays, and congest slow links after a power cut.
const MAX_DIRECT_MESH_MEMBER_COUNT: usize = 9;
/// When a joining box asks the box at its join address. A join that succeeds at once needs none.
const JOIN_PEER_PERIOD: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(60);
/// The requests of all joining boxes share the relays to the join address.
const ROUNDS_PER_JOIN_PEER_REQUEST: usize = 4;
const SENDERS_PER_ROUND: usize = 2;
/// Per peer. Across a one-way partition, the busiest senders do not hear this box.
const SENDER_LIMIT: BudgetLimit = BudgetLimit {
    burst: 3.0,
    refill_per_s: 1.0 / 30.0,
};
/// A search that lasts this long may be stuck on outdated addresses. See journal/renumbering.md.
const ADDRESS_EXCHANGE_DELAY: Duration = Duration::from_secs(5);
/// The same for a box that lacks only a sync, which is also slow after every large power cut.
const UNSYNCED_ADDRESS_EXCHANGE_DELAY: Duration = Duration::from_secs(30);

/// Lasts until enough peers, or all, have responded and one has synced.
pub(super) struct Search {
    start_time: Instant,
    /// Peers all of whose revocations this box holds.
    respondents: BTreeSet<NodeId>,
    /// Whether it carries a new revocation.
    pub is_spreading: bool,
    sweep_deadline: Instant,
    /// From then on, the box syncs with any member that it hears. `None` after a sync.
    sync_time: Option<Instant>,
    /// The end of the local period, and whether the box had heard a member when it was set.
    local_period: Option<(Instant, bool)>,
    walk: Option<Walk>,
    window_size: usize,
    round_count: usize,
    waiting_round_count: u32,
    pub round_deadline: Instant,
    /// The peers of the current round that have yet to respond.
    pending_peers: BTreeSet<NodeId>,
    /// The box at a join address, and the time of the first response or of the last join.
    join_peer: Option<(NodeId, Instant)>,
    /// Members with a new address, at which the search has not asked them.
    moved_members: BTreeSet<NodeId>,
    /// When the senders were last listed.
    poll_time: Instant,
    sender_budgets: BTreeMap<NodeId, Budget>,
    exchange_time: Instant,
}

fn scale_local_period(period: Duration, member_count: usize) -> Duration {
    period * member_count.min(LARGE_MESH_MEMBER_COUNT) as u32 / LARGE_MESH_MEMBER_COUNT as u32
}

impl Search {
    fn new(now: Instant, start_time: Instant, window_size: usize) -> Self {
        Self {
            start_time,
            respondents: BTreeSet::new(),
            is_spreading: false,
            sweep_deadline: now + SWEEP_DURATION,
            sync_time: None,
            local_period: None,
            walk: None,
            window_size,
            round_count: 0,
            waiting_round_count: 0,
            round_deadline: start_time,
            pending_peers: BTreeSet::new(),
            join_peer: None,
            moved_members: BTreeSet::new(),
            poll_time: now,
            sender_budgets: BTreeMap::new(),
            exchange_time: start_time,
        }
    }

    pub fn begin_after_start(now: Instant, member_count: usize, rng: &mut StdRng) -> Self {
        let window_size = match member_count {
            ..=MAX_DIRECT_MESH_MEMBER_COUNT => DIRECT_MESH_WINDOW_SIZE,
            _ => NEARBY_LINK_COUNT,
        };
        let jitter = MAX_START_JITTER.min(START_JITTER_PER_MEMBER * member_count as u32);
        let neighbor_timeout =
            NEIGHBOR_TIMEOUT_PER_MEMBER * member_count.min(LARGE_MESH_MEMBER_COUNT) as u32;
        let local_period = scale_local_period(SILENT_LOCAL_PERIOD, member_count);
        Self {
            sync_time: Some(now + CATCH_UP_TIMEOUT),
            local_period: Some((now + local_period, false)),
            round_deadline: now + neighbor_timeout,
            ..Self::new(now, now + jitter.mul_f64(rng.random()), window_size)
        }
    }

    /// The sweep of `previous` continues, if it is running.
    pub fn begin_after_link_loss(previous: Option<Self>, now: Instant) -> Self {
        let mut search = previous
            .filter(|search| now < search.sweep_deadline)
            .filter(|search| search.is_spreading || search.respondents.len() < SYNCED_PEER_COUNT)
            .unwrap_or_else(|| Self::new(now, now + LINK_LOSS_DELAY, NEARBY_LINK_COUNT));
        search.sync_time.get_or_insert(now);
        search
    }

    /// Takes over the goals of `previous`.
    pub fn begin_spreading(previous: Option<Self>, now: Instant) -> Self {
        Self {
            is_spreading: true,
            sync_time: previous.as_ref().and_then(|search| search.sync_time),
            local_period: previous.and_then(|search| search.local_period),
            ..Self::new(now, now, SCATTERED_RESPONSE_COUNT)
        }
    }

    pub fn count_respondents(&self) -> usize {
        self.respondents.len()
    }

    pub fn is_respondent(&self, peer: &NodeId) -> bool {
        self.respondents.contains(peer)
    }

    pub fn is_stuck_with_one_peer(&self) -> bool {
        self.respondents.len() == 1 && self.exchange_time > self.start_time
    }

    pub fn record_loaded_neighbors(&mut self) {
        if self.round_count == 0 {
            self.round_deadline = self.start_time;
        }
    }

    pub fn add_respondent(&mut self, peer: NodeId, has_synced: bool, now: Instant) {
        if self.respondents.len() < SCATTERED_RESPONSE_COUNT {
            self.respondents.insert(peer);
        }
        self.sync_time.take_if(|_| has_synced);
        if self.pending_peers.remove(&peer) && self.pending_peers.is_empty() {
            self.round_deadline = now;
        }
    }

    pub fn record_new_address(&mut self, member: NodeId) {
        self.moved_members.insert(member);
    }

    /// A joining box lists no member to ask, and its `Join` may take a minute on a lossy path.
    pub fn record_join_peer(&mut self, peer: NodeId, now: Instant) {
        self.join_peer = Some((peer, self.join_peer.map_or(now, |(_, time)| time)));
    }

    /// Gives `peer`, and the members that it has listed, a whole sweep.
    pub fn record_join(&mut self, peer: NodeId, now: Instant) {
        self.join_peer = Some((peer, now));
        self.sweep_deadline = now + SWEEP_DURATION;
    }

    /// Starts the next round. Returns false instead if the search has ended.
    pub fn run_round(
        &mut self,
        gate: &mut RevocationSyncGate,
        input: &mut ReconcilerInput,
        actions: &mut VecDeque<Action>,
    ) -> bool {
        let now = input.now;
        // Synced peers count only between rounds. Otherwise the first to respond, which may have
        // missed the same revocation, would decide. A running download may be that of a served peer.
        if !input.is_pulling_revocations || gate.is_overdue(now) {
            gate.add_synced_peers(&self.respondents, input.records);
        }
        if input.channel.are_searches_limited && now < self.sweep_deadline {
            self.sweep_deadline = self.sweep_deadline.max(now + SWEEP_DURATION - LOCAL_PERIOD);
        }
        self.is_spreading &= now < self.sweep_deadline;
        let required_count = match self.is_spreading {
            true => SCATTERED_RESPONSE_COUNT,
            false => SYNCED_PEER_COUNT,
        };
        let other_count = input.records.members().len().saturating_sub(1);
        let needs_respondents = self.respondents.len() < required_count
            && (self.respondents.len() < other_count || !gate.is_open());
        if !needs_respondents && self.sync_time.is_none() && gate.is_open() {
            return false;
        }
        self.pending_peers.clear();
        if needs_respondents {
            self.select_members(input);
            // A random choice, so that not all boxes ask the same ones.
            for id in (self.moved_members.iter().copied()).sample(input.rng, SYNCED_PEER_COUNT) {
                self.moved_members.remove(&id);
                self.pending_peers.insert(id);
            }
        }
        if let Some((peer, time)) = self.join_peer
            && self
                .round_count
                .is_multiple_of(ROUNDS_PER_JOIN_PEER_REQUEST)
            && self.respondents.is_empty()
            && JOIN_PEER_PERIOD.contains(&(now - time))
        {
            self.pending_peers.insert(peer);
        }
        let needs_sync = self.sync_time.is_some_and(|time| time <= now) && !input.is_catching_up;
        if needs_sync || needs_respondents {
            for peer in self.select_running_peers(needs_sync, input) {
                actions.extend(needs_sync.then_some(Action::Compare(peer, Purpose::Sync)));
                if needs_respondents && !self.respondents.contains(&peer) {
                    self.pending_peers.insert(peer);
                }
            }
        }
        let peers = self.pending_peers.iter();
        actions.extend(peers.map(|peer| Action::Compare(*peer, Purpose::Revocations)));
        let exchange_delay = match needs_respondents && !self.is_spreading {
            true => ADDRESS_EXCHANGE_DELAY,
            false => UNSYNCED_ADDRESS_EXCHANGE_DELAY,
        };
        if now >= self.exchange_time.max(self.start_time + exchange_delay)
            && !self.respondents.is_empty()
        {
            self.exchange_time =
                now + Backoff::ADDRESS_EXCHANGE.compute_interval_after(now - self.start_time);
            let peers = self.respondents.iter().take(SYNCED_PEER_COUNT);
            actions.extend(peers.copied().map(Action::ExchangeAddresses));
        }
        self.round_count += 1;
        self.round_deadline = now + ROUND_DURATION;
        true
    }

    /// Adds the next members of the sweep to `pending_peers`.
    fn select_members(&mut self, input: &mut ReconcilerInput) {
        let (members, neighbors) = (input.records.get_member_list(), input.links.nearby_peers());
        let is_local = self.update_local_period(input);
        let is_silent = self.local_period.is_some_and(|(_, has_heard)| !has_heard);
        let is_first_round = self.walk.is_none();
        if is_first_round {
            // Neighbors often share an outage, and then lack the same revocation.
            let mut successors = iter_successors(&members, input.local_id);
            self.pending_peers.extend(successors.next());
        }
        if members.len() <= 1 && neighbors.is_empty() {
            return;
        }
        let start_id = input.select_random_id();
        let walk = (self.walk).get_or_insert_with(|| Walk::new(neighbors.to_vec(), start_id));
        // A box that lost its records lists only some of its neighbors.
        let is_eligible = |id: &NodeId| {
            *id != input.local_id && !input.records.is_revoked(id) && !self.respondents.contains(id)
        };
        if is_local && !is_first_round {
            // The transport holds a silent box's requests to other than direct peers until its next burst.
            let (peers, count) = match is_silent && self.round_count >= DIRECT_ROUND_COUNT {
                true => (neighbors, neighbors.len()),
                false => (select_direct_peers(neighbors), LOCAL_WINDOW_SIZE),
            };
            let start_index = NEARBY_LINK_COUNT + (self.round_count - 1) * LOCAL_WINDOW_SIZE;
            let peers = (0..peers.len()).map(|index| peers[(start_index + index) % peers.len()]);
            return self
                .pending_peers
                .extend(peers.filter(is_eligible).take(count));
        }
        let is_first_pass = walk.completed_pass_count == 0;
        let urgent_window_size = members.len() / URGENT_ROUNDS_PER_PASS;
        let follows_local_period = is_first_pass && !is_first_round && self.local_period.is_some();
        let count = if input.now >= self.sweep_deadline {
            self.round_count % 2
        } else if input.is_pulling_revocations
            && walk.count_remaining_leading_peers() == 0
            && self.waiting_round_count < MAX_WAITING_ROUND_COUNT
        {
            self.waiting_round_count += u32::from(!input.channel.is_congested);
            1
        } else if follows_local_period && is_silent {
            members.len()
        } else if input.channel.is_congested {
            self.window_size
        } else {
            let max_size = match is_first_pass || self.is_spreading {
                true => MAX_WINDOW_SIZE.max(urgent_window_size),
                false => MAX_WINDOW_SIZE,
            };
            // Makes up for the local period, so that a box asks the last of 600 members within 30 s.
            let min_size = urgent_window_size * usize::from(follows_local_period);
            let count = self.window_size.clamp(min_size, max_size);
            self.window_size = 2 * count;
            match walk.count_remaining_leading_peers() {
                neighbor_count @ 1.. if min_size < MAX_WINDOW_SIZE => count.min(neighbor_count),
                _ => count,
            }
        };
        for _ in 0..count {
            let is_new = |id: &NodeId| is_eligible(id) && !self.pending_peers.contains(id);
            match walk.take_peer(&members, is_new) {
                Some(peer) => self.pending_peers.insert(peer),
                None => break,
            };
        }
    }

    /// Returns whether the local period lasts. It begins again when the box first hears a member.
    fn update_local_period(&mut self, input: &ReconcilerInput) -> bool {
        if self.round_count == 0 && !input.links.has_nearby_peers() {
            self.local_period = None;
        }
        let Some((deadline, has_heard)) = &mut self.local_period else {
            return false;
        };
        let peers = &input.links.peers;
        if !*has_heard && !peers.list_senders_since(self.poll_time).is_empty() {
            *has_heard = true;
            *deadline = input.now + scale_local_period(LOCAL_PERIOD, input.records.members().len());
        }
        if input.now < self.sweep_deadline {
            self.sweep_deadline =
                (self.sweep_deadline).max(*deadline + (SWEEP_DURATION - LOCAL_PERIOD));
        }
        input.now < *deadline
    }

    /// Members that this box hears are reachable even if it does not list them.
    fn select_running_peers(
        &mut self,
        includes_respondents: bool,
        input: &mut ReconcilerInput,
    ) -> Vec<NodeId> {
        let poll_time = std::mem::replace(&mut self.poll_time, input.now);
        let mut senders = input.links.peers.list_senders_since(poll_time);
        senders.retain(|id| !self.respondents.contains(id));
        senders.shuffle(input.rng);
        let now_s = (input.now - self.start_time).as_secs_f64();
        let try_spend = |id: &NodeId| {
            let budget = self.sender_budgets.entry(*id).or_default();
            let is_allowed = !budget.is_exhausted(SENDER_LIMIT, now_s);
            budget.spend(SENDER_LIMIT, is_allowed.into(), now_s);
            is_allowed
        };
        let respondents = self.respondents.iter().copied();
        (respondents.filter(|_| includes_respondents))
            .chain(senders)
            .filter(try_spend)
            .take(SENDERS_PER_ROUND)
            .collect()
    }
}
