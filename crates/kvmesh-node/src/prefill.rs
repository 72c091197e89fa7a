//! Brings the engine to the end of a token sequence from the cache, from peers and by computing.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::attestation::Provenance;
use kvmesh_core::block::{SLICE_TOKENS, VerifiedBlock, VerifiedSlice};
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_core::layout::Layout;
use kvmesh_core::trace::{Event, LookupId};
use kvmesh_engine::{EngineError, Sampling};
use kvmesh_platform::{Deferral, ReadPriority};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::context::Context;
use crate::shared::Shared;
use crate::transfer::{AcceptedHeader, Inbox};
use crate::{FetchMode, TokenSources};

/// A failing card can block a read for minutes. A working one takes under a second.
const BLOCK_READ_TIMEOUT: Duration = Duration::from_secs(5);

/// What a prompt adds to the prefill of background work.
#[derive(Clone, Copy)]
pub struct PromptGoal<'a> {
    pub lookup_id: LookupId,
    pub sampling: &'a Sampling,
}

pub struct Prefill<'a> {
    pub shared: &'a Arc<Shared>,
    pub context: &'a mut Context,
    pub layout: &'a Layout,
    pub goal: Option<PromptGoal<'a>>,
    pub interrupt: &'a CancellationToken,
    pub sources: TokenSources,
    /// State was unusable or flash timed out, so all remaining tokens are computed.
    pub has_import_failed: bool,
    /// Ends after the first run of cached blocks.
    pub disk_deferral: Option<Deferral>,
}

impl Prefill<'_> {
    /// Uses the local cache and the engine alone.
    pub async fn run_locally(&mut self) -> Result<(), EngineError> {
        self.restore_prefix().await?;
        self.advance_to_end(&Inbox::new_closed()).await
    }

    /// Also uses the slices of a fetch, and ends that. Returns the headers of the fetched blocks.
    pub async fn run_with_inbox(
        &mut self,
        inbox: &Inbox,
    ) -> Result<Vec<Arc<AcceptedHeader>>, EngineError> {
        self.restore_prefix().await?;
        if self.get_position() >= self.layout.boundaries().count_shared_tokens() {
            inbox.close();
        }
        inbox.start(self.get_position());
        if self.shared.policy.fetch_mode == FetchMode::Sequential {
            inbox.wait_until_closed().await;
        }
        self.advance_to_end(inbox).await?;
        Ok(inbox.finish())
    }

    async fn restore_prefix(&mut self) -> Result<(), EngineError> {
        self.context
            .keep_prefix(self.shared, self.layout, self.goal.is_none())
            .await?;
        self.sources.local_tokens = self.truncate_to_import_limit().await?;
        self.import_cached_blocks().await?;
        Ok(())
    }

    async fn advance_to_end(&mut self, inbox: &Inbox) -> Result<(), EngineError> {
        let mut is_computing = false;
        while self.get_position() < self.layout.tokens().len() && !self.interrupt.is_cancelled() {
            // Inside a block that is being computed, the cache has nothing new.
            let may_be_cached = !is_computing || self.get_position().is_multiple_of(BLOCK_TOKENS);
            if (may_be_cached && self.import_cached_blocks().await?)
                || self.import_fetched_slices(inbox).await?
            {
                is_computing = false;
                continue;
            }
            if let Some(goal) = self
                .goal
                .filter(|_| inbox.take_abandoned_flag() || !is_computing)
            {
                self.shared.record_event(Event::ComputeStarted {
                    lookup_id: goal.lookup_id,
                });
            }
            is_computing = true;
            self.compute_step(inbox).await?;
        }
        Ok(())
    }

    /// Returns whether it imported any. A prompt has the disk to itself until the last of them.
    async fn import_cached_blocks(&mut self) -> Result<bool, EngineError> {
        let disk = &self.shared.platform.disk;
        let _deferral = (self.disk_deferral.take())
            .or_else(|| self.goal.map(|_| disk.defer_queued_operations()));
        let mut has_imported = false;
        while self.import_cached_block().await? {
            has_imported = true;
        }
        Ok(has_imported)
    }

    async fn import_cached_block(&mut self) -> Result<bool, EngineError> {
        let position = self.get_position();
        let id = self
            .can_import()
            .then(|| self.shared.find_cached_block(self.layout, position));
        let Some(id) = id.flatten() else {
            return Ok(false);
        };
        let priority = match self.goal {
            Some(_) => ReadPriority::Prompt,
            None => ReadPriority::Background,
        };
        let read = self.shared.read_cached_block(&id, priority);
        let read = self.interrupt.run_until_cancelled(read);
        let Ok(cached) = timeout(BLOCK_READ_TIMEOUT, read).await else {
            tracing::warn!("flash returned no block within {BLOCK_READ_TIMEOUT:?}; computing");
            self.has_import_failed = true;
            return Ok(false);
        };
        let Some(cached) = cached.flatten().filter(|block| self.may_import(block)) else {
            return Ok(false);
        };
        let slices = &cached.slices()[position % BLOCK_TOKENS / SLICE_TOKENS..];
        let token_count = self.import_slices(slices, cached.provenance()).await?;
        self.sources.local_tokens += token_count;
        Ok(true)
    }

    /// A box signs the result of a background job, so that must be its own work.
    fn may_import(&self, block: &VerifiedBlock) -> bool {
        let provenance = block.provenance();
        !self.has_import_failed && (provenance.is_local() || self.goal.is_some())
    }

    async fn import_fetched_slices(&mut self, inbox: &Inbox) -> Result<bool, EngineError> {
        let position = self.get_position();
        let (slices, provenance) = inbox.take_run(position, self.shared.key_space.alignment_tokens);
        if slices.is_empty() || !self.can_import() || !self.shared.is_trusted(&provenance) {
            return Ok(false);
        }
        let token_count = self.import_slices(&slices, &provenance).await?;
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
        slices: &[VerifiedSlice],
        provenance: &Provenance,
    ) -> Result<usize, EngineError> {
        let (tokens, position) = (self.layout.tokens(), self.get_position());
        let started_at = tokio::time::Instant::now();
        if let Err(error) = self.context.import(tokens, slices, provenance).await {
            tracing::warn!("cannot import state at token {position}; recomputing: {error}");
            (self.has_import_failed, self.sources) = (true, TokenSources::default());
            self.context.erase_state().await?;
            return Ok(0);
        }
        (self.shared.import_meter.lock()).record_import(slices, started_at.elapsed());
        Ok(self.truncate_to_import_limit().await? - position)
    }

    /// Computes a short step while slices may arrive, and otherwise up to the next available state.
    async fn compute_step(&mut self, inbox: &Inbox) -> Result<(), EngineError> {
        let (tokens, position) = (self.layout.tokens(), self.get_position());
        let alignment = self.shared.key_space.alignment_tokens;
        let step_tokens = if inbox.is_open() {
            self.shared.model_info.prefill_step_tokens
        } else {
            BLOCK_TOKENS
        };
        let end = (position + 1)
            .next_multiple_of(step_tokens)
            .min(inbox.find_next_start(position));
        let end = end
            .checked_next_multiple_of(alignment)
            .filter(|end| *end < self.get_import_limit())
            .unwrap_or(tokens.len());
        let interrupt = self.interrupt.child_token();
        inbox.start_step(position..end, &interrupt);
        if let Some(goal) = self.goal.filter(|_| end == tokens.len()) {
            self.context.set_sampling(goal.sampling).await?;
        }
        self.context
            .prefill(self.shared, &tokens[..end], &interrupt)
            .await?;
        self.sources.computed_tokens += self.get_position() - position;
        Ok(())
    }

    /// State holds no logits, so a prompt's last token is always computed.
    fn get_import_limit(&self) -> usize {
        self.shared
            .key_space
            .align_down(self.layout.tokens().len() - usize::from(self.goal.is_some()))
    }

    async fn truncate_to_import_limit(&mut self) -> Result<usize, EngineError> {
        if self.get_position() > self.get_import_limit() {
            self.context.truncate(self.get_import_limit()).await?;
        }
        Ok(self.get_position())
    }

    fn get_position(&self) -> usize {
        self.context.tokens().len()
    }
}
