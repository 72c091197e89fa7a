//! Chooses which of a prompt's missing blocks to fetch from whom, within the contact limit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::{Contention, CostModel, Lookup, Progress};
use crate::block::{SLICE_TOKENS, count_slices, get_slice_range};
use crate::identity::NodeId;
use crate::key::{BLOCK_TOKENS, BlockId, BlockKey};
use crate::path::{MAX_DATAGRAM_TIME, MAX_NEIGHBOR_DATAGRAM_TIME, compute_goodput};

/// A holder this much slower than the best is as good: not worth a switch, and worth a try if the
/// best is busy.
const SIMILAR_RATE_FACTOR: f64 = 0.75;
/// A holder is excluded after this many transfers in a row without a slice.
const MAX_FAILURE_COUNT: u32 = 3;
/// The expected rate of a holder falls by this factor with each failure, below any other neighbor's.
const FAILURE_RATE_FACTOR: f64 = 0.25;
/// Failures in a row, of any holders, that point to this box's own link or to full queues.
const BACKOFF_FAILURE_COUNT: u32 = 3;
/// It doubles with each further failure, so that queues drain.
const FIRST_BACKOFF: Duration = Duration::from_secs(4);
/// A transfer below this share of another holder's expected rate moves to that holder.
const SWITCH_RATE_FACTOR: f64 = 0.6;
/// Contention is more often near this box than near the holder, so the other holders are expected
/// to get the same share of their rates, to this power.
const SHARED_CONTENTION_EXPONENT: f64 = 0.6;

struct SharedBlock {
    id: BlockId,
    /// The cache covers the tokens before this position.
    cached_end: usize,
    /// Ascending indexes.
    needed_slices: Vec<usize>,
    holders: Vec<NodeId>,
}

impl SharedBlock {
    fn is_needed(&self) -> bool {
        !self.needed_slices.is_empty()
    }
}

/// Why a transfer ended early.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The link check had no response: the holder is probably down, paused or cut off.
    Silent,
    /// The link check found a fraction of the measured rate.
    Degraded,
    /// No connection was established.
    Unreachable,
    /// The holder stopped sending, which is usually radio loss.
    Stalled,
    /// The path is saturated.
    Slow,
    /// The holder sent data that failed verification.
    Invalid,
}

/// One request.
#[derive(Debug)]
pub struct Transfer {
    pub holder: NodeId,
    /// Slice indexes, in the order of sending. A block may occur more than once.
    pub blocks: Vec<(BlockId, Range<usize>)>,
    pub has_alternative: bool,
    /// Set for the first transfer from a neighbor, unless it is the only holder.
    pub needs_link_check: bool,
}

/// All rates are in tokens per second.
pub struct Plan {
    model: CostModel,
    progress: Progress,
    /// In order of preference: from the back if the engine computes meanwhile.
    blocks: Vec<SharedBlock>,
    /// The rate on an idle mesh of each holder that is still worth asking.
    rates: BTreeMap<NodeId, f64>,
    neighbors: BTreeSet<NodeId>,
    /// A neighbor whose summary does not show the blocks for which it is asked.
    presumed_holder: Option<NodeId>,
    /// The last measured rate of a neighbor, relative to its rate on an idle mesh.
    airtime_share: f64,
    busy_holders: BTreeSet<NodeId>,
    /// Since each holder's last useful transfer.
    failure_counts: BTreeMap<NodeId, u32>,
    /// Since the last useful transfer from any holder.
    total_failure_count: u32,
    checked_holders: BTreeSet<NodeId>,
    productive_holders: BTreeSet<NodeId>,
    /// They get no request in this round, which leaves the time to the others.
    deferred_holders: BTreeSet<NodeId>,
    pub is_overlapped: bool,
    /// How many more fetched tokens can wait for the engine.
    pub free_token_count: usize,
    pub lookup: Lookup,
}

impl Plan {
    /// `ids` are the prompt's shared blocks in ascending order.
    pub fn new(model: CostModel, mut ids: Vec<BlockId>, is_overlapped: bool) -> Self {
        let create_block = |id: BlockId| SharedBlock {
            id,
            cached_end: 0,
            needed_slices: Vec::new(),
            holders: Vec::new(),
        };
        if is_overlapped {
            ids.reverse();
        }
        Self {
            model,
            progress: Progress::default(),
            blocks: ids.into_iter().map(create_block).collect(),
            rates: BTreeMap::new(),
            neighbors: BTreeSet::new(),
            presumed_holder: None,
            airtime_share: 1.0,
            busy_holders: BTreeSet::new(),
            failure_counts: BTreeMap::new(),
            total_failure_count: 0,
            checked_holders: BTreeSet::new(),
            productive_holders: BTreeSet::new(),
            deferred_holders: BTreeSet::new(),
            is_overlapped,
            free_token_count: usize::MAX,
            lookup: Lookup::default(),
        }
    }

    /// Forgets all hints and measured rates. `find_holders` reads the summaries of `neighbors`.
    pub fn start_round(
        &mut self,
        model: CostModel,
        neighbors: &[(NodeId, f64)],
        find_holders: impl Fn(&BlockId) -> Vec<NodeId>,
    ) {
        for block in &mut self.blocks {
            block.holders = find_holders(&block.id);
        }
        self.model = model;
        self.rates = neighbors.iter().copied().collect();
        self.neighbors = self.rates.keys().copied().collect();
        self.airtime_share = 1.0;
        self.deferred_holders.clear();
    }

    /// `find_cached_end` returns the position up to which the cache covers a block.
    pub fn update_cache(&mut self, find_cached_end: impl Fn(&BlockId) -> usize) {
        for block in &mut self.blocks {
            block.cached_end = find_cached_end(&block.id);
        }
    }

    /// `is_needed` tells whether the slice with a token range would still save the engine work.
    pub fn update_progress(
        &mut self,
        waited_s: f64,
        buffered_token_count: usize,
        is_needed: impl Fn(&Range<usize>) -> bool,
    ) {
        let mut needed_token_count = 0;
        for block in &mut self.blocks {
            block.needed_slices.clear();
            for index in 0..count_slices(&block.id) {
                let token_range = get_slice_range(&block.id, index);
                if token_range.end > block.cached_end && is_needed(&token_range) {
                    block.needed_slices.push(index);
                    needed_token_count += token_range.len();
                }
            }
        }
        self.progress = Progress {
            waited_s,
            needed_token_count,
            buffered_token_count,
        };
    }

    pub fn list_needed_blocks(&self) -> Vec<BlockId> {
        (self.blocks.iter().filter(|block| block.is_needed()))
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

    /// Adds the neighbor `holder` to the blocks after `position` that have no holder of a similar rate.
    /// Only the first such neighbor of a prompt is used, which leaves two contacts for a lookup.
    pub fn add_presumed_holder(&mut self, holder: NodeId, position: usize) {
        let holder = *self.presumed_holder.get_or_insert(holder);
        let get_rate = |id: &NodeId| self.rates.get(id).copied().unwrap_or(0.0);
        let min_rate = SIMILAR_RATE_FACTOR * get_rate(&holder);
        for block in &mut self.blocks {
            if block.id.token_range().end > position
                && block.holders.iter().all(|id| get_rate(id) < min_rate)
            {
                block.holders.push(holder);
            }
        }
    }

    pub fn retain_holders(&mut self, is_allowed: impl Fn(&NodeId) -> bool) {
        self.rates.retain(|holder, _| is_allowed(holder));
    }

    /// Whether a named holder would be used, if it were as near as a typical neighbor.
    pub fn is_worth_lookup(&self) -> bool {
        let contention = Contention::Measured {
            airtime_share: self.airtime_share,
        };
        (self.model).is_worth_airtime(&self.progress, self.model.typical_rate, contention)
    }

    /// The delay before the next round, or `None` if the engine will then be nearly finished. A box
    /// that computes the same text completes a block in two such delays.
    pub fn compute_round_delay(&self) -> Option<Duration> {
        let token_count = BLOCK_TOKENS / 2;
        (self.progress.needed_token_count >= 2 * token_count)
            .then(|| Duration::from_secs_f64(self.model.estimate_compute_s(token_count)))
    }

    /// Returns the needed blocks after `position`, if the lookup can afford two contacts: `rendezvous`,
    /// which this counts, and the holder that it names. `None` stands for this box.
    pub fn claim_lookup(&mut self, rendezvous: Option<NodeId>, position: usize) -> Vec<BlockKey> {
        let is_affordable = self.lookup.count_free_contacts() >= 2
            || rendezvous.is_some_and(|id| self.lookup.has_contacted(&id));
        let keys: Vec<_> = (self.list_needed_blocks().iter())
            .filter(|id| is_affordable && id.token_range().end > position)
            .map(|id| id.key)
            .collect();
        if let Some(rendezvous) = rendezvous.filter(|_| !keys.is_empty()) {
            self.lookup.claim_contact(rendezvous);
        }
        keys
    }

    fn convert_to_rate(&self, datagram_time: Duration) -> f64 {
        compute_goodput(datagram_time) / self.model.bytes_per_token
    }

    /// Alone, a fetch must beat computing. Beside it, any rate helps.
    fn get_min_rate(&self) -> f64 {
        if self.is_overlapped {
            self.convert_to_rate(MAX_DATAGRAM_TIME)
        } else {
            self.model.prefill_rate
        }
    }

    /// A slice that takes longer arrives over a saturated path.
    pub fn compute_slice_timeout(&self) -> Duration {
        if !self.is_overlapped {
            return Duration::MAX;
        }
        Duration::from_secs_f64(SLICE_TOKENS as f64 / self.get_min_rate())
    }

    /// The usable holders of `block` with their rates, fastest first.
    fn rank_holders(&self, block: &SharedBlock) -> Vec<(NodeId, f64)> {
        let min_rate = self.get_min_rate();
        let estimate_rate = |holder: &NodeId| {
            let failure_count = self.failure_counts.get(holder).copied().unwrap_or(0);
            let rate = self.rates.get(holder)? * FAILURE_RATE_FACTOR.powi(failure_count as i32);
            (failure_count < MAX_FAILURE_COUNT && rate > min_rate).then_some((*holder, rate))
        };
        let mut holders: Vec<_> = (block.holders.iter())
            .filter(|holder| {
                self.lookup.may_contact(holder) && !self.deferred_holders.contains(holder)
            })
            .filter_map(estimate_rate)
            .collect();
        holders.sort_by(|left, right| right.1.total_cmp(&left.1).then(left.0.cmp(&right.0)));
        holders.dedup();
        holders
    }

    fn is_worth_airtime(&self, holder: &NodeId, idle_rate: f64) -> bool {
        let is_worth =
            |contention| (self.model).is_worth_airtime(&self.progress, idle_rate, contention);
        // A distant path also crosses this box's neighborhood.
        is_worth(Contention::Measured {
            airtime_share: self.airtime_share,
        }) && (self.neighbors.contains(holder) || is_worth(Contention::Unknown))
    }

    /// Chooses the next transfer, and counts its contact.
    pub fn start_transfer(&mut self) -> Option<Transfer> {
        let needed_blocks = (self.blocks.iter().filter(|block| block.is_needed()))
            .map(|block| (block, self.rank_holders(block)));
        let options: Vec<_> = if self.is_overlapped {
            needed_blocks
                .filter(|(_, holders)| !holders.is_empty())
                .collect()
        } else {
            needed_blocks
                .take_while(|(_, holders)| !holders.is_empty())
                .collect()
        };
        // A block with a fast holder goes first: the engine can compute the others meanwhile.
        let best_rate = options
            .iter()
            .map(|(_, holders)| holders[0].1)
            .fold(0.0, f64::max);
        let first_index = options.iter().position(|(_, holders)| {
            !self.is_overlapped || holders[0].1 >= SIMILAR_RATE_FACTOR * best_rate
        })?;
        let (holder, rate) = options[first_index].1[0];
        let is_good_holder = |holders: &[(NodeId, f64)]| {
            holders.iter().any(|(other, _)| *other == holder)
                && rate >= SIMILAR_RATE_FACTOR * holders[0].1
        };
        let mut window: Vec<_> = (options[first_index..].iter())
            .take_while(|(_, holders)| is_good_holder(holders))
            .collect();
        // The blocks at the back would fill the buffer until the engine has computed all others.
        let count_tokens = |block: &SharedBlock| block.needed_slices.len() * SLICE_TOKENS;
        let mut token_count: usize = window.iter().map(|(block, _)| count_tokens(block)).sum();
        while self.is_overlapped && token_count > self.free_token_count && window.len() > 1 {
            token_count -= count_tokens(window.remove(0).0);
        }
        let first_holders = &window[0].1;
        let blocks: Vec<_> = window.iter().map(|(block, _)| *block).collect();
        let has_alternative = !self.busy_holders.contains(&holder)
            && self.lookup.count_free_contacts() >= 2
            && (first_holders.iter().find(|(other, _)| *other != holder))
                .is_some_and(|(_, other_rate)| *other_rate >= SIMILAR_RATE_FACTOR * rate);
        if !self.is_worth_airtime(&holder, self.rates[&holder]) {
            return None;
        }
        let has_other_holder =
            (self.blocks.iter().flat_map(|block| &block.holders)).any(|other| *other != holder);
        let needs_link_check = self.is_overlapped
            && has_other_holder
            && self.neighbors.contains(&holder)
            && !self.checked_holders.contains(&holder);
        let blocks = self.order_slices(&blocks, rate);
        self.checked_holders.insert(holder);
        self.lookup.claim_contact(holder);
        Some(Transfer {
            holder,
            blocks,
            has_alternative,
            needs_link_check,
        })
    }

    /// The needed slices of `blocks`, with those that are to arrive during an import last.
    fn order_slices(&self, blocks: &[&SharedBlock], rate: f64) -> Vec<(BlockId, Range<usize>)> {
        let slice_count: usize = blocks.iter().map(|block| block.needed_slices.len()).sum();
        let mut deferred_slice_count = if self.is_overlapped {
            let rate = rate * self.airtime_share;
            (self.model).count_deferred_tokens(&self.progress, slice_count * SLICE_TOKENS, rate)
                / SLICE_TOKENS
        } else {
            0
        };
        let (mut ranges, mut deferred_ranges) = (Vec::new(), Vec::new());
        for block in blocks {
            for run in (block
                .needed_slices
                .chunk_by(|left, right| left + 1 == *right))
            .rev()
            {
                let deferred_length = run.len().min(deferred_slice_count);
                deferred_slice_count -= deferred_length;
                let end = run[0] + run.len();
                ranges.push((block.id, run[0]..end - deferred_length));
                deferred_ranges.push((block.id, end - deferred_length..end));
            }
        }
        ranges.append(&mut deferred_ranges);
        ranges.retain(|(_, range)| !range.is_empty());
        ranges
    }

    /// Whether a transfer from `holder` at `measured_rate` is a [`Failure::Slow`].
    pub fn is_too_slow(&self, holder: NodeId, measured_rate: f64) -> bool {
        let is_saturating = self.is_overlapped
            && self.neighbors.contains(&holder)
            && measured_rate < self.convert_to_rate(MAX_NEIGHBOR_DATAGRAM_TIME);
        measured_rate <= self.get_min_rate() || is_saturating
    }

    /// Takes a rate that is not too slow. Returns whether the transfer of block `id` should continue.
    pub fn record_rate(&mut self, holder: NodeId, id: &BlockId, measured_rate: f64) -> bool {
        self.failure_counts.remove(&holder);
        self.total_failure_count = 0;
        self.productive_holders.insert(holder);
        if !self.is_overlapped {
            return true;
        }
        // Only a neighbor's idle rate was measured. Other rates are guesses until now.
        if !self.neighbors.contains(&holder) {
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
        // Without a summary, a holder is expected to have the template from some block to its end.
        let is_hinted = self.is_overlapped
            && (!self.neighbors.contains(&holder) || self.presumed_holder == Some(holder));
        let is_missing = |other: &BlockId| other == id || (is_hinted && other.index < id.index);
        for block in self.blocks.iter_mut().filter(|block| is_missing(&block.id)) {
            block.holders.retain(|other| *other != holder);
        }
    }

    /// Returns the number of consecutive failures of the holder.
    pub fn record_failure(&mut self, transfer: &Transfer, failure: Failure) -> u32 {
        let holder = transfer.holder;
        if failure == Failure::Degraded {
            self.checked_holders.remove(&holder);
        }
        // The second weight is the airtime that the attempt took from others.
        let (holder_weight, total_weight) = match failure {
            Failure::Silent | Failure::Degraded => (1, 0),
            Failure::Unreachable | Failure::Stalled => (1, 1),
            // The link itself was fast enough, so the cause is a competitor that will finish.
            Failure::Slow if self.productive_holders.contains(&holder) => (1, 1),
            Failure::Slow | Failure::Invalid => (MAX_FAILURE_COUNT, 2),
        };
        self.total_failure_count += total_weight;
        let failure_count = self.failure_counts.entry(holder).or_default();
        *failure_count += holder_weight;
        if failure != Failure::Stalled || *failure_count > 1 {
            self.deferred_holders.insert(holder);
        }
        *failure_count
    }

    /// The delay between a failure and the next transfer.
    pub fn compute_backoff(&self) -> Duration {
        (self.total_failure_count.checked_sub(BACKOFF_FAILURE_COUNT))
            .map_or(Duration::ZERO, |exponent| {
                FIRST_BACKOFF * (1 << exponent.min(4))
            })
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
            !self.lookup.has_contacted(peer)
                && self
                    .blocks
                    .iter()
                    .all(|block| !block.holders.contains(peer))
        };
        if let Some(other_holder) = other_holder.filter(|peer| self.is_overlapped && is_new(peer)) {
            let rate = self.rates.get(&other_holder).copied().unwrap_or(rate / 2.0);
            self.add_holder(other_holder, rate, |_| true);
        }
    }
}
