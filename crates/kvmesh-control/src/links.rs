//! The few peers that a box exchanges records with.
//!
//! A box selects its nearest peers, which makes spreading cheap, and its successor in ID order,
//! which keeps the graph connected however the nearest peers cluster. A link carries records in
//! both directions while either end selects it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_platform::timing::{add_jitter, advance_deadline};
use kvmesh_records::{Member, RecordId};
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::backoff::Backoff;
use crate::peers::PeerTable;

/// In a smaller mesh, every link is affordable, and the next push may be hours away.
pub const MIN_GOSSIP_MEMBER_COUNT: usize = 200;
/// Besides the successor. The members with the shortest round trips replace missing nearby peers.
pub const NEARBY_LINK_COUNT: usize = 3;
const FALLBACK_LINK_COUNT: usize = 2;
/// A nearby link is kept while its peer is among this many nearest, which avoids churn.
const NEARBY_CANDIDATE_COUNT: usize = 10;
/// Bounds the retries of a box whose peers are all unreachable.
const MAX_FAILED_LINK_COUNT: usize = 6;
const MAX_LINK_COUNT: usize = 48;
/// After this many failures, only the selecting end keeps retrying.
const MAX_UNSELECTED_FAILURE_COUNT: u32 = 3;
/// Digest comparisons repair older ones.
const MAX_GOSSIPED_ID_COUNT: usize = 16;
/// A `Normal` member record is part of a burst if this many preceded it within a few seconds.
const BURST_RECORD_COUNT: usize = 3;
/// Distant links also fail because a relay is congested, and their retries then keep it so.
const DISTANT_RETRY_FACTOR: u32 = 3;
/// After a power cut, the first syncs with all successors then cost the relays 10 requests a second.
const SUCCESSOR_SYNC_PERIOD_PER_MEMBER: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SelectionReason {
    Nearby,
    Fallback,
    Successor,
}

pub struct Link {
    selection_reason: Option<SelectionReason>,
    pub is_selected_by_peer: bool,
    /// Consecutive requests that timed out. Nothing is pushed over a failed link.
    pub failure_count: u32,
    /// Whether this box refused a request because it had not caught up.
    pub has_refused_request: bool,
    pub pending_ids: BTreeSet<RecordId>,
    /// Records that were gossiped over other links, oldest first. The next push announces them.
    pub gossiped_ids: VecDeque<RecordId>,
    pub push_deadline: Option<Instant>,
    /// When the last push that needs a response was sent.
    pub reliable_push_time: Option<Instant>,
    pub sync_deadline: Option<Instant>,
    pub is_syncing: bool,
}

impl Link {
    fn new() -> Self {
        Self {
            selection_reason: None,
            is_selected_by_peer: false,
            failure_count: 0,
            has_refused_request: false,
            pending_ids: BTreeSet::new(),
            gossiped_ids: VecDeque::new(),
            push_deadline: None,
            reliable_push_time: None,
            sync_deadline: None,
            is_syncing: false,
        }
    }

    pub fn is_selected(&self) -> bool {
        self.selection_reason.is_some()
    }

    pub fn add_gossiped_id(&mut self, id: RecordId) {
        if self.gossiped_ids.len() == MAX_GOSSIPED_ID_COUNT {
            self.gossiped_ids.pop_front();
        }
        self.gossiped_ids.push_back(id);
    }

    pub fn is_up(&self) -> bool {
        self.failure_count == 0
    }
}

/// Iterates over the other `members`, which are in ID order, from the successor of `local_id` on.
pub fn iter_successors(members: &[Arc<Member>], local_id: NodeId) -> impl Iterator<Item = NodeId> {
    let (earlier, later) = members.split_at(members.partition_point(|member| member.id < local_id));
    (later.iter().chain(earlier))
        .map(|member| member.id)
        .filter(move |id| *id != local_id)
}

#[derive(Default)]
pub struct LinkTable {
    pub links: BTreeMap<NodeId, Link>,
    pub peers: PeerTable,
    nearby_peers: Vec<NodeId>,
    /// Whether `nearby_peers` was set since the start, even if to none.
    pub has_loaded_nearby_peers: bool,
    /// When the last `Normal` member records were accepted, oldest first.
    pub record_times: [Option<Instant>; BURST_RECORD_COUNT],
    /// When this process last learned of a new member.
    pub last_growth_time: Option<Instant>,
}

impl LinkTable {
    /// Returns whether the candidates for links changed.
    pub fn set_nearby_peers(&mut self, peers: Vec<NodeId>) -> bool {
        let previous_peers = std::mem::replace(&mut self.nearby_peers, peers);
        !previous_peers
            .into_iter()
            .take(NEARBY_CANDIDATE_COUNT)
            .eq(self.iter_candidates())
    }

    fn iter_candidates(&self) -> impl Iterator<Item = NodeId> {
        self.nearby_peers
            .iter()
            .copied()
            .take(NEARBY_CANDIDATE_COUNT)
    }

    /// Without nearby peers, the faster half of the links counts as nearby.
    pub fn is_nearby(&self, peer: &NodeId) -> bool {
        if self.has_nearby_peers() {
            return self.nearby_peers.contains(peer);
        }
        let get_time =
            |peer| (self.peers.get_status(peer).round_trip_time).unwrap_or(Duration::MAX);
        let faster_links = self
            .links
            .keys()
            .filter(|other| get_time(other) < get_time(peer));
        2 * faster_links.count() < self.links.len()
    }

    /// Whether this box knows its nearby peers, and `peer` is none of them.
    pub fn is_distant(&self, peer: &NodeId) -> bool {
        self.has_nearby_peers() && !self.nearby_peers.contains(peer)
    }

    /// Whether `peer` is distant, and working links to nearby peers carry the same records.
    pub fn is_redundant(&self, peer: &NodeId) -> bool {
        // A new link counts as up before its peer has responded.
        let nearby_links = (self.links.iter())
            .filter(|(id, link)| link.is_up() && self.nearby_peers.contains(id))
            .filter(|(id, _)| self.peers.get_status(id).receive_time.is_some());
        self.is_distant(peer) && nearby_links.count() >= NEARBY_LINK_COUNT
    }

    pub fn has_nearby_peers(&self) -> bool {
        !self.nearby_peers.is_empty()
    }

    /// Nearest first.
    pub fn nearby_peers(&self) -> &[NodeId] {
        &self.nearby_peers
    }

    pub fn is_selected(&self, peer: &NodeId) -> bool {
        self.links.get(peer).is_some_and(Link::is_selected)
    }

    /// Whether no link's peer was heard from within `period`.
    pub fn is_silent(&self, period: Duration) -> bool {
        !(self.links.keys()).any(|peer| self.peers.get_status(peer).was_heard_within(period))
    }

    pub fn has_working_link(&self) -> bool {
        self.links.values().any(Link::is_up)
    }

    /// Selects links among `members`, which are in ID order. Returns the deselected peers.
    pub fn select_links(
        &mut self,
        local_id: NodeId,
        members: &[Arc<Member>],
        is_list_growing: bool,
        rng: &mut StdRng,
    ) -> Vec<NodeId> {
        let is_member = |id: &NodeId| members.binary_search_by_key(id, |member| member.id).is_ok();
        let is_up = |id: &NodeId| self.links.get(id).is_none_or(Link::is_up);
        let get_reason = |id: &NodeId| self.links.get(id).and_then(|link| link.selection_reason);
        let mut selection = BTreeMap::new();
        // Failed links stay selected besides their replacements: their retries notice a recovery.
        let mut select = |candidates: &mut dyn Iterator<Item = NodeId>, count: usize, reason| {
            let (mut up_count, mut failed_count) = (0, 0);
            for id in candidates {
                if up_count == count || failed_count == MAX_FAILED_LINK_COUNT {
                    break;
                }
                let is_new = !selection.contains_key(&id);
                if id == local_id
                    || !is_member(&id)
                    || (!is_new && reason == SelectionReason::Fallback)
                {
                    continue;
                }
                selection.entry(id).or_insert(reason);
                *(if is_up(&id) {
                    &mut up_count
                } else {
                    &mut failed_count
                }) += 1;
            }
            up_count
        };

        let mut nearby: Vec<_> = self.iter_candidates().collect();
        nearby.sort_by_key(|id| get_reason(id) != Some(SelectionReason::Nearby));
        let nearby_count = select(
            &mut nearby.into_iter(),
            NEARBY_LINK_COUNT,
            SelectionReason::Nearby,
        );

        // A successor is distant, and changes with the list: a new one waits until it is stable.
        let is_eligible =
            |id: &NodeId| !is_list_growing || get_reason(id) == Some(SelectionReason::Successor);
        select(
            &mut iter_successors(members, local_id).filter(is_eligible),
            1,
            SelectionReason::Successor,
        );

        let current = self
            .links
            .keys()
            .copied()
            .filter(|id| get_reason(id) == Some(SelectionReason::Fallback));
        let measured = self.peers.list_measured_peers();
        let drawn =
            (0..members.len().min(16)).map(|_| members[rng.random_range(0..members.len())].id);
        select(
            &mut current.chain(measured).chain(drawn),
            FALLBACK_LINK_COUNT.saturating_sub(nearby_count),
            SelectionReason::Fallback,
        );

        let mut deselected = Vec::new();
        self.links.retain(|peer, link| {
            if !selection.contains_key(peer)
                && link.selection_reason.take().is_some()
                && link.is_up()
            {
                deselected.push(*peer);
            }
            link.is_selected() || link.is_selected_by_peer || selection.contains_key(peer)
        });
        for (peer, reason) in selection {
            let link = self.links.entry(peer).or_insert_with(Link::new);
            if link.selection_reason.replace(reason).is_none() {
                let mut delay = Duration::ZERO;
                if reason == SelectionReason::Successor
                    && nearby_count == NEARBY_LINK_COUNT
                    && members.len() >= MIN_GOSSIP_MEMBER_COUNT
                {
                    delay = (SUCCESSOR_SYNC_PERIOD_PER_MEMBER * members.len() as u32)
                        .mul_f64(rng.random());
                }
                advance_deadline(&mut link.sync_deadline, Instant::now() + delay);
            }
        }
        deselected
    }

    /// Records whether `peer` selects this box. Returns whether the link exists afterwards.
    pub fn set_selected_by_peer(&mut self, peer: NodeId, is_selected: bool) -> bool {
        if is_selected && self.links.len() < MAX_LINK_COUNT {
            self.links.entry(peer).or_insert_with(Link::new);
        }
        let Some(link) = self.links.get_mut(&peer) else {
            return false;
        };
        link.is_selected_by_peer = is_selected;
        let is_kept = is_selected || link.is_selected();
        if !is_kept {
            self.links.remove(&peer);
        }
        is_kept
    }

    pub fn record_failure(&mut self, peer: &NodeId, may_lack_revocation: bool, rng: &mut StdRng) {
        let factor = if self.is_distant(peer) {
            DISTANT_RETRY_FACTOR
        } else {
            1
        };
        let Some(link) = self.links.get_mut(peer) else {
            return;
        };
        let backoff = if may_lack_revocation {
            Backoff::REVOCATION_SYNC
        } else {
            Backoff::LINK_SYNC
        };
        let interval = (factor * backoff.compute_interval(link.failure_count))
            .min(Backoff::LINK_SYNC.max_interval);
        link.failure_count = link.failure_count.saturating_add(1);
        link.sync_deadline = Some(Instant::now() + add_jitter(interval, rng));
        link.pending_ids.clear();
        link.push_deadline = None;
        if !link.is_selected() && link.failure_count >= MAX_UNSELECTED_FAILURE_COUNT {
            self.links.remove(peer);
        }
    }

    /// Notes a new revocation, and retries the failed links soon.
    pub fn record_revocation(&mut self, rng: &mut StdRng) {
        for link in self.links.values_mut() {
            if !link.is_up() {
                let delay = add_jitter(Backoff::REVOCATION_SYNC.min_interval, rng);
                advance_deadline(&mut link.sync_deadline, Instant::now() + delay);
            }
        }
    }

    /// Pushes wait while their peer fails `may_serve_records`.
    pub fn get_next_deadline(
        &self,
        may_serve_records: impl Fn(&NodeId) -> bool,
    ) -> Option<Instant> {
        let get_deadlines = |(peer, link): (&NodeId, &Link)| {
            [
                link.push_deadline.filter(|_| may_serve_records(peer)),
                link.sync_deadline.filter(|_| !link.is_syncing),
            ]
        };
        self.links.iter().flat_map(get_deadlines).flatten().min()
    }
}
