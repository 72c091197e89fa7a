//! Chooses which of a prompt's missing blocks to fetch from whom, within the contact limit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use kvmesh_core::block::{SLICE_TOKENS, count_slices, get_slice_range};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, BlockKey};
use kvmesh_core::layout::Layout;
use tokio::time::Instant;

use super::{Inbox, STALL_TIMEOUT};
use crate::FetchMode;
use crate::shared::Shared;

/// Promise 3. A rendezvous box counts, and so does a holder that refuses.
const MAX_CONTACTS_PER_BLOCK: usize = 3;
/// A holder this much slower than the best is as good: not worth a switch, and worth a try if the
/// best is busy.
const SIMILAR_RATE_FACTOR: f64 = 0.75;
/// An overlapped fetch below this share of the prefill rate gains too little for its airtime.
const MIN_RATE_FACTOR: f64 = 0.1;
/// Transfers from neighbors at this rate keep a slow channel saturated for half a minute, and make
/// catalogs late. See journal/slow-mesh.md for the cost.
const MIN_NEIGHBOR_RATE_FACTOR: f64 = 0.25;
/// A fetch must be expected to save at least this much, to pay for its handshake.
pub const MIN_SAVING_S: f64 = 0.1;
/// A holder is given up after this many transfers in a row without a slice.
const MAX_FAILURE_COUNT: u32 = 3;
/// The expected rate of a holder falls by this factor with each failure.
const FAILURE_RATE_FACTOR: f64 = 0.6;
/// A transfer below this share of another holder's expected rate moves to that holder.
const SWITCH_RATE_FACTOR: f64 = 0.6;
/// Contention is more often near this box than near the holder, so the other holders are expected
/// to get the same share of their rates, to this power.
const SHARED_CONTENTION_EXPONENT: f64 = 0.6;
/// A transfer below this share of its expected rate is contending with others.
const CONTENDED_SHARE: f64 = 0.65;
/// A contended or multi-hop transfer ends once the engine alone keeps the wait below this.
const MAX_YIELDING_WAIT_S: f64 = 11.0;
/// A neighbor that is slower than the engine is used only while this much is left to compute.
const MIN_REMAINING_FOR_SLOW_LINK_S: f64 = 5.0;

struct SharedBlock {
    id: BlockId,
    /// The cache covers the tokens before this position.
    cached_end: usize,
    holders: Vec<NodeId>,
    contacts: BTreeSet<NodeId>,
}

impl SharedBlock {
    fn find_needed_slices(&self, inbox: &Inbox) -> Option<Range<usize>> {
        let mut indexes = (0..count_slices(&self.id)).filter(|index| {
            let token_range = get_slice_range(&self.id, *index);
            token_range.end > self.cached_end && inbox.is_needed(&token_range)
        });
        let first = indexes.next()?;
        Some(first..indexes.next_back().unwrap_or(first) + 1)
    }

    fn may_contact(&self, peer: &NodeId) -> bool {
        self.contacts.len() < MAX_CONTACTS_PER_BLOCK || self.contacts.contains(peer)
    }

    fn has_two_contacts_left(&self) -> bool {
        self.contacts.len() + 2 <= MAX_CONTACTS_PER_BLOCK
    }
}

/// One request.
pub struct Transfer {
    pub holder: NodeId,
    pub blocks: Vec<(BlockId, Range<usize>)>,
    pub has_alternative: bool,
}

/// All rates are in tokens per second.
pub struct Plan<'a> {
    shared: &'a Shared,
    layout: &'a Layout,
    inbox: &'a Inbox,
    /// In order of preference: from the back if the engine computes meanwhile.
    blocks: Vec<SharedBlock>,
    /// The rate on an idle mesh of each holder that is still worth asking.
    rates: BTreeMap<NodeId, f64>,
    /// The last measured rate of a neighbor, relative to its rate on an idle mesh.
    airtime_share: f64,
    busy_holders: BTreeSet<NodeId>,
    failure_counts: BTreeMap<NodeId, u32>,
    pub is_overlapped: bool,
    submitted_at: Instant,
}

impl<'a> Plan<'a> {
    pub fn new(
        shared: &'a Shared,
        layout: &'a Layout,
        inbox: &'a Inbox,
        submitted_at: Instant,
    ) -> Self {
        let create_block = |id: BlockId| SharedBlock {
            id,
            cached_end: 0,
            holders: Vec::new(),
            contacts: BTreeSet::new(),
        };
        let mut blocks: Vec<_> = (layout.list_shared_blocks().into_iter())
            .map(create_block)
            .collect();
        let is_overlapped = shared.policy.fetch_mode != FetchMode::Sequential;
        if is_overlapped {
            blocks.reverse();
        }
        let mut plan = Self {
            shared,
            layout,
            inbox,
            blocks,
            rates: BTreeMap::new(),
            airtime_share: 1.0,
            busy_holders: BTreeSet::new(),
            failure_counts: BTreeMap::new(),
            is_overlapped,
            submitted_at,
        };
        plan.read_summaries();
        plan
    }

    /// An earlier prompt may have added a block, and a read may have found one damaged.
    fn read_cache(&mut self) {
        for block in &mut self.blocks {
            let start = block.id.token_range().start;
            let cached_id = self.shared.find_cached_block(self.layout, start);
            block.cached_end = cached_id.map_or(0, |id| id.token_range().end);
        }
    }

    /// Forgets all hints and measurements.
    pub fn read_summaries(&mut self) {
        for block in &mut self.blocks {
            block.holders = self.shared.find_holders(block.id.key.to_key_hash());
        }
        self.rates = self.shared.list_neighbor_rates().into_iter().collect();
        self.airtime_share = 1.0;
    }

    pub fn list_needed_blocks(&mut self) -> Vec<BlockId> {
        self.read_cache();
        (self.blocks.iter())
            .filter(|block| block.find_needed_slices(self.inbox).is_some())
            .map(|block| block.id)
            .collect()
    }

    pub fn clear_holders(&mut self) {
        (self.blocks.iter_mut()).for_each(|block| block.holders.clear());
    }

    pub fn add_holder(&mut self, holder: NodeId, rate: f64, has_block: impl Fn(&BlockId) -> bool) {
        self.rates.insert(holder, rate);
        for block in self.blocks.iter_mut().filter(|block| has_block(&block.id)) {
            block.holders.push(holder);
        }
    }

    /// The time that the engine alone would need for the missing blocks.
    pub fn count_remaining_s(&self) -> f64 {
        let slice_count: usize = (self.blocks.iter())
            .filter_map(|block| block.find_needed_slices(self.inbox))
            .map(|slices| slices.len())
            .sum();
        (slice_count * SLICE_TOKENS) as f64 / self.shared.get_prefill_tokens_per_s()
    }

    /// Returns the needed blocks after `position` that can afford two contacts: `rendezvous`, which
    /// this counts, and the holder that it names.
    pub fn claim_lookup(&mut self, rendezvous: NodeId, position: usize) -> Vec<BlockKey> {
        let blocks = self.blocks.iter_mut().filter(|block| {
            block.id.token_range().end > position
                && (block.contacts.contains(&rendezvous) || block.has_two_contacts_left())
                && block.find_needed_slices(self.inbox).is_some()
        });
        let claim_block = |block: &mut SharedBlock| {
            if rendezvous != self.shared.local_id() {
                block.contacts.insert(rendezvous);
            }
            block.id.key
        };
        blocks.map(claim_block).collect()
    }

    /// Alone, a fetch must beat computing. Beside it, any rate helps.
    fn get_min_rate(&self) -> f64 {
        let factor = if self.is_overlapped {
            MIN_RATE_FACTOR
        } else {
            1.0
        };
        factor * self.shared.get_prefill_tokens_per_s()
    }

    /// A slice that takes longer arrives below the lowest useful rate. A dead holder stalls sooner.
    pub fn compute_slice_timeout(&self) -> Duration {
        if !self.is_overlapped {
            return Duration::MAX;
        }
        Duration::from_secs_f64(SLICE_TOKENS as f64 / self.get_min_rate()).max(2 * STALL_TIMEOUT)
    }

    /// The usable holders of `block` with their rates, fastest first.
    fn rank_holders(&self, block: &SharedBlock) -> Vec<(NodeId, f64)> {
        let min_rate = self.get_min_rate();
        let mut holders: Vec<_> = (block.holders.iter())
            .filter(|holder| {
                block.may_contact(holder)
                    && !self.shared.blocklist.contains_box(holder)
                    && (self.failure_counts.get(holder))
                        .is_none_or(|count| *count < MAX_FAILURE_COUNT)
            })
            .filter_map(|holder| Some((*holder, *self.rates.get(holder)?)))
            .filter(|(_, rate)| *rate > min_rate)
            .collect();
        holders.sort_by(|left, right| right.1.total_cmp(&left.1).then(left.0.cmp(&right.0)));
        holders.dedup();
        holders
    }

    /// A contended or multi-hop transfer delays the transfers around it by about as much as it
    /// gains, so it is used only against a long wait.
    fn is_worth_airtime(&self, holder: &NodeId, rate: f64) -> bool {
        let prefill_rate = self.shared.get_prefill_tokens_per_s();
        let remaining_s = self.count_remaining_s();
        let is_cheap = self.airtime_share >= CONTENDED_SHARE
            && (rate >= prefill_rate
                || (self.is_neighbor(holder) && remaining_s >= MIN_REMAINING_FOR_SLOW_LINK_S));
        let is_long_wait =
            self.submitted_at.elapsed().as_secs_f64() + remaining_s > MAX_YIELDING_WAIT_S;
        remaining_s * rate / (prefill_rate + rate) >= MIN_SAVING_S && (is_cheap || is_long_wait)
    }

    /// A transfer would stall, and delay the summaries. The next round tries again.
    fn is_congested(&self) -> bool {
        let peers = self.shared.peers.as_ref().filter(|_| self.is_overlapped);
        peers.is_some_and(|peers| peers.mesh.transport().is_congested())
    }

    fn is_neighbor(&self, peer: &NodeId) -> bool {
        (self.shared.peers.as_ref()).is_some_and(|peers| peers.neighbors.is_reachable(peer))
    }

    /// Chooses the next transfer, and counts its contact.
    pub fn start_transfer(&mut self) -> Option<Transfer> {
        self.read_cache();
        if self.shared.policy.fetch_mode == FetchMode::Disabled
            || self.inbox.is_full()
            || self.is_congested()
        {
            return None;
        }
        let needed_blocks = (self.blocks.iter()).filter_map(|block| {
            Some((
                block,
                block.find_needed_slices(self.inbox)?,
                self.rank_holders(block),
            ))
        });
        let options: Vec<_> = if self.is_overlapped {
            needed_blocks
                .filter(|(.., holders)| !holders.is_empty())
                .collect()
        } else {
            needed_blocks
                .take_while(|(.., holders)| !holders.is_empty())
                .collect()
        };
        // A block with a fast holder goes first: the engine can compute the others meanwhile.
        let best_rate = options
            .iter()
            .map(|(.., holders)| holders[0].1)
            .fold(0.0, f64::max);
        let first_index = options.iter().position(|(.., holders)| {
            !self.is_overlapped || holders[0].1 >= SIMILAR_RATE_FACTOR * best_rate
        })?;
        let (first_block, _, first_holders) = &options[first_index];
        let (holder, rate) = first_holders[0];
        let is_good_holder = |holders: &[(NodeId, f64)]| {
            holders.iter().any(|(other, _)| *other == holder)
                && rate >= SIMILAR_RATE_FACTOR * holders[0].1
        };
        let blocks: Vec<_> = (options[first_index..].iter())
            .take_while(|(.., holders)| is_good_holder(holders))
            .map(|(block, slices, _)| (block.id, slices.clone()))
            .collect();
        let has_alternative = !self.busy_holders.contains(&holder)
            && first_block.has_two_contacts_left()
            && (first_holders.get(1))
                .is_some_and(|(_, other_rate)| *other_rate >= SIMILAR_RATE_FACTOR * rate);
        if !self.is_worth_airtime(&holder, rate) {
            return None;
        }
        for block in &mut self.blocks {
            if blocks.iter().any(|(id, _)| *id == block.id) {
                block.contacts.insert(holder);
            }
        }
        Some(Transfer {
            holder,
            blocks,
            has_alternative,
        })
    }

    /// Returns whether the transfer of block `id` from `holder` should continue.
    pub fn record_rate(&mut self, holder: NodeId, id: &BlockId, measured_rate: f64) -> bool {
        self.failure_counts.remove(&holder);
        let is_saturating = self.is_overlapped
            && self.is_neighbor(&holder)
            && measured_rate < MIN_NEIGHBOR_RATE_FACTOR * self.shared.get_prefill_tokens_per_s();
        if measured_rate <= self.get_min_rate() || is_saturating {
            self.give_up_holder(holder);
            return false;
        }
        if !self.is_overlapped {
            return true;
        }
        // Only a neighbor's idle rate was measured. Other rates are guesses until now.
        if !self.is_neighbor(&holder) {
            self.rates.insert(holder, measured_rate);
        }
        let idle_rate = self.rates[&holder];
        self.airtime_share = (measured_rate / idle_rate).min(1.0);
        if !self.is_worth_airtime(&holder, idle_rate) {
            return false;
        }
        let discount = self.airtime_share.powf(SHARED_CONTENTION_EXPONENT);
        let has_faster_holder = (self.blocks.iter().filter(|block| block.id == *id))
            .flat_map(|block| self.rank_holders(block))
            .any(|(other, rate)| {
                other != holder && measured_rate < SWITCH_RATE_FACTOR * rate * discount
            });
        if has_faster_holder {
            self.rates.insert(holder, measured_rate / discount);
        }
        !has_faster_holder
    }

    pub fn record_missing_block(&mut self, holder: NodeId, id: &BlockId) {
        for block in self.blocks.iter_mut().filter(|block| block.id == *id) {
            block.holders.retain(|other| *other != holder);
        }
    }

    /// Excludes a holder that is too slow for the rest of this prompt.
    pub fn give_up_holder(&mut self, holder: NodeId) {
        self.rates.remove(&holder);
        self.failure_counts.insert(holder, MAX_FAILURE_COUNT);
    }

    /// The consecutive failures of all holders together.
    pub fn count_failures(&self) -> u32 {
        self.failure_counts.values().sum()
    }

    /// Returns the number of consecutive failures of `holder`.
    pub fn record_failure(&mut self, holder: NodeId, is_transient: bool) -> u32 {
        (self.rates.entry(holder)).and_modify(|rate| *rate *= FAILURE_RATE_FACTOR);
        let failure_count = self.failure_counts.entry(holder).or_default();
        *failure_count += if is_transient { 1 } else { MAX_FAILURE_COUNT };
        *failure_count
    }

    pub fn record_refusal(&mut self, transfer: &Transfer, other_holder: Option<NodeId>) {
        let Some(rate) = self.rates.remove(&transfer.holder) else {
            return;
        };
        if transfer.has_alternative {
            // It may still admit this box beside its current upload, at half the rate.
            self.busy_holders.insert(transfer.holder);
            self.rates.insert(transfer.holder, rate / 2.0);
        }
        let is_new = |peer: &NodeId| {
            (self.blocks.iter())
                .all(|block| !block.contacts.contains(peer) && !block.holders.contains(peer))
        };
        if let Some(other_holder) = other_holder.filter(|peer| self.is_overlapped && is_new(peer)) {
            let rate = self.rates.get(&other_holder).copied().unwrap_or(rate / 2.0);
            self.add_holder(other_holder, rate, |_| true);
        }
    }
}
