//! Chooses which of a prompt's missing blocks to fetch from whom, within the contact limit.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::block::{SLICE_TOKENS, count_slices, get_slice_range};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockId;
use kvmesh_core::layout::Layout;
use kvmesh_core::template::TemplateId;
use kvmesh_core::trace::{Event, LookupId};

use tokio::time::Instant;

use super::Inbox;
use super::download::{Download, DownloadError};
use crate::shared::{Peers, Shared};
use crate::trust::Verdict;
use crate::{FetchMode, Node};

/// Promise 3. A rendezvous box counts, and so does a holder that refuses.
const MAX_CONTACTS_PER_BLOCK: usize = 3;
/// A holder this much slower than the best is as good: not worth a switch, and worth a try if the
/// best is busy.
const SIMILAR_RATE_FACTOR: f64 = 0.75;
/// An overlapped fetch below this share of the prefill rate gains too little for its airtime.
const MIN_RATE_FACTOR: f64 = 0.1;
/// A fetch must be expected to save at least this much, to pay for its handshake.
const MIN_SAVING_S: f64 = 0.1;
/// A transfer's goodput is judged after this long.
const RATE_MEASUREMENT_TIME: Duration = Duration::from_millis(1500);
/// A transfer below this share of another holder's expected rate moves to that holder.
const SWITCH_RATE_FACTOR: f64 = 0.6;

/// While the engine computes blocks that no holder supplies, the lookup is repeated this often.
const RETRY_INTERVAL: Duration = Duration::from_secs(4);
/// A holder is given up after this many transfers in a row without a slice.
const MAX_FAILURE_COUNT: u32 = 3;
/// A path slower than the engine has several hops, and is used only to shorten a longer wait.
const MIN_WAIT_FOR_SLOW_PATH_S: f64 = 5.0;

/// A transfer below this share of its expected rate is contending with others.
const CONTENDED_RATE_FACTOR: f64 = 0.65;
/// Such a transfer ends if the engine alone keeps the wait below this.
const MAX_YIELDING_WAIT_S: f64 = 11.0;

pub struct Fetch<'a> {
    pub shared: &'a Arc<Shared>,
    pub layout: &'a Layout,
    pub lookup_id: LookupId,
    /// Set if the prompt is marked and the policy uses rendezvous boxes.
    pub template_id: Option<TemplateId>,
}

struct MissingBlock {
    id: BlockId,
    /// A shorter cached block covers the tokens before this position.
    cached_end: usize,
    holders: Vec<NodeId>,
    contacts: Vec<NodeId>,
}

impl MissingBlock {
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

    fn add_contact(&mut self, peer: NodeId) {
        if !self.contacts.contains(&peer) {
            self.contacts.push(peer);
        }
    }
}

/// The next request.
struct Transfer {
    holder: NodeId,
    blocks: Vec<(BlockId, Range<usize>)>,
    has_alternative: bool,
}

struct Progress {
    current_id: BlockId,
    /// Known after [`RATE_MEASUREMENT_TIME`].
    tokens_per_s: Option<f64>,
}

struct Session<'a> {
    fetch: &'a Fetch<'a>,
    peers: &'a Peers,
    inbox: &'a Inbox,
    /// In order of preference: from the back if the engine computes meanwhile.
    blocks: Vec<MissingBlock>,
    /// The expected tokens per second of each holder that is still worth asking.
    rates: BTreeMap<NodeId, f64>,
    busy_holders: Vec<NodeId>,
    failure_counts: BTreeMap<NodeId, u32>,
    is_overlapped: bool,
    started_at: Instant,
}

impl Fetch<'_> {
    /// Fills `inbox` until nothing more is worth fetching.
    pub async fn run(self, inbox: &Inbox) {
        let shared = self.shared;
        let Some(peers) = &shared.peers else { return };
        let is_overlapped = shared.policy.fetch_mode != FetchMode::Sequential;
        let mut session = Session {
            fetch: &self,
            peers,
            inbox,
            blocks: self.list_missing_blocks(inbox),
            rates: shared.list_neighbor_rates().into_iter().collect(),
            busy_holders: Vec::new(),
            failure_counts: BTreeMap::new(),
            started_at: Instant::now(),
            is_overlapped,
        };
        if is_overlapped {
            session.blocks.reverse();
        }
        session.apply_locator().await;
        session.run_transfers().await;
        // Another box may be computing the same blocks, and a holder that was slow or busy may recover.
        while is_overlapped && session.count_remaining_s() >= MIN_SAVING_S {
            if let Some(template_id) = self.template_id {
                session.ask_rendezvous(template_id).await;
                session.run_transfers().await;
            }
            if session.count_remaining_s() < 2.0 * RETRY_INTERVAL.as_secs_f64() {
                return;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
            session.refresh_holders();
            session.run_transfers().await;
        }
    }

    fn list_missing_blocks(&self, inbox: &Inbox) -> Vec<MissingBlock> {
        let (shared, is_marked) = (self.shared, self.layout.boundaries().is_marked());
        let create_block = |id: BlockId| {
            let cached_id =
                shared.find_cached_block(self.layout, id.token_range().start, is_marked);
            let cached_end = cached_id.map_or(0, |cached_id| cached_id.token_range().end);
            MissingBlock {
                id,
                cached_end,
                holders: shared.find_holders(id.key.to_key_hash()),
                contacts: Vec::new(),
            }
        };
        (self.layout.list_shared_blocks().into_iter())
            .filter(|id| {
                id.token_range().end > inbox.get_front()
                    && shared.trust.lock().is_fetchable(&id.key)
            })
            .map(create_block)
            .filter(|block| block.find_needed_slices(inbox).is_some())
            .collect()
    }
}

impl Session<'_> {
    /// The time that the engine alone would need for the missing blocks.
    fn count_remaining_s(&self) -> f64 {
        let slice_count: usize = self
            .blocks
            .iter()
            .filter_map(|block| block.find_needed_slices(self.inbox))
            .map(|slices| slices.len())
            .sum();
        (slice_count * SLICE_TOKENS) as f64 / self.fetch.shared.get_prefill_tokens_per_s()
    }

    fn refresh_holders(&mut self) {
        let shared = self.fetch.shared;
        for block in &mut self.blocks {
            block.holders = shared.find_holders(block.id.key.to_key_hash());
        }
        self.rates = shared.list_neighbor_rates().into_iter().collect();
    }

    async fn apply_locator(&mut self) {
        let shared = self.fetch.shared;
        let Some(locator) = shared.locator.as_ref().filter(|_| !self.blocks.is_empty()) else {
            return;
        };
        let ids: Vec<_> = self.blocks.iter().map(|block| block.id).collect();
        let candidates = locator
            .locate_holders(&Node::from_shared(shared), self.fetch.lookup_id, &ids)
            .await;
        for block in &mut self.blocks {
            let holders = candidates
                .iter()
                .filter(|candidate| candidate.blocks.contains(&block.id));
            block.holders = holders.map(|candidate| candidate.peer).collect();
        }
        for candidate in candidates {
            self.rates
                .insert(candidate.peer, self.estimate_rate(&candidate.peer, None));
        }
    }

    /// A path that was neither measured nor predicted gets a try, at the lowest useful rate.
    fn estimate_rate(&self, peer: &NodeId, predicted_bytes_per_s: Option<f64>) -> f64 {
        let shared = self.fetch.shared;
        let bytes_per_s = self
            .peers
            .neighbors
            .get_path(peer)
            .map(|path| path.bytes_per_s)
            .or(predicted_bytes_per_s);
        bytes_per_s.map_or_else(
            || 1.2 * shared.get_prefill_tokens_per_s(),
            |bytes_per_s| shared.convert_to_tokens(bytes_per_s),
        )
    }

    /// Alone, a fetch must beat computing. Beside it, any rate helps.
    fn get_min_rate(&self) -> f64 {
        self.fetch.shared.get_prefill_tokens_per_s()
            * if self.is_overlapped {
                MIN_RATE_FACTOR
            } else {
                1.0
            }
    }

    async fn ask_rendezvous(&mut self, template_id: TemplateId) {
        let Fetch {
            shared,
            layout,
            lookup_id,
            ..
        } = *self.fetch;
        for rendezvous in shared.select_rendezvous_boxes(&template_id) {
            // A block needs one contact for the rendezvous box, and one for the holder it names.
            let mut blocks: Vec<_> = (self.blocks.iter_mut())
                .filter(|block| block.id.token_range().end > layout.boundaries().published)
                .filter(|block| {
                    (block.contacts.contains(&rendezvous)
                        || block.contacts.len() + 2 <= MAX_CONTACTS_PER_BLOCK)
                        && block.find_needed_slices(self.inbox).is_some()
                })
                .collect();
            if blocks.is_empty() {
                return;
            }
            if rendezvous != shared.local_id() {
                blocks
                    .iter_mut()
                    .for_each(|block| block.add_contact(rendezvous));
            }
            let keys = blocks.iter().map(|block| block.id.key).collect();
            let Some(hints) = shared
                .request_hints(rendezvous, template_id, lookup_id, keys)
                .await
            else {
                continue;
            };
            blocks
                .iter_mut()
                .for_each(|block| block.holders.extend(hints.iter().map(|hint| hint.holder)));
            for hint in hints {
                self.rates.insert(
                    hint.holder,
                    self.estimate_rate(&hint.holder, hint.predicted_bytes_per_s.map(f64::from)),
                );
            }
            return;
        }
    }

    async fn run_transfers(&mut self) {
        let shared = self.fetch.shared;
        while let Some(transfer) = self.plan_transfer() {
            let holder = transfer.holder;
            for block in self
                .blocks
                .iter_mut()
                .filter(|block| transfer.blocks.iter().any(|(id, _)| *id == block.id))
            {
                block.add_contact(holder);
            }
            let mut progress = Progress {
                current_id: transfer.blocks[0].0,
                tokens_per_s: None,
            };
            let result = self.run_transfer(&transfer, &mut progress).await;
            if let Some(tokens_per_s) = progress.tokens_per_s {
                self.rates.insert(holder, tokens_per_s);
                self.failure_counts.remove(&holder);
            }
            let Err(error) = result else { continue };
            tracing::debug!("fetch from {holder:?} failed: {error}");
            match error {
                DownloadError::Missing => {
                    self.blocks
                        .iter_mut()
                        .filter(|block| block.id == progress.current_id)
                        .for_each(|block| block.holders.retain(|other| *other != holder));
                }
                DownloadError::TooSlow { .. } if self.is_overlapped => {
                    self.rates.clear();
                    return;
                }
                DownloadError::Busy { other_holder } => {
                    self.handle_refusal(&transfer, other_holder)
                }
                error => {
                    let is_transient = matches!(error, DownloadError::Transport(_));
                    let failure_count = self.failure_counts.entry(holder).or_default();
                    *failure_count += if is_transient { 1 } else { MAX_FAILURE_COUNT };
                    if is_transient && (*failure_count > 1 || !self.is_overlapped) {
                        self.peers.neighbors.report_timeout(&holder);
                    }
                    shared.status.lock().failed_fetch_count += 1;
                    shared.record_event(Event::FetchAbandoned {
                        lookup_id: self.fetch.lookup_id,
                        holder,
                    });
                    self.inbox.set_abandoned_flag();
                    self.rates.entry(holder).and_modify(|rate| *rate *= 0.6);
                    // The engine is waiting, and must start within 2 s (promise 2).
                    if !self.is_overlapped {
                        return;
                    }
                }
            }
        }
    }

    fn handle_refusal(&mut self, transfer: &Transfer, other_holder: Option<NodeId>) {
        let Some(rate) = self.rates.remove(&transfer.holder) else {
            return;
        };
        if transfer.has_alternative {
            // It may still admit this box beside its current upload, at half the rate.
            self.busy_holders.push(transfer.holder);
            self.rates.insert(transfer.holder, rate / 2.0);
        }
        let is_new = |peer: &NodeId| {
            self.blocks
                .iter()
                .all(|block| !block.contacts.contains(peer) && !block.holders.contains(peer))
        };
        if let Some(other_holder) = other_holder.filter(|peer| self.is_overlapped && is_new(peer)) {
            self.rates.entry(other_holder).or_insert(rate / 2.0);
            self.blocks
                .iter_mut()
                .for_each(|block| block.holders.push(other_holder));
        }
    }

    /// The usable holders of `block` with their rates, fastest first.
    fn rank_holders(&self, block: &MissingBlock) -> Vec<(NodeId, f64)> {
        let min_rate = self.get_min_rate();
        let mut holders: Vec<_> = (block.holders.iter())
            .filter(|holder| {
                block.may_contact(holder) && !self.fetch.shared.trust.lock().is_blocked(holder)
            })
            .filter(|holder| {
                self.failure_counts
                    .get(holder)
                    .is_none_or(|count| *count < MAX_FAILURE_COUNT)
            })
            .filter_map(|holder| {
                Some((
                    *holder,
                    *self.rates.get(holder).filter(|rate| **rate > min_rate)?,
                ))
            })
            .collect();
        holders.sort_by(|left, right| right.1.total_cmp(&left.1).then(left.0.cmp(&right.0)));
        holders.dedup();
        holders
    }

    fn plan_transfer(&self) -> Option<Transfer> {
        let shared = self.fetch.shared;
        if shared.policy.fetch_mode == FetchMode::Disabled {
            return None;
        }
        let needed_blocks = self.blocks.iter().filter_map(|block| {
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
        let prefill_rate = shared.get_prefill_tokens_per_s();
        let remaining_s = self.count_remaining_s();
        let is_worth_airtime = remaining_s * rate / (prefill_rate + rate) >= MIN_SAVING_S
            && (rate >= prefill_rate || remaining_s >= MIN_WAIT_FOR_SLOW_PATH_S);
        let has_alternative = !self.busy_holders.contains(&holder)
            && first_block.contacts.len() + 2 <= MAX_CONTACTS_PER_BLOCK
            && first_holders
                .get(1)
                .is_some_and(|(_, other_rate)| *other_rate >= SIMILAR_RATE_FACTOR * rate);
        is_worth_airtime.then_some(Transfer {
            holder,
            blocks,
            has_alternative,
        })
    }

    /// A transfer far below its expected rate is contending with others. It leaves them the airtime
    /// if the engine alone would finish soon enough.
    fn should_yield(&self, holder: NodeId, tokens_per_s: f64) -> bool {
        let wait_s = self.started_at.elapsed().as_secs_f64() + self.count_remaining_s();
        let is_contended = self
            .rates
            .get(&holder)
            .is_some_and(|rate| tokens_per_s < CONTENDED_RATE_FACTOR * rate);
        self.is_overlapped && is_contended && wait_s < MAX_YIELDING_WAIT_S
    }

    fn has_faster_holder(&self, id: &BlockId, holder: NodeId, tokens_per_s: f64) -> bool {
        let mut holders = self
            .blocks
            .iter()
            .filter(|block| block.id == *id)
            .flat_map(|block| self.rank_holders(block));
        holders.any(|(other, rate)| other != holder && tokens_per_s < SWITCH_RATE_FACTOR * rate)
    }

    /// Returns early if another holder promises to be much faster.
    async fn run_transfer(
        &self,
        transfer: &Transfer,
        progress: &mut Progress,
    ) -> Result<(), DownloadError> {
        let Fetch {
            shared,
            layout,
            lookup_id,
            ..
        } = *self.fetch;
        let max_upload_count = if transfer.has_alternative { 0 } else { u8::MAX };
        let mut download = Download::start(
            shared,
            self.peers,
            transfer.holder,
            lookup_id,
            max_upload_count,
            &transfer.blocks,
        )
        .await?;
        let (started_at, mut received_tokens) = (Instant::now(), 0);
        for (id, slice_indexes) in &transfer.blocks {
            progress.current_id = *id;
            let header = download.read_header(id).await?;
            let verdict = shared
                .trust
                .lock()
                .judge_header(&header, layout.boundaries().is_marked());
            let needs_audit = match verdict {
                Verdict::Trusted => false,
                // An audit can blame only the box that signed, so a holder must vouch for itself.
                Verdict::NeedsAudit
                    if !shared.policy.audits || header.producer == transfer.holder =>
                {
                    shared.policy.audits
                }
                Verdict::NeedsAudit | Verdict::Rejected => return Err(DownloadError::Untrusted),
            };
            let mut slices = Vec::new();
            for slice_index in slice_indexes.clone().rev() {
                if get_slice_range(id, slice_index).end <= self.inbox.get_front() {
                    return Ok(());
                }
                let slice = download.read_slice(&header, slice_index).await?;
                received_tokens += slice.token_range().len();
                slices.push(slice);
                // A sequential fetch uses whole blocks only.
                if self.is_overlapped || slice_index == slice_indexes.start {
                    slices
                        .drain(..)
                        .for_each(|slice| self.inbox.insert_slice(slice, &header, needs_audit));
                }
                let tokens_per_s = received_tokens as f64 / started_at.elapsed().as_secs_f64();
                if started_at.elapsed() >= RATE_MEASUREMENT_TIME {
                    progress.tokens_per_s = Some(tokens_per_s);
                    if tokens_per_s < self.get_min_rate()
                        || self.should_yield(transfer.holder, tokens_per_s)
                    {
                        return Err(DownloadError::TooSlow { tokens_per_s });
                    }
                    if self.is_overlapped
                        && self.has_faster_holder(id, transfer.holder, tokens_per_s)
                    {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }
}
