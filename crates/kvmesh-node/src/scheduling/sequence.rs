//! The engine's sequence, with the tokens that it holds and where their state came from.

mod suspension;

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::Token;
use kvmesh_core::attestation::Provenance;
use kvmesh_core::block::{
    SLICE_TOKENS, VerifiedBlock, VerifiedSlice, count_slices, get_slice_range,
};
use kvmesh_core::key::{BLOCK_TOKENS, BlockId};
use kvmesh_core::layout::{Boundaries, Layout, count_common_tokens};
use kvmesh_engine::{Engine, EngineError, GeneratedToken, ModelInfo, Sampling, StateReuse};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub use self::suspension::{SuspendedSequence, count_min_snapshot_tokens};
use crate::cache::decoded::{DecodedBlock, DecodedTier};
use crate::cache::{BlockCache, WriteRequest};
use crate::environment::Environment;
use crate::trust::Trust;
use crate::trust::accepted_header::AcceptedHeader;

/// The measured prefill rate averages over about this many tokens.
const RATE_WINDOW_TOKENS: f64 = 1024.0;
/// Keeps the rate finite for an engine without compute delay.
const MIN_TIME_PER_TOKEN: Duration = Duration::from_micros(1);

pub struct EngineSequence {
    env: Arc<Environment>,
    trust: Arc<Trust>,
    cache: Arc<BlockCache>,

    engine: Box<dyn Engine>,
    tokens: Vec<Token>,
    /// From this position on, `tokens` are those of an answer whose state no prefill reproduces. They
    /// are inverted bit by bit, so that no prompt derives the keys of their blocks.
    inverted_start: usize,
    /// Of the job that computed `tokens`.
    boundaries: Boundaries,
    /// Whether a background job, whose text another box may have chosen, computed `tokens`.
    is_background: bool,
    /// The start of each import that rests on other boxes. All later state does so too.
    imports: Vec<(usize, Provenance)>,
    /// The answer's last token, which is sampled but not yet appended.
    pending_token: Option<Token>,
    /// Whether the current job has computed a token in this run.
    pub has_computed: bool,
    /// Of the current job. They name the producers of the blocks that it caches.
    pub fetched_headers: Vec<Arc<AcceptedHeader>>,
    /// Blocks that are not exported yet, because a copy of a whole context would double its memory.
    deferred_blocks: Vec<BlockId>,
    /// Whether `deferred_blocks` are a copy, which waits for the next group.
    stages_deferred_blocks: bool,
    decoded_tier: DecodedTier,
}

/// The tokens that the engine holds for the next prompt.
#[derive(Clone, Copy)]
pub struct ReusablePrefix<'a> {
    pub tokens: &'a [Token],
    /// Of the job that computed `tokens`.
    pub boundaries: Boundaries,
}

impl ReusablePrefix<'_> {
    /// Excludes tokens that are shared in one sequence and private in the other: another member may
    /// have written the shared text, so a shorter prefill or fetch would confirm its guess. So
    /// would the private tokens of a prompt with another cache salt.
    pub fn count_reusable_tokens(self, layout: &Layout) -> usize {
        let common_count = count_common_tokens(self.tokens, layout.tokens());
        let shared_count = self.boundaries.count_shared_tokens();
        let other_shared_count = layout.boundaries().count_shared_tokens();
        if shared_count == other_shared_count
            && self.boundaries.cache_salt == layout.boundaries().cache_salt
        {
            return common_count;
        }
        common_count.min(shared_count).min(other_shared_count)
    }
}

impl EngineSequence {
    pub fn new(
        env: Arc<Environment>,
        trust: Arc<Trust>,
        cache: Arc<BlockCache>,
        engine: Box<dyn Engine>,
    ) -> Self {
        Self {
            env,
            trust,
            cache,
            engine,
            tokens: Vec::new(),
            inverted_start: usize::MAX,
            boundaries: Boundaries::default(),
            is_background: false,
            imports: Vec::new(),
            pending_token: None,
            has_computed: false,
            fetched_headers: Vec::new(),
            deferred_blocks: Vec::new(),
            stages_deferred_blocks: false,
            decoded_tier: DecodedTier::default(),
        }
    }

    pub fn tokens(&self) -> &[Token] {
        &self.tokens
    }

    pub fn is_background(&self) -> bool {
        self.is_background
    }

    pub fn get_reusable_prefix(&self) -> ReusablePrefix<'_> {
        let limit = if self.is_background {
            self.boundaries.count_shared_tokens()
        } else {
            self.inverted_start
        };
        ReusablePrefix {
            tokens: &self.tokens[..limit.min(self.tokens.len())],
            boundaries: self.boundaries,
        }
    }

    /// Of all tokens that the engine holds.
    pub fn create_layout(&self) -> Layout {
        Layout::new(&self.env.key_space, self.tokens.clone(), self.boundaries)
    }

    /// Whether the engine has the only copy of a block or more of a prompt.
    pub fn has_uncached_state(&self) -> bool {
        let end = (self.env.key_space).align_down(self.get_reusable_prefix().tokens.len());
        !self.is_background
            && (self.cache).count_missing_tokens(&self.create_layout(), 0..end) >= BLOCK_TOKENS
    }

    /// What the state before position `end` rests on.
    pub fn get_provenance(&self, end: usize) -> Provenance {
        let mut provenance = Provenance::default();
        for (_, imported) in self.imports.iter().filter(|(start, _)| *start < end) {
            provenance.merge(imported);
        }
        provenance
    }

    /// Whether no signer that the engine's state rests on was revoked, expelled or caught since.
    pub fn is_trusted(&self) -> bool {
        (self.imports.iter()).all(|(_, provenance)| self.trust.is_trusted(provenance))
    }

    /// Whether the engine has generated a token since its last prefill.
    pub fn is_generating(&self) -> bool {
        self.pending_token.is_some()
    }

    /// Keeps the state that is a prefix of `layout`, and still trusted. A background job keeps only
    /// what this box computed alone.
    ///
    /// A background job and a prompt reuse only each other's shared tokens: other boxes choose the
    /// job's text and see when either ends, so a shorter duration would confirm a guess.
    pub async fn keep_prefix(
        &mut self,
        layout: &Layout,
        is_background: bool,
    ) -> Result<(), EngineError> {
        let provenance = self.get_provenance(usize::MAX);
        if !self.trust.is_trusted(&provenance) || (is_background && !provenance.is_local()) {
            self.erase_state().await?;
        }
        let mut token_count = self.get_reusable_prefix().count_reusable_tokens(layout);
        if is_background {
            token_count = token_count.min(layout.boundaries().count_shared_tokens());
        }
        (self.boundaries, self.is_background) = (layout.boundaries(), is_background);
        (self.inverted_start, self.has_computed) = (usize::MAX, false);
        self.fetched_headers.clear();
        // All chats begin with the same tokens, which would pass their signers on to every block.
        if let Some((start, _)) = self.imports.first()
            && token_count < SLICE_TOKENS
        {
            token_count = token_count.min(*start);
        }
        // Such an engine may keep an incomplete slice, and truncates to its start if it cannot.
        if self.env.model_info.state_reuse != StateReuse::WholeSlices
            || !self.env.policy.uses_partial_blocks
        {
            token_count = self.env.key_space.align_down(token_count);
        }
        self.truncate(token_count).await
    }

    /// Wrong state can leave a NaN in unused memory, which `truncate` would keep.
    pub async fn erase_state(&mut self) -> Result<(), EngineError> {
        self.truncate(0).await?;
        self.engine.erase_state().await
    }

    pub async fn truncate(&mut self, token_count: usize) -> Result<(), EngineError> {
        self.imports.retain(|(start, _)| *start < token_count);
        self.tokens.truncate(token_count);
        self.pending_token = None;
        self.discard_deferred_blocks();
        self.engine.truncate(token_count).await?;
        self.tokens.truncate(self.engine.token_count());
        self.decoded_tier.record_truncation(self.tokens.len());
        Ok(())
    }

    /// Imports contiguous `slices` of `tokens`. The first may start before the current position.
    pub async fn import(
        &mut self,
        tokens: &[Token],
        slices: &[VerifiedSlice],
        provenance: &Provenance,
    ) -> Result<(), EngineError> {
        let (Some(first), Some(last)) = (slices.first(), slices.last()) else {
            return Ok(());
        };
        let range = first.token_range().start..last.token_range().end;
        self.start_import(range.start, provenance).await?;
        self.reserve_context(range.end);
        let get_token = |position: usize| match position < self.inverted_start {
            true => tokens[position],
            false => !tokens[position],
        };
        let engine_tokens = Vec::from_iter(range.clone().map(get_token));
        self.engine.import(&engine_tokens, slices).await?;
        self.tokens.extend(&tokens[range]);
        Ok(())
    }

    /// The tokens that the engine's sequence and the decoded tier share the memory of. Other
    /// engines allocate their whole context at the start.
    pub fn count_shareable_tokens(&self) -> usize {
        match self.env.model_info.state_reuse {
            StateReuse::WholeSlices => self.env.model_info.context_tokens,
            _ => 0,
        }
    }

    /// Drops the decoded blocks whose memory a sequence of `token_count` tokens needs.
    fn reserve_context(&mut self, token_count: usize) {
        let unused_tokens = self.count_shareable_tokens().saturating_sub(token_count);
        let copied_tokens = self.decoded_tier.shrink(unused_tokens);
        self.engine.set_copied_tokens(copied_tokens);
    }

    /// Drops the decoded blocks that are not among `ranked_ids`, and copies those that the engine holds.
    /// The tier may use `snapshot_tokens` of the snapshots' memory.
    pub async fn update_decoded_tier(
        &mut self,
        ranked_ids: &[BlockId],
        snapshot_tokens: usize,
    ) -> Result<(), EngineError> {
        let trust = self.trust.clone();
        let get_rank = |block: &DecodedBlock| {
            let rank = ranked_ids.iter().position(|id| id.key == block.key);
            rank.filter(|_| trust.is_trusted(&block.provenance))
        };
        self.decoded_tier.snapshot_tokens = snapshot_tokens;
        self.decoded_tier.retain_ranked(get_rank);
        self.reserve_context(self.engine.token_count());
        let mut ids = ranked_ids.to_vec();
        ids.retain(|id| {
            id.token_range().end <= self.tokens.len() && self.decoded_tier.get(&id.key).is_none()
        });
        if ids.is_empty() {
            return Ok(());
        }
        let layout = self.create_layout();
        ids.retain(|id| layout.derive_block(id.token_range().end) == *id);
        for id in ids {
            let block = self.copy_block(&id).await?;
            self.decoded_tier.push(block);
        }
        self.decoded_tier.retain_ranked(get_rank);
        Ok(())
    }

    async fn copy_block(&mut self, id: &BlockId) -> Result<DecodedBlock, EngineError> {
        Ok(DecodedBlock {
            key: id.key,
            provenance: self.get_provenance(id.token_range().end),
            copy: self.engine.copy_state(id.token_range()).await?,
            is_shared: self.count_shareable_tokens() > 0,
        })
    }

    pub fn clear_decoded_tier(&mut self) {
        self.decoded_tier.clear();
    }

    /// Appends the decoded copy of the block `id` of `tokens`, which contains the current position.
    /// Returns whether there was one.
    pub async fn append_decoded_block(
        &mut self,
        tokens: &[Token],
        id: &BlockId,
    ) -> Result<bool, EngineError> {
        let block = self.decoded_tier.get(&id.key).cloned();
        let Some(block) = block.filter(|block| self.trust.is_trusted(&block.provenance)) else {
            return Ok(false);
        };
        self.append_block(tokens, block).await?;
        if self.count_shareable_tokens() > 0 {
            self.decoded_tier.mark_shared(&id.key);
        }
        Ok(true)
    }

    async fn append_block(
        &mut self,
        tokens: &[Token],
        block: DecodedBlock,
    ) -> Result<(), EngineError> {
        let range = block.copy.token_range();
        self.start_import(range.start, &block.provenance).await?;
        self.engine.append_copy(block.copy).await?;
        self.tokens.extend(&tokens[range]);
        Ok(())
    }

    /// Discards the state from `start` on, which is to be replaced by state with `provenance`.
    async fn start_import(
        &mut self,
        start: usize,
        provenance: &Provenance,
    ) -> Result<(), EngineError> {
        assert!(start <= self.tokens.len(), "import at {start} leaves a gap");
        self.truncate(start).await?;
        if !provenance.is_local() {
            self.imports.push((start, provenance.clone()));
        }
        Ok(())
    }

    /// Computes `tokens` from the current position on, until `interrupt` is cancelled.
    pub async fn prefill(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        let start = self.tokens.len();
        self.reserve_context(tokens.len());
        if self.tokens.len() < self.inverted_start {
            let end = tokens.len().min(self.inverted_start);
            self.prefill_in_batches(&tokens[..end], interrupt).await?;
        }
        while (self.inverted_start..tokens.len()).contains(&self.tokens.len())
            && !interrupt.is_cancelled()
        {
            let inverted_token = tokens[self.tokens.len()];
            self.engine.replay_token(!inverted_token).await?;
            self.tokens.push(inverted_token);
        }
        self.has_computed |= self.tokens.len() > start;
        Ok(())
    }

    async fn prefill_in_batches(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        let (start, started_at) = (self.tokens.len(), Instant::now());
        self.engine.prefill(&tokens[start..], interrupt).await?;
        self.tokens
            .extend(&tokens[start..self.engine.token_count()]);
        let token_count = self.tokens.len() - start;
        if token_count >= self.env.model_info.prefill_step_tokens && !interrupt.is_cancelled() {
            let duration_s = self
                .env
                .limit_compute_time_s(started_at.elapsed(), token_count);
            let token_time_s =
                (duration_s / token_count as f64).max(MIN_TIME_PER_TOKEN.as_secs_f64());
            let weight = (token_count as f64 / RATE_WINDOW_TOKENS).min(0.5);
            let rate = &mut self.env.lock_status().prefill_tokens_per_s;
            *rate = ((1.0 - weight) / *rate + weight * token_time_s).recip();
        }
        Ok(())
    }

    pub async fn set_sampling(&mut self, sampling: &Sampling) -> Result<(), EngineError> {
        self.engine.set_sampling(sampling).await
    }

    pub async fn generate_token(&mut self) -> Result<Option<GeneratedToken>, EngineError> {
        self.write_deferred_blocks().await?;
        self.reserve_context(self.tokens.len() + 1);
        let generated = self.engine.generate_token().await?;
        if let Some(token) = self.pending_token
            && self.engine.token_count() > self.tokens.len()
        {
            if self.env.model_info.state_reuse.includes_answers() {
                self.tokens.push(token);
            } else {
                self.inverted_start = self.inverted_start.min(self.tokens.len());
                self.tokens.push(!token);
            }
        }
        self.pending_token = generated.as_ref().map(|generated| generated.token);
        Ok(generated)
    }

    pub async fn export_block(&mut self, id: BlockId) -> Result<VerifiedBlock, EngineError> {
        let ranges = (0..count_slices(&id))
            .map(|index| get_slice_range(&id, index))
            .collect();
        let slices = match id.token_range().end > self.inverted_start {
            true => self.engine.export_generated(ranges).await?,
            false => self.engine.export(ranges).await?,
        };
        let block = VerifiedBlock::sign(
            self.env.key_space.fingerprint,
            id,
            slices,
            &self.env.key_pair,
        )
        .with_provenance(self.get_provenance(id.token_range().end));
        self.trust.audit_legacy_block(&block);
        Ok(block)
    }

    /// Puts the blocks of `layout` that the engine holds and the store lacks into the memory tier.
    /// Returns those that may be offered now, and defers the others until flash has caught up.
    pub async fn cache_blocks(
        &mut self,
        layout: &Layout,
    ) -> Result<Vec<VerifiedBlock>, EngineError> {
        self.cache_selected_blocks(layout.list_blocks()).await
    }

    /// Like [`EngineSequence::cache_blocks`], for some blocks of a layout.
    pub async fn cache_selected_blocks(
        &mut self,
        mut ids: Vec<BlockId>,
    ) -> Result<Vec<VerifiedBlock>, EngineError> {
        ids.retain(|id| {
            id.token_range().end <= self.tokens.len() && self.env.store.get(&id.key).is_none()
        });
        let tier_bytes = self.cache.lock_memory_tier().capacity_bytes();
        let mut entries = Vec::new();
        for id in &ids[..count_leading_blocks(&self.env.model_info, &ids, tier_bytes)] {
            entries.push(self.load_block(*id).await?);
        }
        // The front is inserted last, so that it stays longest in the memory tier.
        for entry in entries.iter().rev() {
            self.cache.lock_memory_tier().insert(entry.clone());
        }
        self.deferred_blocks = ids;
        self.take_deferred_blocks().await
    }

    pub fn has_deferred_blocks(&self) -> bool {
        !self.deferred_blocks.is_empty()
    }

    pub fn discard_deferred_blocks(&mut self) {
        self.deferred_blocks.clear();
        self.stages_deferred_blocks = false;
    }

    /// Stages the result of [`EngineSequence::cache_blocks`], and later the blocks that it deferred.
    pub fn stage_blocks(&mut self, blocks: Vec<VerifiedBlock>) {
        self.stages_deferred_blocks = true;
        self.cache.stage_blocks(blocks);
    }

    /// Offers the next deferred blocks, unless earlier ones still wait for flash.
    pub async fn write_deferred_blocks(&mut self) -> Result<(), EngineError> {
        if self.has_deferred_blocks() && !self.cache.has_pending_writes() {
            self.deferred_blocks
                .retain(|id| self.env.store.get(&id.key).is_none());
            let blocks = self.take_deferred_blocks().await?;
            if self.stages_deferred_blocks {
                self.cache.stage_blocks(blocks);
            } else {
                self.cache.request_write(WriteRequest {
                    blocks,
                    is_background: self.is_background,
                    template_use: None,
                });
            }
        }
        Ok(())
    }

    async fn take_deferred_blocks(&mut self) -> Result<Vec<VerifiedBlock>, EngineError> {
        let free_bytes = self.cache.count_free_write_bytes();
        let block_count =
            count_leading_blocks(&self.env.model_info, &self.deferred_blocks, free_bytes);
        let ids: Vec<_> = self.deferred_blocks.drain(..block_count).collect();
        let mut blocks = Vec::new();
        for id in ids {
            blocks.push(self.load_block(id).await?);
        }
        Ok(blocks)
    }

    /// Returns the block from the memory tier, or else from the engine.
    async fn load_block(&mut self, id: BlockId) -> Result<VerifiedBlock, EngineError> {
        let cached = self.cache.lock_memory_tier().get(&id.key);
        if let Some(block) = cached.filter(|block| self.trust.is_trusted(block.provenance())) {
            return Ok(block);
        }
        let mut block = self.export_block(id).await?;
        for fetched in &self.fetched_headers {
            block.adopt_header(&fetched.header, &fetched.provenance);
        }
        Ok(block)
    }
}

/// The number of leading `ids` whose payload starts within the first `limit_bytes`.
fn count_leading_blocks(model_info: &ModelInfo, ids: &[BlockId], limit_bytes: usize) -> usize {
    let bytes_per_token = model_info.state_bytes_per_token;
    let mut offset_bytes = 0;
    let starts_within_limit = |id: &&BlockId| {
        let start_bytes = offset_bytes;
        offset_bytes += usize::from(id.token_count) * bytes_per_token;
        start_bytes < limit_bytes
    };
    ids.iter().take_while(starts_within_limit).count()
}
