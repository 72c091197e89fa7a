//! The few peers that a box exchanges records with.
//!
//! A box selects its nearest peers, which makes spreading cheap, and its successor in ID order,
//! which keeps the graph connected however the nearest peers cluster. A link carries records in
//! both directions while either end selects it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_log::sync;
use kvmesh_platform::timing::{add_jitter, advance_deadline};
use kvmesh_records::Member;
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::backoff::Backoff;
use crate::peers::PeerTable;

/// From this size on, the distant requests of all boxes can saturate the relays.
pub const LARGE_MESH_MEMBER_COUNT: usize = 200;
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
/// The delay of a membership record grows with the member count, so that the rate of pushes stays
/// constant when a whole building joins at once.
const MEMBERSHIP_PUSH_DELAY_PER_MEMBER: Duration = Duration::from_millis(10);
/// That delay doubles up to this value, because a small mesh can afford to wait for larger batches.
const MAX_DOUBLED_PUSH_DELAY: Duration = Duration::from_secs(2);
/// The member list is stable after this many push delays without a new member.
const STABLE_LIST_DELAY_FACTOR: u32 = 8;
/// Covers two periodic comparisons.
const RUNNING_PEER_PERIOD: Duration = Duration::from_secs(60);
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

#[derive(Default)]
pub struct Link {
    selection_reason: Option<SelectionReason>,
    pub is_selected_by_peer: bool,
    /// Consecutive requests that timed out. Nothing is pushed over a failed link.
    pub failure_count: u32,
    /// Whether the gate has kept records from the peer.
    pub has_withheld_records: bool,
    pub sync_deadline: Option<Instant>,
    pub is_syncing: bool,
}

impl Link {
    pub fn is_selected(&self) -> bool {
        self.selection_reason.is_some()
    }

    pub fn is_up(&self) -> bool {
        self.failure_count == 0
    }
}

pub fn compute_membership_push_delay(member_count: usize) -> Duration {
    let delay = MEMBERSHIP_PUSH_DELAY_PER_MEMBER * member_count as u32;
    delay.max(MAX_DOUBLED_PUSH_DELAY.min(2 * delay))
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

    /// While most boxes are off, the periodic comparisons find the only running ones. With
    /// `adds_running_peers`, a box with few working links also returns those.
    pub fn list_working_links(&self, adds_running_peers: bool) -> Vec<sync::Link> {
        let links = self.links.iter().filter(|(_, link)| link.is_up());
        let describe_link = |peer: &NodeId| sync::Link {
            peer: *peer,
            is_nearby: self.is_nearby(peer),
        };
        let mut links: Vec<_> = links.map(|(peer, _)| describe_link(peer)).collect();
        if adds_running_peers && links.len() < NEARBY_LINK_COUNT {
            let mut peers = self.peers.list_recent_senders(RUNNING_PEER_PERIOD);
            peers.retain(|peer| links.iter().all(|link| link.peer != *peer));
            let peers = peers.into_iter().take(NEARBY_LINK_COUNT);
            links.extend(peers.map(|peer| sync::Link {
                peer,
                is_nearby: true,
            }));
        }
        links
    }

    pub fn is_member_list_growing(&self, member_count: usize) -> bool {
        let stable_period = STABLE_LIST_DELAY_FACTOR * compute_membership_push_delay(member_count);
        self.last_growth_time
            .is_some_and(|time| time.elapsed() < stable_period)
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
            let link = self.links.entry(peer).or_default();
            if link.selection_reason.replace(reason).is_none() {
                let mut delay = Duration::ZERO;
                if reason == SelectionReason::Successor
                    && nearby_count == NEARBY_LINK_COUNT
                    && members.len() >= LARGE_MESH_MEMBER_COUNT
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
            self.links.entry(peer).or_default();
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

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let idle_links = self.links.values().filter(|link| !link.is_syncing);
        idle_links.filter_map(|link| link.sync_deadline).min()
    }
}
