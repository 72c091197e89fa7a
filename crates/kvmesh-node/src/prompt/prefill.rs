//! Brings the engine to the end of a token sequence from the cache, from peers and by computing.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::Token;
use kvmesh_core::attestation::Provenance;
use kvmesh_core::block::{SLICE_TOKENS, VerifiedBlock, VerifiedSlice};
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, Scope};
use kvmesh_core::layout::{Boundaries, Layout};
use kvmesh_core::trace::{Event, LookupId, PromptActivity};
use kvmesh_engine::{EngineError, Sampling};
use kvmesh_platform::{DiskDeferral, ReadPriority};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::cache::BlockCache;
use crate::environment::Environment;
use crate::policy::FetchMode;
use crate::prompt::monitor::PromptMonitor;
use crate::prompt::request::TokenSources;
use crate::scheduling::sequence::{EngineSequence, SuspendedSequence};
use crate::transfer::meters::ImportMeter;
use crate::transfer::reorder_buffer::ReorderBuffer;
use crate::trust::Trust;

/// Of all failed reads together. A failing card can block a read for minutes. A working one takes
/// under a second.
const BLOCK_READ_TIMEOUT: Duration = Duration::from_secs(5);
/// How long before a prompt's next read the background disk operations pause. It covers one
/// operation of a slow card.
const DISK_DEFERRAL_LEAD_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub enum Goal<'a> {
    /// State that this box signs, of a text that another box may have chosen.
    Template,
    /// The start of a prompt that the household is expected to send.
    Prefix,
    Prompt(PromptGoal<'a>),
}

impl<'a> Goal<'a> {
    fn as_prompt(self) -> Option<PromptGoal<'a>> {
        match self {
            Self::Prompt(goal) => Some(goal),
            Self::Template | Self::Prefix => None,
        }
    }

    fn set_activity(self, activity: PromptActivity) {
        if let Self::Prompt(goal) = self {
            goal.monitor.set_engine_activity(activity);
        }
    }

    fn is_template(self) -> bool {
        matches!(self, Self::Template)
    }
}

/// What a prompt adds to the prefill of background work.
#[derive(Clone, Copy)]
pub struct PromptGoal<'a> {
    pub lookup_id: LookupId,
    pub sampling: &'a Sampling,
    /// Receives the tokens that the engine is computing, and when it began.
    pub step: &'a Mutex<(Range<usize>, Instant)>,
    /// Receives the time that it took to resume a suspended sequence.
    pub restoration_time: &'a Mutex<Duration>,
    pub monitor: &'a PromptMonitor,
}

/// A cached block of an earlier prompt, whose leading tokens are also those of this one.
pub struct SimilarBlock {
    pub id: BlockId,
    /// Of the earlier prompt, from position 0.
    pub tokens: Vec<Token>,
    /// The aligned position up to which both prompts are equal.
    pub common_end: usize,
}

/// What every [`Prefill`] of a node uses.
#[derive(new)]
pub struct Prefiller {
    env: Arc<Environment>,
    trust: Arc<Trust>,
    cache: Arc<BlockCache>,
    #[new(default)]
    import_meter: Mutex<ImportMeter>,
}

pub struct Prefill<'a> {
    pub prefiller: &'a Prefiller,
    pub sequence: &'a mut EngineSequence,
    pub layout: &'a Layout,
    pub goal: Goal<'a>,
    pub interrupt: &'a CancellationToken,
    pub sources: TokenSources,
    /// State was unusable, so all remaining tokens are computed.
    pub has_import_failed: bool,
    /// What the reads that returned no block have left of `BLOCK_READ_TIMEOUT`.
    pub read_timeout: Duration,
    /// Ends after the first run of cached blocks.
    pub disk_deferral: Option<DiskDeferral>,
    /// A prompt's keys if all of it were marked. They find a pasted template's blocks, and never leave
    /// this struct.
    pub marked_layout: Option<Arc<Layout>>,
    pub similar_block: Option<SimilarBlock>,
    /// Doubles with each step. It begins low for a resumed prompt, whose next interruption discards
    /// the running batch, and during a fetch, whose rate is not known yet.
    pub max_step_tokens: usize,
}

impl<'a> Prefill<'a> {
    pub fn new(
        prefiller: &'a Prefiller,
        sequence: &'a mut EngineSequence,
        layout: &'a Layout,
        goal: Goal<'a>,
        interrupt: &'a CancellationToken,
    ) -> Self {
        let may_reuse = prefiller.env.policy.reuses_pasted_templates && goal.as_prompt().is_some();
        let marked_layout = may_reuse.then(|| {
            let boundaries = Boundaries {
                marked: layout.tokens().len(),
                ..layout.boundaries()
            };
            Arc::new(Layout::new(
                &prefiller.env.key_space,
                layout.tokens().to_vec(),
                boundaries,
            ))
        });
        Self {
            marked_layout,
            prefiller,
            sequence,
            layout,
            goal,
            interrupt,
            sources: TokenSources::default(),
            has_import_failed: false,
            read_timeout: BLOCK_READ_TIMEOUT,
            disk_deferral: None,
            similar_block: None,
            max_step_tokens: BLOCK_TOKENS,
        }
    }

    /// Uses the local cache and the engine alone.
    pub async fn run_locally(&mut self) -> Result<(), EngineError> {
        self.restore_prefix().await?;
        self.advance_to_end(&ReorderBuffer::new_closed()).await
    }

    /// Also uses the slices of a fetch. Takes and resumes `suspended`, unless it is interrupted first.
    pub async fn run_with_fetch(
        &mut self,
        buffer: &ReorderBuffer,
        suspended: &mut Option<SuspendedSequence>,
    ) -> Result<(), EngineError> {
        match suspended {
            Some(sequence) => {
                let started_at = Instant::now();
                self.restore_omitted_prefix(sequence).await?;
                let is_restored = self.get_position() >= sequence.token_range().start;
                let Some(sequence) = suspended.take_if(|_| is_restored) else {
                    return Ok(());
                };
                self.sequence.resume(sequence).await?;
                if let Some(goal) = self.goal.as_prompt() {
                    *goal.restoration_time.lock() = started_at.elapsed();
                }
            }
            None => self.restore_prefix().await?,
        }
        if self.get_position() >= self.layout.boundaries().count_shared_tokens() {
            buffer.close();
        }
        buffer.start(self.get_position());
        if buffer.is_open() {
            let step_tokens = self.prefiller.env.model_info.prefill_step_tokens;
            self.max_step_tokens = self.max_step_tokens.min(step_tokens);
        }
        if self.prefiller.env.policy.fetch_mode == FetchMode::Sequential {
            buffer.wait_until_closed().await;
        }
        self.advance_to_end(buffer).await
    }

    /// Restores at least the tokens before the snapshot, whose sources were counted in an earlier run.
    async fn restore_omitted_prefix(
        &mut self,
        suspended: &SuspendedSequence,
    ) -> Result<(), EngineError> {
        let sources = self.sources;
        self.max_step_tokens = SLICE_TOKENS;
        self.sequence.start_restoration(suspended).await?;
        self.truncate_to_import_limit().await?;
        while self.get_position() < suspended.token_range().start && !self.interrupt.is_cancelled()
        {
            let end = suspended.find_decoded_start(self.get_position());
            if !self.sequence.append_suspended_block(suspended).await?
                && !self.import_cached_blocks(end).await?
            {
                let step_end = self.find_step_end(BLOCK_TOKENS).min(end);
                self.sequence
                    .prefill(&self.layout.tokens()[..step_end], self.interrupt)
                    .await?;
            }
        }
        self.sources = sources;
        Ok(())
    }

    /// Keeps and imports the leading tokens that need no computing.
    pub async fn restore_prefix(&mut self) -> Result<(), EngineError> {
        self.sequence
            .keep_prefix(self.layout, self.goal.is_template())
            .await?;
        self.sources.local_tokens = self.truncate_to_import_limit().await?;
        self.import_cached_blocks(usize::MAX).await?;
        Ok(())
    }

    /// Returns the aligned end of a step of at most `step_tokens`, within one block.
    fn find_step_end(&mut self, step_tokens: usize) -> usize {
        let (position, step_tokens) = (self.get_position(), step_tokens.min(self.max_step_tokens));
        self.max_step_tokens = BLOCK_TOKENS.min(2 * self.max_step_tokens);
        let end = position + step_tokens;
        let end = (end - end % step_tokens.min(SLICE_TOKENS))
            .min((position + 1).next_multiple_of(BLOCK_TOKENS));
        (end.checked_next_multiple_of(self.prefiller.env.key_space.alignment_tokens))
            .unwrap_or(usize::MAX)
    }

    async fn advance_to_end(&mut self, buffer: &ReorderBuffer) -> Result<(), EngineError> {
        let mut is_computing = false;
        while self.get_position() < self.layout.tokens().len() && !self.interrupt.is_cancelled() {
            // The prompt starts again, so further work would be discarded.
            if self.goal.as_prompt().is_some() && !self.sequence.is_trusted() {
                break;
            }
            // Inside a block that is being computed, the cache has nothing new.
            let may_be_cached = !is_computing || self.get_position().is_multiple_of(BLOCK_TOKENS);
            if (may_be_cached && self.import_cached_blocks(usize::MAX).await?)
                || self.import_similar_block().await?
                || self.import_fetched_slices(buffer).await?
            {
                is_computing = false;
                continue;
            }
            if buffer.take_abandoned_flag() || !is_computing {
                self.report_computation();
            }
            is_computing = true;
            if self.goal.as_prompt().is_some() {
                (self.sequence)
                    .save_oversized_prompt(self.layout, self.layout.tokens().len())
                    .await?;
            }
            self.compute_step(buffer).await?;
        }
        // A fetch may have been abandoned during the last step before a suspension.
        if is_computing && buffer.take_abandoned_flag() {
            self.report_computation();
        }
        Ok(())
    }

    fn report_computation(&self) {
        if let Some(PromptGoal { lookup_id, .. }) = self.goal.as_prompt() {
            self.prefiller
                .env
                .record_event(Event::ComputeStarted { lookup_id });
        }
    }

    /// Imports blocks until position `end` is reached, and returns whether there were any.
    /// A prompt has the disk to itself until the last of them. Uploads resume before any pasted block,
    /// because other boxes must not learn from a stall whether a guess matched.
    async fn import_cached_blocks(&mut self, end: usize) -> Result<bool, EngineError> {
        let disk = &self.prefiller.env.platform.disk;
        let deferral = &Mutex::new((self.disk_deferral.take()).or_else(|| {
            self.goal
                .as_prompt()
                .map(|_| disk.defer_queued_operations())
        }));
        let (prefiller, layout, interrupt) = (self.prefiller, self.layout, self.interrupt);
        let import_limit = self.get_import_limit().min(end);
        self.goal.set_activity(PromptActivity::Import);
        let mut has_imported = self.append_decoded_blocks(import_limit).await?;
        self.goal.set_activity(PromptActivity::FlashRead);
        let marked_layout = self.marked_layout.clone();
        let priority = match self.goal.as_prompt() {
            Some(_) => ReadPriority::Prompt,
            None => ReadPriority::Background,
        };
        let read_timeout = &Mutex::new(self.read_timeout);
        let read_block = |position| {
            let layouts = marked_layout.as_deref().into_iter().chain([layout]);
            let read = async move {
                // Of equally long blocks, this takes the last.
                let id = (layouts.filter(|_| position < import_limit))
                    .filter_map(|layout| prefiller.cache.find_cached_block(layout, position))
                    .max_by_key(|id| id.token_count);
                if id.is_none_or(|id| is_pasted_block(layout, &id))
                    && let Some(deferral) = &mut *deferral.lock()
                {
                    deferral.resume_uploads();
                }
                let id = id?;
                let read = async {
                    match is_pasted_block(layout, &id) {
                        true => prefiller.cache.read_pasted_block(&id).await,
                        false => prefiller.cache.read_cached_block(&id, priority).await,
                    }
                };
                interrupt.run_until_cancelled(read).await?
            };
            read_within_timeout(read_timeout, read)
        };
        let mut read = if self.can_import() {
            read_block(self.get_position()).await
        } else {
            None
        };
        while let Some(cached) = &read
            && self.may_import(cached)
            && !interrupt.is_cancelled()
        {
            let (position, started_at) = (self.get_position(), Instant::now());
            let slices = &cached.slices()[position % BLOCK_TOKENS / SLICE_TOKENS..];
            // Flash reads the next block while the engine decodes this one.
            let import = async {
                let result =
                    (self.import_slices(layout.tokens(), slices, cached.provenance())).await;
                self.goal.set_activity(PromptActivity::FlashRead);
                result
            };
            let (token_count, next_read) =
                futures::join!(import, read_block(cached.id().token_range().end));
            self.sources.local_tokens += token_count?;
            self.pad_saved_time(cached.id(), position, started_at);
            (read, has_imported) = (next_read, true);
        }
        self.read_timeout = *read_timeout.lock();
        self.goal.set_activity(PromptActivity::Other);
        Ok(has_imported)
    }

    /// Imports the common part of `similar_block` once the position is in it. Returns whether it tried.
    async fn import_similar_block(&mut self) -> Result<bool, EngineError> {
        let position = self.get_position();
        let is_reached = |similar: &mut SimilarBlock| similar.id.token_range().start <= position;
        let Some(similar) = self.similar_block.take_if(is_reached) else {
            return Ok(false);
        };
        let end = similar.common_end.min(self.get_import_limit());
        // Fewer tokens are not worth a read.
        if self.has_import_failed || position + SLICE_TOKENS > end {
            return Ok(false);
        }
        let read_timeout = Mutex::new(self.read_timeout);
        let read = self
            .prefiller
            .cache
            .read_cached_block(&similar.id, ReadPriority::Prompt);
        let read = async { self.interrupt.run_until_cancelled(read).await? };
        self.goal.set_activity(PromptActivity::FlashRead);
        let block = read_within_timeout(&read_timeout, read).await;
        self.goal.set_activity(PromptActivity::Other);
        self.read_timeout = read_timeout.into_inner();
        if let Some(block) = block {
            let start = similar.id.token_range().start;
            let indexes = (position - start) / SLICE_TOKENS..(end - start).div_ceil(SLICE_TOKENS);
            self.import_slices(
                &similar.tokens,
                &block.slices()[indexes],
                block.provenance(),
            )
            .await?;
            if !self.has_import_failed {
                self.sequence.truncate(end).await?;
                self.sources.local_tokens += end - position;
            }
        }
        Ok(true)
    }

    /// Appends decoded blocks until position `end` is reached, and returns whether there were any.
    /// A background job uses none: its duration would tell other boxes what this household uses.
    async fn append_decoded_blocks(&mut self, end: usize) -> Result<bool, EngineError> {
        let (start, cache) = (self.get_position(), &self.prefiller.cache);
        while self.get_position() < end
            && !(self.goal.is_template() || self.has_import_failed || self.interrupt.is_cancelled())
            && let Some(id) = cache.find_cached_block(self.layout, self.get_position())
            && self
                .sequence
                .append_decoded_block(self.layout.tokens(), &id)
                .await?
        {
            self.truncate_to_import_limit().await?;
        }
        self.sources.local_tokens += self.get_position() - start;
        Ok(self.get_position() > start)
    }

    /// Hides the time that the import of a pasted block from `start` on has saved.
    fn pad_saved_time(&self, id: &BlockId, start: usize, started_at: Instant) {
        let (env, end) = (&self.prefiller.env, self.get_position());
        if is_pasted_block(self.layout, id) {
            let token_count = self
                .prefiller
                .cache
                .count_missing_tokens(self.layout, start..end);
            let compute_time_s = token_count as f64 / env.get_prefill_tokens_per_s();
            let compute_time = Duration::from_secs_f64(compute_time_s);
            env.padding
                .add_time(compute_time.saturating_sub(started_at.elapsed()));
        }
    }

    /// A box signs the result of a background job, so that must be its own work.
    fn may_import(&self, block: &VerifiedBlock) -> bool {
        let provenance = block.provenance();
        !self.has_import_failed && (provenance.is_local() || !self.goal.is_template())
    }

    async fn import_fetched_slices(&mut self, buffer: &ReorderBuffer) -> Result<bool, EngineError> {
        let position = self.get_position();
        let (slices, provenance) =
            buffer.take_run(position, self.prefiller.env.key_space.alignment_tokens);
        if slices.is_empty() || !self.can_import() || !self.prefiller.trust.is_trusted(&provenance)
        {
            return Ok(false);
        }
        let token_count = self
            .import_slices(self.layout.tokens(), &slices, &provenance)
            .await?;
        self.sources.fetched_tokens += token_count;
        Ok(true)
    }

    fn can_import(&self) -> bool {
        !self.has_import_failed && self.get_position() < self.get_import_limit()
    }

    /// Returns the number of added tokens. If the engine refuses the state, the prefill restarts at
    /// position 0.
    async fn import_slices(
        &mut self,
        tokens: &[Token],
        slices: &[VerifiedSlice],
        provenance: &Provenance,
    ) -> Result<usize, EngineError> {
        let position = self.get_position();
        let started_at = tokio::time::Instant::now();
        self.goal.set_activity(PromptActivity::Import);
        let result = self.sequence.import(tokens, slices, provenance).await;
        self.goal.set_activity(PromptActivity::Other);
        if let Err(error) = result {
            tracing::warn!("cannot import state at token {position}; recomputing: {error}");
            (self.has_import_failed, self.sources) = (true, TokenSources::default());
            self.sequence.erase_state().await?;
            return Ok(0);
        }
        (self.prefiller.import_meter.lock()).record_import(slices, started_at.elapsed());
        Ok(self.truncate_to_import_limit().await? - position)
    }

    /// Computes up to the next available state. While slices may arrive, a step covers half of the
    /// way to them, and at most a batch.
    async fn compute_step(&mut self, buffer: &ReorderBuffer) -> Result<(), EngineError> {
        let (tokens, position) = (self.layout.tokens(), self.get_position());
        let env = &self.prefiller.env;
        let limit = buffer.find_step_limit(position, env.get_prefill_tokens_per_s());
        let step_tokens = match buffer.is_open() {
            true => ((limit - position) / 2)
                .min(env.model_info.prefill_batch_tokens)
                .max(env.model_info.prefill_step_tokens),
            false => BLOCK_TOKENS,
        };
        // A step that an interruption may have to wait for is not extended to the end.
        let max_end = self.get_import_limit() + usize::from(self.max_step_tokens <= SLICE_TOKENS);
        let end = (self.find_step_end(step_tokens).min(limit))
            .checked_next_multiple_of(env.key_space.alignment_tokens)
            .filter(|end| *end < max_end)
            .unwrap_or(tokens.len());
        let interrupt = self.interrupt.child_token();
        buffer.start_step(position..end, &interrupt);
        if let Some(goal) = self.goal.as_prompt() {
            *goal.step.lock() = (position..end, Instant::now());
            goal.monitor.start_step(position..end);
        }
        if let Some(goal) = self.goal.as_prompt().filter(|_| end == tokens.len()) {
            self.sequence.set_sampling(goal.sampling).await?;
        }
        let deferral_delay = self.plan_disk_deferral(position..end);
        let disk = &self.prefiller.env.platform.disk;
        // The next read defers the disk again before any queued operation can start.
        let defer_disk = async {
            let delay = deferral_delay?;
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let mut deferral = disk.defer_queued_operations();
            deferral.resume_uploads();
            std::future::pending::<Option<Infallible>>().await
        };
        tokio::select! {
            biased;
            Some(never) = defer_disk => match never {},
            result = self.sequence.prefill(&tokens[..end], &interrupt) => result?,
        };
        if let Some(goal) = self.goal.as_prompt() {
            goal.monitor.finish_step(self.get_position());
        }
        self.sources.computed_tokens += self.get_position() - position;
        Ok(())
    }

    /// Returns when background disk operations should pause during `step`, if a prompt reads a block
    /// after it. The prompt would else wait for an operation in flight after each computed gap.
    fn plan_disk_deferral(&self, step: Range<usize>) -> Option<Duration> {
        self.goal.as_prompt()?;
        if !step.end.is_multiple_of(BLOCK_TOKENS) || step.end >= self.get_import_limit() {
            return None;
        }
        (self
            .prefiller
            .cache
            .find_cached_block(self.layout, step.end))
        .filter(|id| !is_pasted_block(self.layout, id))?;
        let step_time_s = step.len() as f64 / self.prefiller.env.get_prefill_tokens_per_s();
        Some(Duration::from_secs_f64(step_time_s).saturating_sub(DISK_DEFERRAL_LEAD_TIME))
    }

    /// State holds no logits, so a prompt's last token is always computed.
    fn get_import_limit(&self) -> usize {
        self.prefiller
            .env
            .key_space
            .align_down(self.layout.tokens().len() - usize::from(self.goal.as_prompt().is_some()))
    }

    async fn truncate_to_import_limit(&mut self) -> Result<usize, EngineError> {
        if self.get_position() > self.get_import_limit() {
            self.sequence.truncate(self.get_import_limit()).await?;
        }
        Ok(self.get_position())
    }

    fn get_position(&self) -> usize {
        self.sequence.tokens().len()
    }
}

impl Prefiller {
    pub fn get_import_s_per_token(&self) -> f64 {
        (self.import_meter.lock().get_s_per_token())
            .unwrap_or(self.env.model_info.import_s_per_token)
    }
}

/// Deducts the duration of `read` from `read_timeout` if it returns no block.
async fn read_within_timeout(
    read_timeout: &Mutex<Duration>,
    read: impl Future<Output = Option<VerifiedBlock>>,
) -> Option<VerifiedBlock> {
    let (duration, started_at) = (*read_timeout.lock(), Instant::now());
    let block = timeout(duration, read).await.ok().flatten();
    if block.is_none() {
        *read_timeout.lock() = duration.saturating_sub(started_at.elapsed());
    }
    block
}

/// Whether `id` is a template's block, although `layout` has its text as private.
fn is_pasted_block(layout: &Layout, id: &BlockId) -> bool {
    id.scope == Scope::Shared && id.token_range().end > layout.boundaries().count_shared_tokens()
}
