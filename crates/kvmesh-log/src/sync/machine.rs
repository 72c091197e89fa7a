//! Decides when a box pushes items of a replicated set to a peer, and when it pulls them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use kvmesh_core::identity::NodeId;
use rand::RngExt;
use rand::rngs::StdRng;

/// Equal for equal sets.
pub type SetDigest = [u8; 16];

/// Several one-hop round trips, so that the two ends of a link rarely push an item at once.
const NEARBY_PUSH_PERIOD: Duration = Duration::from_millis(60);
/// While a box downloads several blobs, one push offers those that arrive within this time.
const BATCHING_PERIOD: Duration = Duration::from_millis(1500);
/// A push over a distant link waits a random part of a period. A few early pushes seed other
/// regions, and most find that the item has arrived. All distant links cross the same few relays, so
/// the period grows with the mesh.
const DISTANT_PUSH_PERIOD_PER_MEMBER: Duration = Duration::from_millis(30);
const MIN_DISTANT_PUSH_PERIOD: Duration = Duration::from_secs(4);
const MAX_DISTANT_PUSH_PERIOD: Duration = Duration::from_secs(20);
/// Within this time of a push the period is longer, so that a stream of items costs the relays ten
/// pushes a second in a mesh of any size.
const REPEATED_PUSH_WINDOW: Duration = Duration::from_secs(120);
const REPEATED_PUSH_PERIOD_PER_MEMBER: Duration = Duration::from_millis(200);
/// This many pushes over a link within the window, in either direction, are a series. The nearby links
/// carry it, and a distant one then pauses after each push, so that the next covers several items.
const SERIES_LENGTH: usize = 5;
const SERIES_WINDOW: Duration = Duration::from_secs(900);
const SERIES_PAUSE_PER_MEMBER: Duration = Duration::from_millis(500);
/// The longest wait of an item for its blob. One push then offers both, unless the download is slow.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(2);
const MAX_PULL_COUNT: usize = 16;
/// The next comparison finds the difference again.
const MAX_PULL_FAILURE_COUNT: u32 = 3;
const PULL_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PAST_DIGEST_COUNT: usize = 64;
/// A larger table drops the peers without pending work.
const MAX_IDLE_PEER_COUNT: usize = 128;

/// What differs between the replicated sets.
#[derive(Clone, Copy)]
pub struct SyncLimits {
    /// While items spread, digests differ although none is lost. A listing waits this long for their pushes.
    pub settling_duration: Duration,
    /// One pull usually delivers what the others would. After this time without progress, a slow or
    /// dishonest peer no longer delays the next pull.
    pub stall_timeout: Duration,
    /// The same despite progress.
    pub max_exclusive_duration: Duration,
    /// Per peer and direction. The digests show any further items.
    pub max_queued_id_count: usize,
}

impl SyncLimits {
    const LOG: Self = Self {
        settling_duration: Duration::from_secs(4),
        stall_timeout: Duration::from_secs(2),
        max_exclusive_duration: Duration::from_secs(2),
        max_queued_id_count: 256,
    };
}

/// A push over a nearby link waits for `hold_duration` and a random part of `nearby_period`.
#[derive(Clone, Copy)]
pub struct PushTiming {
    pub hold_duration: Duration,
    pub nearby_period: Duration,
}

impl PushTiming {
    pub const IMMEDIATE: Self = Self {
        hold_duration: Duration::ZERO,
        nearby_period: NEARBY_PUSH_PERIOD,
    };
}

#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub peer: NodeId,
    pub is_nearby: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Transmit<Id> {
    /// Send the digest and offer `ids`, then call [`SyncMachine::finish_push`].
    Push { peer: NodeId, ids: Vec<Id> },
    /// Download `ids`, then call [`SyncMachine::finish_pull`].
    Fetch { peer: NodeId, ids: Vec<Id> },
    /// Download whatever only `peer` has, then call [`SyncMachine::finish_pull`].
    List { peer: NodeId },
}

struct PeerSync<Id> {
    /// The items that the peer may lack.
    pending_ids: BTreeSet<Id>,
    push_deadline: Option<Instant>,
    /// Whether the push is due even if the peer has all items.
    is_push_forced: bool,
    is_pushing: bool,
    push_time: Option<Instant>,
    /// Of the last pushes in either direction, newest first.
    exchange_times: VecDeque<Instant>,
    /// The items that the peer has, and this box lacks.
    announced_ids: BTreeSet<Id>,
    digest: Option<SetDigest>,
    /// This box's digest and the peer's after the last listing. They differ if an item was refused.
    listed_digests: Option<(SetDigest, SetDigest)>,
    listing_deadline: Option<Instant>,
    pull_start_time: Option<Instant>,
    pull_failure_count: u32,
    /// Whether pulls wait for those of another set.
    is_blocked: bool,
}

impl<Id> Default for PeerSync<Id> {
    fn default() -> Self {
        Self {
            pending_ids: BTreeSet::new(),
            push_deadline: None,
            is_push_forced: false,
            is_pushing: false,
            push_time: None,
            exchange_times: VecDeque::new(),
            announced_ids: BTreeSet::new(),
            digest: None,
            listed_digests: None,
            listing_deadline: None,
            pull_start_time: None,
            pull_failure_count: 0,
            is_blocked: false,
        }
    }
}

impl<Id> PeerSync<Id> {
    fn is_idle(&self) -> bool {
        self.push_deadline.is_none() && !self.is_pushing && !self.has_pending_pull()
    }

    fn has_pending_pull(&self) -> bool {
        !self.announced_ids.is_empty()
            || self.listing_deadline.is_some()
            || self.pull_start_time.is_some()
    }

    fn advance_push(&mut self, time: Instant) {
        self.push_deadline = Some(self.push_deadline.map_or(time, |other| other.min(time)));
    }

    fn record_exchange(&mut self, now: Instant) {
        self.exchange_times.push_front(now);
        self.exchange_times.truncate(SERIES_LENGTH);
    }

    /// Returns the time of the last push, if it belongs to a series.
    fn get_series_time(&self, now: Instant) -> Option<Instant> {
        let first_time = *self.exchange_times.get(SERIES_LENGTH - 1)?;
        (now - first_time < SERIES_WINDOW).then(|| self.exchange_times[0])
    }

    fn cancel_empty_push(&mut self) {
        if self.pending_ids.is_empty() && !self.is_push_forced {
            self.push_deadline = None;
        }
    }

    /// Returns when a pull is due, if no other delays it.
    fn get_pull_time(&self, now: Instant) -> Option<Instant> {
        match self.pull_start_time {
            Some(_) => None,
            None if self.is_blocked => None,
            None if self.announced_ids.is_empty() => self.listing_deadline,
            None => Some(now),
        }
    }
}

pub struct SyncMachine<Id> {
    digest: SetDigest,
    /// A peer with one of these has nothing new. Newest first.
    past_digests: VecDeque<SetDigest>,
    change_time: Option<Instant>,
    /// When a pull last received a page.
    progress_time: Option<Instant>,
    limits: SyncLimits,
    peers: BTreeMap<NodeId, PeerSync<Id>>,
    rng: StdRng,
}

impl<Id: Copy + Ord> SyncMachine<Id> {
    /// With the limits of the log.
    pub fn new(digest: SetDigest, rng: StdRng) -> Self {
        Self::with_limits(digest, SyncLimits::LOG, rng)
    }

    pub fn with_limits(digest: SetDigest, limits: SyncLimits, rng: StdRng) -> Self {
        Self {
            limits,
            progress_time: None,
            digest,
            past_digests: VecDeque::new(),
            change_time: None,
            peers: BTreeMap::new(),
            rng,
        }
    }

    pub fn digest(&self) -> SetDigest {
        self.digest
    }

    /// Call after every change of the set.
    pub fn set_digest(&mut self, digest: SetDigest, now: Instant) {
        if digest == self.digest {
            return;
        }
        self.past_digests.push_front(self.digest);
        self.past_digests.truncate(MAX_PAST_DIGEST_COUNT);
        self.digest = digest;
        self.change_time = Some(now);
        for state in self.peers.values_mut() {
            state
                .listing_deadline
                .take_if(|_| state.digest == Some(digest));
        }
    }

    /// Call when items that were refused or removed may have become acceptable.
    pub fn forget_comparisons(&mut self) {
        self.past_digests.clear();
        for state in self.peers.values_mut() {
            state.listed_digests = None;
        }
    }

    /// Schedules the push of the new items `ids` over those `links` whose peers may lack them.
    /// If `is_held`, it waits for [`Self::release_pushes`], or at most [`MAX_HOLD_DURATION`].
    pub fn add_items(
        &mut self,
        ids: &[Id],
        links: &[Link],
        member_count: usize,
        is_held: bool,
        now: Instant,
    ) {
        let timing = PushTiming {
            hold_duration: MAX_HOLD_DURATION * u32::from(is_held),
            ..PushTiming::IMMEDIATE
        };
        self.schedule_pushes(ids, links, member_count, timing, now);
        self.cancel_fetches(ids);
    }

    /// Like [`Self::add_items`]. Call [`Self::cancel_fetches`] afterwards.
    pub fn schedule_pushes(
        &mut self,
        ids: &[Id],
        links: &[Link],
        member_count: usize,
        timing: PushTiming,
        now: Instant,
    ) {
        let start_time = now + timing.hold_duration;
        for link in links {
            let state = self.peers.entry(link.peer).or_default();
            let mut new_ids = ids.iter().filter(|id| !state.announced_ids.contains(id));
            let Some(first_id) = new_ids.next() else {
                continue;
            };
            let max_count = self.limits.max_queued_id_count;
            let free_count = max_count.saturating_sub(state.pending_ids.len());
            let queued_ids = [first_id].into_iter().chain(new_ids).take(free_count);
            state.pending_ids.extend(queued_ids);
            let is_repeated = state
                .push_time
                .is_some_and(|time| now - time < REPEATED_PUSH_WINDOW);
            let period = if link.is_nearby {
                timing.nearby_period
            } else if is_repeated {
                REPEATED_PUSH_PERIOD_PER_MEMBER * member_count as u32
            } else {
                (DISTANT_PUSH_PERIOD_PER_MEMBER * member_count as u32)
                    .clamp(MIN_DISTANT_PUSH_PERIOD, MAX_DISTANT_PUSH_PERIOD)
            };
            let series_time = state.get_series_time(now).filter(|_| !link.is_nearby);
            let pause = SERIES_PAUSE_PER_MEMBER * member_count as u32;
            let start_time = series_time.map_or(start_time, |time| start_time.max(time + pause));
            // With a new draw for each item, the earliest would win, and the rate would grow.
            let latest_time = start_time + period;
            if link.is_nearby || state.push_deadline.is_none_or(|time| time > latest_time) {
                state.advance_push(start_time + period.mul_f64(self.rng.random()));
            }
        }
    }

    /// Notes that this box has, or has refused, the items `ids`.
    pub fn cancel_fetches(&mut self, ids: &[Id]) {
        for state in self.peers.values_mut() {
            for id in ids {
                state.announced_ids.remove(id);
            }
        }
    }

    /// Ends the hold of the pushes over the nearby `links`, and sends one even without items to those
    /// among `notified_peers`. If `expects_more`, further calls will follow soon.
    pub fn release_pushes(
        &mut self,
        links: &[Link],
        notified_peers: &[NodeId],
        expects_more: bool,
        now: Instant,
    ) {
        let nearby_period = if expects_more {
            BATCHING_PERIOD
        } else {
            NEARBY_PUSH_PERIOD
        };
        for link in links {
            let state = self.peers.entry(link.peer).or_default();
            let is_notified = notified_peers.contains(&link.peer);
            let period = match link.is_nearby {
                true if is_notified || !state.pending_ids.is_empty() => nearby_period,
                false if is_notified && state.push_deadline.is_none() => MAX_DISTANT_PUSH_PERIOD,
                _ => continue,
            };
            state.is_push_forced |= is_notified;
            state.advance_push(now + period.mul_f64(self.rng.random()));
        }
    }

    /// Notes that `peer` has pushed to this box.
    pub fn record_push(&mut self, peer: NodeId, now: Instant) {
        self.get_peer(peer).record_exchange(now);
    }

    /// Notes that `peer` has the items `ids`. Those for which `is_missing` holds are fetched.
    pub fn handle_offer(&mut self, peer: NodeId, ids: &[Id], is_missing: impl Fn(&Id) -> bool) {
        let max_count = self.limits.max_queued_id_count;
        let state = self.get_peer(peer);
        for id in ids {
            state.pending_ids.remove(id);
            if is_missing(id) && state.announced_ids.len() < max_count {
                state.announced_ids.insert(*id);
            }
        }
        state.cancel_empty_push();
    }

    /// Call for each digest of `peer`, after inserting the items of the same message.
    pub fn handle_digest(&mut self, peer: NodeId, digest: SetDigest, now: Instant) {
        let settling_duration = self.limits.settling_duration;
        let is_settled = self
            .change_time
            .is_none_or(|time| now - time >= settling_duration);
        let is_equal = digest == self.digest;
        if is_equal && !self.peers.contains_key(&peer) {
            return;
        }
        self.get_peer(peer).digest = Some(digest);
        let is_covered = self.is_covered(&peer);
        let state = self.get_peer(peer);
        if is_equal {
            state.pending_ids.clear();
            state.announced_ids.clear();
            state.cancel_empty_push();
        }
        if is_covered {
            state.listing_deadline = None;
        } else {
            let is_immediate = is_settled && state.announced_ids.is_empty();
            let delay = settling_duration * u32::from(!is_immediate);
            state.listing_deadline.get_or_insert(now + delay);
        }
    }

    /// Whether this box has had every item of a set with `digest`.
    pub fn has_had_digest(&self, digest: &SetDigest) -> bool {
        *digest == self.digest || self.past_digests.contains(digest)
    }

    fn is_covered(&self, peer: &NodeId) -> bool {
        let digest = self.peers[peer].digest;
        digest.is_none_or(|digest| self.covers(peer, &digest))
    }

    /// Whether `peer` has nothing for this box while it has `digest`.
    pub fn covers(&self, peer: &NodeId, digest: &SetDigest) -> bool {
        let listed_digests = self.peers.get(peer).and_then(|state| state.listed_digests);
        self.has_had_digest(digest) || listed_digests == Some((self.digest, *digest))
    }

    /// Notes that this box has been offered every item that `peer` had with `digest`.
    pub fn record_listing(&mut self, peer: NodeId, digest: SetDigest) {
        let local_digest = self.digest;
        let state = self.get_peer(peer);
        state.listed_digests = Some((local_digest, digest));
        state
            .listing_deadline
            .take_if(|_| state.digest == Some(digest));
    }

    /// After a failure, the owner of the link retries it with a digest, until the peer responds.
    pub fn finish_push(&mut self, peer: NodeId, is_acknowledged: bool) {
        let state = self.get_peer(peer);
        state.is_pushing = false;
        if !is_acknowledged {
            state.pending_ids.clear();
            state.is_push_forced = false;
            state.push_deadline = None;
        }
    }

    /// The peers from which a pull is due or running.
    pub fn iter_pulled_peers(&self) -> impl Iterator<Item = NodeId> {
        let states = self.peers.iter();
        states.filter_map(|(peer, state)| state.has_pending_pull().then_some(*peer))
    }

    /// The peers that have offered one of the missing items `ids`.
    pub fn list_announcers(&self, ids: &[Id]) -> Vec<NodeId> {
        let has_offered =
            |state: &PeerSync<Id>| ids.iter().any(|id| state.announced_ids.contains(id));
        let states = self.peers.iter();
        states
            .filter_map(|(peer, state)| has_offered(state).then_some(*peer))
            .collect()
    }

    pub fn is_announced(&self, id: &Id) -> bool {
        let mut states = self.peers.values();
        states.any(|state| state.announced_ids.contains(id))
    }

    /// Until the next call, no pull from `peers` starts.
    pub fn block_pulls(&mut self, peers: &BTreeSet<NodeId>) {
        for (peer, state) in &mut self.peers {
            state.is_blocked = peers.contains(peer);
        }
    }

    pub fn record_progress(&mut self, now: Instant) {
        self.progress_time = Some(now);
    }

    pub fn finish_pull(&mut self, peer: NodeId, is_complete: bool, now: Instant) {
        let state = self.get_peer(peer);
        state.pull_start_time = None;
        if is_complete {
            state.pull_failure_count = 0;
            return;
        }
        state.announced_ids.clear();
        state.pull_failure_count += 1;
        let delay = PULL_RETRY_INTERVAL * state.pull_failure_count.min(MAX_PULL_FAILURE_COUNT);
        state.listing_deadline =
            (state.pull_failure_count < MAX_PULL_FAILURE_COUNT).then_some(now + delay);
    }

    /// A push offers at most `max_id_count` items, and a fetch requests as many.
    pub fn poll_transmit(&mut self, max_id_count: usize, now: Instant) -> Option<Transmit<Id>> {
        for (&peer, state) in &mut self.peers {
            if state.is_pushing || state.push_deadline.is_none_or(|time| now < time) {
                continue;
            }
            let ids = take_ids(&mut state.pending_ids, max_id_count);
            state.is_pushing = true;
            state.is_push_forced = false;
            state.push_time = Some(now);
            state.record_exchange(now);
            state.cancel_empty_push();
            return Some(Transmit::Push { peer, ids });
        }
        while self
            .get_earliest_pull_time(now)
            .is_some_and(|time| time <= now)
        {
            let due_peers = self.peers.iter().filter_map(|(peer, state)| {
                let time = state.get_pull_time(now).filter(|time| *time <= now)?;
                Some((state.pull_failure_count, time, *peer))
            });
            let (_, _, peer) = due_peers.min()?;
            let is_covered = self.is_covered(&peer);
            let state = self.get_peer(peer);
            let transmit = if !state.announced_ids.is_empty() {
                // They stay queued, so that their insertion does not push them back.
                let ids = state.announced_ids.iter().copied().take(max_id_count);
                let ids = ids.collect();
                Transmit::Fetch { peer, ids }
            } else if state.listing_deadline.take().is_some() && !is_covered {
                Transmit::List { peer }
            } else {
                continue;
            };
            state.pull_start_time = Some(now);
            return Some(transmit);
        }
        None
    }

    /// Call for the `ids` of a fetch from `peer`, which may have been refused or removed.
    pub fn cancel_fetch(&mut self, peer: NodeId, ids: &[Id]) {
        let state = self.get_peer(peer);
        for id in ids {
            state.announced_ids.remove(id);
        }
    }

    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let states = self.peers.values();
        let push_times = states
            .clone()
            .filter(|state| !state.is_pushing)
            .filter_map(|state| state.push_deadline);
        let pull_time = states
            .filter_map(|state| state.get_pull_time(now))
            .min()
            .zip(self.get_earliest_pull_time(now))
            .map(|(due_time, earliest_time)| due_time.max(earliest_time));
        push_times.chain(pull_time).min()
    }

    /// Returns when the running pulls allow another.
    fn get_earliest_pull_time(&self, now: Instant) -> Option<Instant> {
        let start_times = self
            .peers
            .values()
            .filter_map(|state| state.pull_start_time);
        let time = start_times.clone().max().map_or(now, |start_time| {
            let progress_time = start_time.max(self.progress_time.unwrap_or(start_time));
            (progress_time + self.limits.stall_timeout)
                .min(start_time + self.limits.max_exclusive_duration)
        });
        (start_times.count() < MAX_PULL_COUNT).then_some(time)
    }

    fn get_peer(&mut self, peer: NodeId) -> &mut PeerSync<Id> {
        if self.peers.len() > MAX_IDLE_PEER_COUNT && !self.peers.contains_key(&peer) {
            self.peers.retain(|_, state| !state.is_idle());
        }
        self.peers.entry(peer).or_default()
    }
}

fn take_ids<Id: Ord>(ids: &mut BTreeSet<Id>, max_count: usize) -> Vec<Id> {
    std::iter::from_fn(|| ids.pop_first())
        .take(max_count)
        .collect()
}
