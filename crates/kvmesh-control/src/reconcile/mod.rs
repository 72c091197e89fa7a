//! Decides with whom a box compares its digests, and whom it may serve. It performs no I/O and reads
//! no clock: the driver passes in messages and the time, and carries out the actions.
//!
//! Besides its links, a box compares with a near peer and over the ring (`periodic`), with a peer that
//! contacts it and may lack a revocation, and with many members while few respond (`search`).
//! See journal/sync.md.

mod gate;
mod periodic;
mod search;
#[cfg(test)]
mod tests;
mod walk;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::timing::add_jitter;
use kvmesh_records::RecordSet;
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::links::{LARGE_MESH_MEMBER_COUNT, LinkTable, NEARBY_LINK_COUNT};
pub use gate::RevocationSyncGate;
use periodic::Ring;
pub use periodic::{ISOLATION_TIMEOUT, NearComparison, RING_INTERVAL};
use search::{SWEEP_DURATION, Search};

/// This many of the nearest neighbors are within radio range.
const DIRECT_PEER_COUNT: usize = 8;
/// Between two comparisons that the messages of one peer cause.
const MIN_COMPARISON_INTERVAL: Duration = Duration::from_secs(4);
/// A box that restarts or searches contacts dozens of peers. About this many of them compare the
/// revocations that they loaded from flash, which have long reached all connected boxes.
const COMPARING_PEER_COUNT: f64 = 6.0;
/// Before a new revocation goes over the ring. The pushes deliver it to most boxes first.
const SPREAD_DELAY_PER_MEMBER: Duration = Duration::from_millis(17);
const MIN_SPREAD_DELAY: Duration = Duration::from_secs(3);
/// Under 802.11s, the requests of 1,000 boxes to their successors take 14 s of airtime.
const MAX_SPREAD_DELAY: Duration = Duration::from_secs(17);
/// With this many silent successors, most boxes are off or beyond a partition.
const SCATTERED_SUCCESSOR_COUNT: usize = 8;

/// `neighbors` is ordered nearest first.
pub fn select_direct_peers(neighbors: &[NodeId]) -> &[NodeId] {
    &neighbors[..neighbors.len().min(DIRECT_PEER_COUNT)]
}

#[derive(Clone, Copy, Debug)]
pub enum Message {
    /// The peer asked for records or looked for neighbors.
    Contact(NodeId),
    /// The peer is back after an outage or a restart, perhaps with an old disk.
    Recovered(NodeId),
    /// The peer has the same revocations as this box.
    Acknowledged(NodeId),
    /// The peer has other revocations.
    Differs(NodeId),
    /// A peer has sent the digests of this box, that of the members included.
    EqualRequest,
    /// The peer has responded, and is not starting.
    Responded(NodeId),
    /// This box holds all revocations of the peer.
    HasRevocations(NodeId),
    /// This box also holds all its members.
    HasMembers(NodeId),
    NewRevocation,
    /// A closure that expels no known box has no deadline.
    NewClosure,
    NewAddress(NodeId),
    /// The peer is at a join address.
    Identified(NodeId),
    Joined(NodeId),
    /// This box is at the only join address that responds.
    FoundedMesh,
    NeighborsLoaded,
    LinksLost,
    /// This process was paused.
    Resumed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Revocations,
    Periodic,
    /// Covers all sets.
    Sync,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Compare(NodeId, Purpose),
    /// Exchanges observed addresses and a few membership records, which needs no synced peer.
    ExchangeAddresses(NodeId),
    ReportIsolation,
    ReportReconnection,
}

#[derive(Clone, Copy, Default)]
pub struct ChannelState {
    pub is_congested: bool,
    pub are_relays_congested: bool,
    /// Whether the transport drops most requests of a search.
    pub are_searches_limited: bool,
    /// Whether this box receives nothing, or its channel is just recovering.
    pub has_outage: bool,
    /// The same within [`RING_INTERVAL`].
    pub had_recent_outage: bool,
}

/// What the driver tells the state machine about the rest of the box.
pub struct ReconcilerInput<'a> {
    pub now: Instant,
    pub local_id: NodeId,
    pub records: &'a RecordSet,
    pub links: &'a LinkTable,
    pub rng: &'a mut StdRng,
    pub channel: ChannelState,
    pub get_loss_timeout: &'a dyn Fn(&NodeId) -> Duration,
    /// Changes with the log and the revocations.
    pub change_digest: u64,
    /// Suspends the comparison with a near peer, and so the detection of an outage.
    pub is_joining: bool,
    /// Whether a join or a listing of the members is running.
    pub is_catching_up: bool,
    pub is_pulling_revocations: bool,
    /// Whether this process has had all members of some peer.
    pub has_synced: bool,
}

impl ReconcilerInput<'_> {
    fn select_random_id(&mut self) -> NodeId {
        PublicKey(self.rng.random())
    }
}

pub struct Reconciler {
    gate: RevocationSyncGate,
    near: NearComparison,
    ring: Ring,
    search: Option<Search>,
    paces_first_contacts: bool,
    has_warned: bool,
    /// Of the last revocation of this process, or of its last postponement.
    revocation_time: Option<Instant>,
    /// When that goes over the ring.
    spread_time: Option<Instant>,
    /// The peers that had the same revocations as this box at some time after the last one.
    acknowledged_peers: BTreeSet<NodeId>,
    /// Of the recent comparisons that contacts caused.
    comparison_times: BTreeMap<NodeId, Instant>,
    actions: VecDeque<Action>,
}

impl Reconciler {
    pub fn new(
        now: Instant,
        local_id: NodeId,
        member_count: usize,
        is_join_pending: bool,
        rng: &mut StdRng,
    ) -> Self {
        Self {
            gate: RevocationSyncGate::new(now, local_id, is_join_pending),
            near: NearComparison::new(now, rng),
            ring: Ring::new(now, rng),
            search: Some(Search::begin_after_start(now, member_count, rng)),
            paces_first_contacts: member_count >= LARGE_MESH_MEMBER_COUNT,
            has_warned: false,
            revocation_time: None,
            spread_time: None,
            acknowledged_peers: BTreeSet::new(),
            comparison_times: BTreeMap::new(),
            actions: VecDeque::new(),
        }
    }

    pub fn gate(&self) -> &RevocationSyncGate {
        &self.gate
    }

    pub fn contact(&self) -> &NearComparison {
        &self.near
    }

    pub fn set_isolation_timeout(&mut self, timeout: Duration) {
        self.near.set_isolation_timeout(timeout);
    }

    pub fn has_acknowledged(&self, peer: &NodeId) -> bool {
        self.acknowledged_peers.contains(peer)
    }

    /// Whether any peer has delivered its revocations since the start or the loss of the links.
    pub fn has_respondent(&self) -> bool {
        (self.search.as_ref()).is_none_or(|search| search.count_respondents() > 0)
    }

    pub fn has_only_one_peer(&self) -> bool {
        (self.search.as_ref()).is_some_and(Search::is_stuck_with_one_peer)
    }

    /// Whether this box may have started together with all boxes of a large mesh.
    pub fn paces_first_contacts(&self) -> bool {
        self.paces_first_contacts
    }

    /// Whether this box is offering a recent revocation to other members, or is about to.
    pub fn is_disseminating(&self) -> bool {
        self.spread_time.is_some()
            || self.ring.count_urgent_requests().is_some()
            || self.is_spreading()
    }

    fn is_spreading(&self) -> bool {
        (self.search.as_ref()).is_some_and(|search| search.is_spreading)
    }

    /// When this box last scheduled such offers.
    pub fn get_dissemination_time(&self) -> Option<Instant> {
        self.revocation_time
    }

    pub fn handle_message(&mut self, message: Message, input: &mut ReconcilerInput) {
        let now = input.now;
        match (message, &mut self.search) {
            (Message::Contact(peer), _) => self.handle_contact(peer, input),
            (Message::Recovered(peer), _) => {
                self.acknowledged_peers.remove(&peer);
                self.handle_contact(peer, input);
            }
            (Message::Acknowledged(peer), _) => _ = self.acknowledged_peers.insert(peer),
            (Message::Differs(peer), _) => _ = self.acknowledged_peers.remove(&peer),
            (Message::EqualRequest, _) => self.near.record_equal_request(now),
            (Message::Responded(peer), _) => {
                self.ring.record_response(&peer, input);
                if self.near.record_contact(Some(peer), now) {
                    self.actions.push_back(Action::ReportReconnection);
                }
            }
            (Message::NewRevocation, _) => {
                self.acknowledged_peers.clear();
                self.schedule_spread(input);
            }
            (Message::NewClosure, _) => self.acknowledged_peers.clear(),
            (Message::FoundedMesh, _) => {
                self.gate.finish_join();
                // The first box of a new mesh needs no synced peer.
                self.gate.add_synced_peers(&BTreeSet::new(), input.records);
            }
            (Message::Joined(peer), search) => {
                self.gate.finish_join();
                (search.iter_mut()).for_each(|search| search.record_join(peer, now));
            }
            (Message::LinksLost | Message::Resumed, search) => {
                *search = Some(Search::begin_after_link_loss(search.take(), now));
                if matches!(message, Message::Resumed) {
                    self.near.record_contact(None, now);
                }
            }
            (_, None) => {}
            (Message::HasRevocations(peer), Some(search)) => {
                search.add_respondent(peer, false, now)
            }
            (Message::HasMembers(peer), Some(search)) => search.add_respondent(peer, true, now),
            (Message::NewAddress(peer), Some(search)) => search.record_new_address(peer),
            (Message::Identified(peer), Some(search)) => search.record_join_peer(peer, now),
            (Message::NeighborsLoaded, Some(search)) => search.record_loaded_neighbors(),
        }
    }

    fn handle_contact(&mut self, peer: NodeId, input: &mut ReconcilerInput) {
        let may_lack_revocation = input.records.has_revocations() && !self.has_acknowledged(&peer);
        let needs_respondent = !self.gate.is_open_to(&peer, input.records)
            && (self.search.as_ref()).is_some_and(|search| !search.is_respondent(&peer));
        (self.comparison_times).retain(|_, time| input.now < *time + MIN_COMPARISON_INTERVAL);
        if !(may_lack_revocation || needs_respondent) || self.comparison_times.contains_key(&peer) {
            return;
        }
        self.comparison_times.insert(peer, input.now);
        let probability = (COMPARING_PEER_COUNT / input.links.nearby_peers().len() as f64).min(1.0);
        if needs_respondent || self.revocation_time.is_some() || input.rng.random_bool(probability)
        {
            (self.actions).push_back(Action::Compare(peer, Purpose::Revocations));
        }
    }

    fn schedule_spread(&mut self, input: &mut ReconcilerInput) {
        let delay = SPREAD_DELAY_PER_MEMBER * input.records.members().len() as u32;
        let delay = add_jitter(delay.clamp(MIN_SPREAD_DELAY, MAX_SPREAD_DELAY), input.rng);
        self.revocation_time = Some(input.now);
        self.spread_time.get_or_insert(input.now + delay);
    }

    /// When [`Self::handle_timeout`] is due.
    pub fn poll_timeout(&self) -> Instant {
        let round_deadline = self.search.as_ref().map(|search| search.round_deadline);
        let deadline = self.near.poll_timeout().min(self.ring.poll_timeout());
        (round_deadline.into_iter().chain(self.spread_time)).fold(deadline, Instant::min)
    }

    pub fn handle_timeout(&mut self, input: &mut ReconcilerInput) {
        let now = input.now;
        self.spread_revocation(input);
        self.near.handle_timeout(input, &mut self.actions);
        self.actions
            .extend(self.ring.handle_timeout(&mut self.near, input));
        self.search.take_if(|search| {
            search.round_deadline <= now
                && !search.run_round(&mut self.gate, input, &mut self.actions)
        });
        if !self.gate.is_open()
            && now >= self.gate.start_time() + SWEEP_DURATION
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!(
                "fewer than 2 other boxes have responded since the start; this box \
                 serves a peer only after a third box has confirmed its revocations"
            );
        }
    }

    /// A box whose links are all dead does not notice, so the holders of a revocation must find it.
    /// The ring does. Among scattered boxes it would advance one box at a time, so those also search.
    fn spread_revocation(&mut self, input: &mut ReconcilerInput) {
        let now = input.now;
        let is_due = self.spread_time.take_if(|time| *time <= now).is_some();
        if input.channel.has_outage {
            // Distant requests would flood the channel. See journal/bugs/H34-revocation-under-hwmp.md.
            if is_due || self.is_spreading() || self.ring.count_urgent_requests().is_some() {
                (self.search.iter_mut()).for_each(|search| search.is_spreading = false);
                self.ring.end_pass(input);
                self.schedule_spread(input);
            }
            return;
        }
        let is_scattered = if is_due {
            self.ring.start_pass(true, input);
            let senders =
                (input.links.peers).list_senders_since(self.revocation_time.unwrap_or(now));
            senders.len() < NEARBY_LINK_COUNT
        } else {
            self.ring.count_urgent_requests() == Some(SCATTERED_SUCCESSOR_COUNT)
                && !self.is_spreading()
                && !input.channel.are_relays_congested
        };
        if is_scattered {
            self.search = Some(Search::begin_spreading(self.search.take(), now));
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}
