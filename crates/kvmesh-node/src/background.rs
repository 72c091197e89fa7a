//! Work for an idle engine. Every job computes a template from audited state alone.

use std::sync::Arc;

use kvmesh_core::block::{VerifiedBlock, VerifiedHeader};
use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::key::{BlockId, Scope};
use kvmesh_core::layout::Layout;
use kvmesh_core::template::TemplateId;
use kvmesh_core::trace::{Event, LookupId};
use kvmesh_engine::EngineError;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::TokenSources;
use crate::cache::{BACKGROUND_WRITE_LIMIT, Offer};
use crate::context::Context;
use crate::prefill::Prefill;
use crate::shared::Shared;

/// In seconds of engine time: at most 9.1 % of any day, and one job more.
const COMPUTE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 1800.0,
    refill_per_s: 0.07,
};
/// Any member can declare a template trending, and must not thereby prevent audits.
const TRENDING_COMPUTE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 1500.0,
    ..COMPUTE_LIMIT
};
/// Copies stop earlier, so that audits and urgent templates always find some budget left.
const REPLICA_COMPUTE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 1200.0,
    ..COMPUTE_LIMIT
};

pub enum Purpose {
    Published,
    /// Stays in memory until demand appears here, so that 600 copies cause no deltas.
    Trending,
    /// Checks fetched state, which may then be saved.
    Audit {
        headers: Vec<VerifiedHeader>,
        template_use: Option<(TemplateId, LookupId)>,
    },
    Replica(TemplateId),
}

/// Lower is more urgent.
pub type Priority = u8;

pub struct BackgroundJob {
    pub layout: Layout,
    pub purpose: Purpose,
}

impl BackgroundJob {
    pub fn get_priority(&self) -> Priority {
        match self.purpose {
            Purpose::Published => 0,
            Purpose::Trending => 1,
            Purpose::Audit { .. } => 2,
            Purpose::Replica(_) => 3,
        }
    }

    pub fn is_duplicate(&self, other: &Self) -> bool {
        !matches!(self.purpose, Purpose::Audit { .. })
            && self.get_priority() == other.get_priority()
            && self.layout.tokens() == other.layout.tokens()
    }
}

impl Shared {
    /// Queues the published templates that this box should hold or vouch for, but does not.
    pub fn queue_published_jobs(&self) {
        let pinned_blocks = self.list_precomputed_blocks();
        let is_missing =
            |id: &BlockId| pinned_blocks.contains(id) && self.store.get(&id.key).is_none();
        for published in self.get_published_texts().iter() {
            if published.blocks.iter().any(is_missing) || self.owes_digest_list(&published.blocks) {
                self.work.push_background_job(BackgroundJob {
                    layout: published.layout.clone(),
                    purpose: Purpose::Published,
                });
            }
        }
    }

    fn has_compute_budget(&self, limit: BudgetLimit) -> bool {
        let budget = self.cache.history.lock().background_compute;
        !budget.is_exhausted(limit, self.get_uptime_s())
    }

    pub fn has_replica_budget(&self) -> bool {
        let writes = self.cache.history.lock().background_writes;
        self.has_compute_budget(REPLICA_COMPUTE_LIMIT)
            && !writes.is_exhausted(BACKGROUND_WRITE_LIMIT, self.get_uptime_s())
    }
}

/// Returns `false` if the job was interrupted and must run again.
pub async fn run_background_job(
    shared: &Arc<Shared>,
    context: &mut Context,
    job: &BackgroundJob,
    interrupt: &CancellationToken,
) -> Result<bool, EngineError> {
    let layout = &job.layout;
    let is_allowed = match &job.purpose {
        // A neighbor may have saved a copy while the job was queued.
        Purpose::Replica(template_id) => {
            shared.has_replica_budget() && shared.is_replica_useful(template_id)
        }
        Purpose::Trending => shared.has_compute_budget(TRENDING_COMPUTE_LIMIT),
        Purpose::Published | Purpose::Audit { .. } => shared.has_compute_budget(COMPUTE_LIMIT),
    };
    if !is_allowed {
        return Ok(true);
    }
    let started_at = Instant::now();
    Prefill {
        shared,
        context,
        layout,
        goal: None,
        interrupt,
        sources: TokenSources::default(),
        has_import_failed: false,
        disk_deferral: None,
    }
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
        return Ok(false);
    }

    let mut offer = Offer {
        blocks: context.cache_blocks(shared, layout, &[]).await?,
        is_background: true,
        template_use: None,
    };
    match &job.purpose {
        Purpose::Published => {
            let ids = layout.list_shared_blocks();
            if shared.owes_digest_list(&ids) {
                let mut headers = Vec::new();
                for id in ids {
                    headers.push(context.export_block(shared, id).await?.header().clone());
                }
                shared.publish_digest_list(&headers);
                // The other boxes can fetch only what this one holds.
                shared.cache.history.lock().usage.start_prompt();
                shared.cache.history.lock().usage.record_blocks(layout);
            }
        }
        Purpose::Trending => {
            context.discard_deferred_blocks();
            return Ok(true);
        }
        Purpose::Audit {
            headers,
            template_use,
        } => {
            offer
                .blocks
                .extend(audit_headers(shared, context, layout, headers).await?);
            offer.template_use = *template_use;
        }
        Purpose::Replica(_) => {}
    }
    shared.cache.offer_blocks(offer);
    Ok(true)
}

/// Compares fetched `headers` with the engine's state. Returns the private blocks that passed.
async fn audit_headers(
    shared: &Shared,
    context: &mut Context,
    layout: &Layout,
    headers: &[VerifiedHeader],
) -> Result<Vec<VerifiedBlock>, EngineError> {
    let mut audited_blocks = Vec::new();
    for header in headers {
        let end = header.id.token_range().end;
        // The other headers belong to another template's audit.
        if end <= layout.tokens().len() && layout.derive_block(end) == header.id {
            let expected_digest = context
                .export_block(shared, header.id)
                .await?
                .header()
                .compute_payload_digest();
            let has_passed = expected_digest == header.compute_payload_digest();
            shared.status.lock().audited_block_count += 1;
            if !has_passed {
                shared.report_wrong_state(header, expected_digest);
            }
            audited_blocks.extend(shared.cache.memory.lock().settle_audit(header, has_passed));
        }
    }
    audited_blocks.retain(|block| block.id().scope == Scope::Private);
    Ok(audited_blocks)
}
