//! Work for an idle engine. Every job computes a template without fetched state, so each one also
//! audits the cached blocks of that template, and may sign the result.

use std::sync::Arc;

use kvmesh_core::attestation::{Certificate, DigestList};
use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::key::BlockId;
use kvmesh_core::layout::Layout;
use kvmesh_core::trace::Event;
use kvmesh_engine::EngineError;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::cache::BACKGROUND_WRITE_LIMIT;
use crate::context::Context;
use crate::prefill::{Goal, Prefill};
use crate::shared::Shared;
use crate::templates::Template;
use crate::transfer::AcceptedHeader;
use crate::trust::audit_cached_blocks;

/// In seconds of engine time: at most 9.1 % of any day, and one job more.
const COMPUTE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 6000.0,
    refill_per_s: 0.021,
};
/// Any member can declare a template trending, and must not thereby prevent attestations.
const TRENDING_COMPUTE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 5700.0,
    ..COMPUTE_LIMIT
};
/// Copies stop earlier, so that attestations and urgent templates always find some budget left.
const REPLICA_COMPUTE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 5400.0,
    ..COMPUTE_LIMIT
};

/// In order of urgency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Published,
    /// Stays in memory until demand appears here, so that 600 copies cause no deltas.
    Trending,
    /// For another box. The copy reaches flash like any other, if it is worth that.
    Verification,
    /// Of a template that this box used or is trusted for.
    Attestation,
    Replica,
}

pub struct BackgroundJob {
    pub purpose: Purpose,
    layout: Layout,
    /// `None` for a staged text, which no box serves yet.
    template: Option<Arc<Template>>,
    /// Audited even if their blocks were not cached.
    pub fetched_headers: Vec<Arc<AcceptedHeader>>,
    /// Fires when the job has ended or was dropped.
    completion: Option<DropGuard>,
}

impl BackgroundJob {
    pub fn new(purpose: Purpose, template: Arc<Template>) -> Self {
        Self {
            purpose,
            layout: template.layout.clone(),
            template: Some(template),
            fetched_headers: Vec::new(),
            completion: None,
        }
    }

    pub fn is_duplicate(&self, other: &Self) -> bool {
        other.completion.is_none()
            && other.fetched_headers.is_empty()
            && self.purpose == other.purpose
            && self.layout.tokens() == other.layout.tokens()
    }
}

impl Shared {
    /// Queues the published templates that this box should hold but does not. With
    /// `includes_unsigned`, also those that it holds without a certificate.
    pub fn queue_published_jobs(&self, includes_unsigned: bool) {
        let pinned_blocks = self.update_pinned_blocks();
        let is_missing =
            |id: &BlockId| pinned_blocks.contains(&id.key.to_key_hash()) && !self.is_held(id);
        for text in self.get_published_texts() {
            // A text that only extends a pinned one is left to the planner.
            let is_missing = self.policy.precomputes_published
                && text.blocks.iter().any(is_missing)
                && (pinned_blocks.contains(&text.get_anchor())
                    || self
                        .published
                        .lock()
                        .find_base(text.text.strip_suffix(|_| true).unwrap_or(""))
                        .is_none_or(|base| !base.blocks.iter().any(is_missing)));
            let may_be_unsigned =
                includes_unsigned && self.policy.attests && self.is_held(text.get_last_block());
            if !is_missing && !may_be_unsigned {
                continue;
            }
            let template = self.resolve_published(text.get_anchor());
            let is_unsigned = (template.as_ref())
                .is_some_and(|template| self.library.get_certificate(template.version).is_none());
            if let Some(layout) = self
                .lay_out_text(&text.text)
                .filter(|_| is_missing || is_unsigned)
            {
                self.work.push_background_job(BackgroundJob {
                    purpose: Purpose::Published,
                    layout,
                    template,
                    fetched_headers: Vec::new(),
                    completion: None,
                });
            }
        }
    }

    /// Returns when this box has computed and signed `template`, or has skipped the job.
    pub async fn run_job(&self, purpose: Purpose, template: Arc<Template>) {
        let completion = CancellationToken::new();
        self.work.push_background_job(BackgroundJob {
            completion: Some(completion.clone().drop_guard()),
            ..BackgroundJob::new(purpose, template)
        });
        completion.cancelled().await;
    }

    fn has_compute_budget(&self, limit: BudgetLimit) -> bool {
        let budget = self.cache.history.lock().background_compute;
        !budget.is_exhausted(limit, self.get_uptime_s())
    }

    pub fn has_attestation_budget(&self) -> bool {
        self.has_compute_budget(COMPUTE_LIMIT)
    }

    pub fn has_replica_budget(&self) -> bool {
        let writes = self.cache.history.lock().background_writes;
        self.has_compute_budget(REPLICA_COMPUTE_LIMIT)
            && !writes.is_exhausted(BACKGROUND_WRITE_LIMIT, self.get_uptime_s())
    }

    fn sign_template(&self, template: &Template, mut digests: DigestList) {
        let version = template.version;
        digests.retain(|(key, _)| template.chain.iter().any(|id| id.key == *key));
        let mut certificate = Certificate::new(digests);
        certificate.sign(&self.key_pair);
        (self.library).insert_text(version.id, &template.text, false, self.get_uptime_s());
        self.store_certificate(version, certificate);
        self.apply_advertised_attestations(version);
    }
}

/// Returns `false` if the job was interrupted and must run again.
pub async fn run_background_job(
    shared: &Arc<Shared>,
    context: &mut Context,
    job: &BackgroundJob,
    interrupt: &CancellationToken,
) -> Result<bool, EngineError> {
    let (layout, version) = (
        &job.layout,
        job.template.as_ref().map(|template| template.version),
    );
    let is_allowed = match job.purpose {
        Purpose::Replica => shared.has_replica_budget(),
        Purpose::Trending => shared.has_compute_budget(TRENDING_COMPUTE_LIMIT),
        Purpose::Published | Purpose::Verification | Purpose::Attestation => {
            shared.has_attestation_budget()
        }
    };
    let is_withdrawn = || version.is_some_and(|version| shared.library.is_withdrawn(&version.id));
    if !is_allowed || is_withdrawn() {
        return Ok(true);
    }
    let started_at = Instant::now();
    Prefill::new(shared, context, layout, Goal::Template, interrupt)
        .run_locally()
        .await?;
    let duration_s = started_at.elapsed().as_secs_f64();
    shared.cache.history.lock().background_compute.spend(
        COMPUTE_LIMIT,
        duration_s,
        shared.get_uptime_s(),
    );
    shared.status.lock().background_compute_s += duration_s;
    shared.record_event(Event::BackgroundCompute { duration_s });
    if context.tokens().len() < layout.tokens().len() {
        // A copy is planned and charged again, because its state is probably lost.
        return Ok(job.purpose == Purpose::Replica);
    }

    let Some(digests) = audit_cached_blocks(shared, context, layout, interrupt).await? else {
        return Ok(false);
    };
    shared.audit_headers(&job.fetched_headers, &digests);
    if let Some(template) = job.template.as_ref().filter(|_| shared.policy.attests) {
        shared.sign_template(template, digests);
    }
    let blocks = context.cache_blocks(shared, layout).await?;
    if is_withdrawn() || matches!(job.purpose, Purpose::Trending | Purpose::Verification) {
        context.discard_deferred_blocks();
    } else if !blocks.is_empty() {
        shared.cache.stage_blocks(blocks);
    }
    Ok(true)
}
