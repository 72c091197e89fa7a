//! Work for an idle engine. Every job computes a template without fetched state, so each one also
//! audits the cached blocks of that template, and may sign the result.

use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::attestation::Provenance;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::digest::Digest;
use kvmesh_core::key::BlockId;
use kvmesh_core::layout::Layout;
use kvmesh_core::trace::Event;
use kvmesh_engine::EngineError;
use kvmesh_platform::ReadPriority;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::background::budgets::BackgroundBudgets;
use crate::cache::{BlockCache, WriteRequest};
use crate::demand::advertisements::Advertisements;
use crate::environment::Environment;
use crate::prompt::prefill::{Goal, Prefill, Prefiller};
use crate::scheduling::jobs::{BackgroundJob, Purpose};
use crate::scheduling::sequence::EngineSequence;
use crate::templates::TemplateRegistry;
use crate::trust::Trust;

/// After a start, the verification of the stored blocks has the card to itself for the catalogs' deadline.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(30);
/// A template that is in demand for longer has been advertised with its use count, and copied.
const TREND_RETENTION_TIME: Duration = Duration::from_secs(300);

#[derive(new)]
pub struct JobRunner {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    trust: Arc<Trust>,
    cache: Arc<BlockCache>,
    budgets: Arc<BackgroundBudgets>,
    prefiller: Arc<Prefiller>,
    advertisements: Arc<Advertisements>,
    #[new(value = "Instant::now()")]
    start_time: Instant,
}

impl JobRunner {
    /// Returns `false` if the job was interrupted and must run again.
    pub async fn run_background_job(
        &self,
        sequence: &mut EngineSequence,
        job: &BackgroundJob,
        interrupt: &CancellationToken,
    ) -> Result<bool, EngineError> {
        let deadline = self.start_time + VERIFICATION_TIMEOUT;
        if Instant::now() < deadline {
            let verification = timeout_at(deadline, self.env.store.wait_until_verified());
            if interrupt.run_until_cancelled(verification).await.is_none() {
                return Ok(false);
            }
        }
        let (layout, version) = (
            &job.layout,
            job.template.as_ref().map(|template| template.version),
        );
        let is_allowed = match job.purpose {
            Purpose::Replica => self.budgets.has_replica_budget(),
            Purpose::Trending => self.budgets.has_trending_budget(),
            Purpose::Published if !self.can_use_result(job) => false,
            Purpose::Published | Purpose::Verification | Purpose::Attestation => {
                self.budgets.has_attestation_budget()
            }
        };
        let is_withdrawn =
            || version.is_some_and(|version| self.templates.library().is_withdrawn(&version.id));
        if !is_allowed || is_withdrawn() {
            return Ok(true);
        }
        if job.purpose == Purpose::Trending {
            // Staged copies fill most of the tier, and would displace these blocks at once (P281).
            let retention =
                (self.cache.lock_memory_tier()).retain_trending_blocks(&layout.list_blocks());
            self.env.platform.spawn(async move {
                sleep(TREND_RETENTION_TIME).await;
                drop(retention);
            });
        }
        let started_at = Instant::now();
        let mut correct_sources = Provenance::default();
        self.compute_blocks(sequence, job, &mut correct_sources, interrupt)
            .await?;
        let duration_s = self
            .env
            .limit_compute_time_s(started_at.elapsed(), layout.tokens().len());
        self.budgets.charge_compute(duration_s);
        *job.compute_time_s.lock() += duration_s;
        self.env.lock_status().background_compute_s += duration_s;
        self.env
            .record_event(Event::BackgroundCompute { duration_s });
        if sequence.tokens().len() < layout.tokens().len() || interrupt.is_cancelled() {
            // The planner decides again whether a copy is worth finishing.
            return Ok(job.purpose == Purpose::Replica);
        }

        let mut digests = Vec::new();
        for id in layout.list_blocks() {
            let audit = self.audit_block(sequence, job, id, &mut correct_sources, interrupt);
            let Some(digest) = audit.await? else {
                return Ok(false);
            };
            digests.push((id.key, digest));
        }
        if let Some(template) = job.template.as_ref().filter(|_| self.env.policy.attests) {
            self.trust.sign_template(template, digests);
            self.advertisements
                .apply_advertised_attestations(template.version);
        }
        let mut ids = layout.list_blocks();
        ids.retain(|id| !job.omitted_blocks.contains(&id.key.to_key_hash()));
        let blocks = sequence.cache_selected_blocks(ids).await?;
        if is_withdrawn() || matches!(job.purpose, Purpose::Trending | Purpose::Verification) {
            sequence.discard_deferred_blocks();
        } else if version.is_some_and(|version| self.trust.is_trusted_for(version.anchor)) {
            // The origin's copy is the first, so it waits for no neighbor's.
            self.cache.request_write(WriteRequest {
                blocks,
                is_background: true,
                template_use: None,
            });
        } else {
            sequence.stage_blocks(blocks);
        }
        Ok(true)
    }

    /// Whether the write budget allows the job's missing blocks, or the mesh needs its signature.
    fn can_use_result(&self, job: &BackgroundJob) -> bool {
        let needs_signature = job.template.as_ref().is_some_and(|template| {
            self.trust.is_origin(template)
                && self
                    .trust
                    .get_signed_certificate(template.version)
                    .is_none()
        });
        let missing_bytes: usize = (job.layout.list_blocks().iter())
            .filter(|id| !self.cache.is_held(id))
            .map(|id| usize::from(id.token_count) * self.env.model_info.state_bytes_per_token)
            .sum();
        needs_signature || missing_bytes as u64 <= self.budgets.count_writable_bytes()
    }

    /// Caches or audits each block as soon as it is computed, so that an interruption loses less
    /// than a block.
    async fn compute_blocks(
        &self,
        sequence: &mut EngineSequence,
        job: &BackgroundJob,
        correct_sources: &mut Provenance,
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        let layout = &job.layout;
        let mut ids = layout.list_blocks();
        ids.pop();
        for id in ids.into_iter().filter(BlockId::is_full) {
            let read = self.cache.read_cached_block(&id, ReadPriority::Background);
            let Some(cached) = interrupt.run_until_cancelled(read).await else {
                return Ok(());
            };
            if cached.is_some_and(|block| block.provenance().is_local()) {
                continue;
            }
            let end = id.token_range().end;
            let tokens = layout.tokens()[..end].to_vec();
            let step = Layout::new(&self.env.key_space, tokens, layout.boundaries());
            Prefill::new(&self.prefiller, sequence, &step, Goal::Template, interrupt)
                .run_locally()
                .await?;
            if interrupt.is_cancelled() {
                return Ok(());
            }
            self.audit_block(sequence, job, id, correct_sources, interrupt)
                .await?;
        }
        Prefill::new(&self.prefiller, sequence, layout, Goal::Template, interrupt)
            .run_locally()
            .await
    }

    /// Call this when `sequence` holds block `id`, computed without fetched state. Replaces a cached
    /// copy that rests on other boxes with the engine's, and reports it if it differs.
    /// Returns the block's digest, or `None` if `interrupt` was cancelled.
    async fn audit_block(
        &self,
        sequence: &mut EngineSequence,
        job: &BackgroundJob,
        id: BlockId,
        correct_sources: &mut Provenance,
        interrupt: &CancellationToken,
    ) -> Result<Option<Digest>, EngineError> {
        assert!(sequence.get_provenance(usize::MAX).is_local());
        let read = self.cache.read_cached_block(&id, ReadPriority::Background);
        let Some(cached) = interrupt.run_until_cancelled(read).await else {
            return Ok(None);
        };
        let block = match &cached {
            Some(cached) if cached.provenance().is_local() => cached.clone(),
            _ => sequence.export_block(id).await?,
        };
        let digest = block.header().compute_payload_digest();
        // A fetched header names exactly its signers and its producer, unlike a cached block.
        self.trust
            .audit_headers(&job.fetched_headers, id.key, digest);
        if cached.is_none()
            && self.env.store.get(&id.key).is_some()
            && self.trust.blocklist().is_loaded()
        {
            // The saved block rests on an unknown signer.
            let replacement = interrupt.run_until_cancelled(self.replace_block(&block));
            return Ok(replacement.await.map(|()| digest));
        }
        if let Some(cached) = cached.filter(|cached| !cached.provenance().is_local()) {
            self.env.lock_status().audited_block_count += 1;
            let is_correct = cached.header().compute_payload_digest() == digest;
            if is_correct {
                correct_sources.merge(cached.provenance());
            } else {
                self.trust
                    .report_wrong_block(&cached, digest, correct_sources);
            }
            let replacement = async {
                match is_correct {
                    true => self.replace_block(&block).await,
                    false => self.cache.remove_cached_block(&id).await,
                }
            };
            if interrupt.run_until_cancelled(replacement).await.is_none() {
                return Ok(None);
            }
        }
        if !self.cache.is_cached(&id) {
            self.cache.lock_memory_tier().insert(block);
        }
        Ok(Some(digest))
    }

    /// Replaces the equal copies of `block`. A saved one is on flash throughout.
    async fn replace_block(&self, block: &VerifiedBlock) {
        let (key, store) = (block.id().key, &self.env.store);
        if store.get(&key).is_none() {
            return self.cache.lock_memory_tier().insert(block.clone());
        }
        let size_bytes = store.compute_size_bytes(block);
        if size_bytes > self.budgets.count_writable_bytes() {
            return;
        }
        self.budgets.charge_write(size_bytes);
        self.env.lock_status().flash_written_bytes += size_bytes;
        if let Err(error) = store.replace(block).await {
            tracing::warn!("cannot replace block {key:?}: {error}");
            self.env.lock_status().failed_save_count += 1;
        }
    }
}
