//! Decides when an idle box copies an advertised template, by computing it.
//!
//! Reviews are triggered by advertisements, never by a timer, so an idle mesh stays silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::budget::{Budget, BudgetLimit};
use kvmesh_core::template::{Advertisement, TemplateText, TemplateVersion, compute_rank};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::background::{BackgroundJob, Purpose};
use crate::cache::valuation::Valuation;
use crate::shared::Shared;

/// With each advertisement, this many other templates are reviewed, because the copies nearby change.
const EXTRA_REVIEW_COUNT: usize = 3;
/// The time for a saved copy to appear in its neighbors' summaries.
const SUMMARY_DELAY_S: f64 = 5.0;
/// A review waits for the running job, so that it decides on current summaries.
const BUSY_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Each copy costs a delta to every neighbor. After an edit of a base or an outage all boxes want
/// many copies at once, and without a limit their deltas and text pulls congest the mesh.
const JOB_BURST: f64 = 2.0;
/// At the reference budget. A larger cache has more to fill, up to [`MAX_JOBS_PER_S`].
const JOBS_PER_S: f64 = 0.003;
const MAX_JOBS_PER_S: f64 = 0.01;

#[derive(Default)]
pub struct ReviewSchedule {
    due_at: Mutex<BTreeMap<TemplateVersion, Instant>>,
    changed: Notify,
    job_budget: Mutex<Budget>,
}

impl Shared {
    pub fn handle_advertisement(
        &self,
        version: TemplateVersion,
        trending_text: Option<TemplateText>,
    ) {
        if !self.policy.replicates {
            return;
        }
        let template = trending_text.and_then(|text| self.resolve_template(Arc::new(text)));
        if let Some(template) = template.filter(|template| template.version == version)
            && let Some((advertiser, _)) = { self.demand.advertisements.lock().get(&version) }
            && self.admit_member_job(advertiser, template.layout.tokens().len())
        {
            self.work
                .push_background_job(BackgroundJob::new(Purpose::Trending, template));
        }
        let mut versions = self
            .demand
            .advertisements
            .lock()
            .take_next_for_review(EXTRA_REVIEW_COUNT);
        versions.push(version);
        for template in self.select_useful_templates(&versions) {
            let due_at = Instant::now() + self.compute_review_delay(&template);
            self.demand
                .reviews
                .due_at
                .lock()
                .entry(template.version)
                .or_insert(due_at);
            self.demand.reviews.changed.notify_one();
        }
    }

    fn get_job_limit(&self) -> BudgetLimit {
        BudgetLimit {
            burst: JOB_BURST,
            refill_per_s: (JOBS_PER_S * self.get_relative_budget().sqrt()).min(MAX_JOBS_PER_S),
        }
    }

    fn charge_jobs(&self, job_count: f64) {
        // Boxes that spent their bursts on the same event would otherwise resume at the same time.
        let cost = job_count + self.rng.lock().random_range(-0.5..0.5);
        (self.demand.reviews.job_budget.lock()).spend(
            self.get_job_limit(),
            cost,
            self.get_uptime_s(),
        );
    }

    pub fn is_replica_useful(&self, version: &TemplateVersion) -> bool {
        !self.select_useful_templates(&[*version]).is_empty()
    }

    fn select_useful_templates(&self, versions: &[TemplateVersion]) -> Vec<Arc<Advertisement>> {
        let valuation = Valuation::new(self);
        let stored_blocks = self.list_stored_key_hashes();
        let mut templates: Vec<_> = versions
            .iter()
            .filter_map(|id| Some(self.demand.advertisements.lock().get(id)?.1))
            .collect();
        templates.retain(|template| self.is_worth_computing(&valuation, template, &stored_blocks));
        templates
    }

    /// All boxes hear an advertisement at once, and each would copy it. Instead they go in stages of
    /// doubling size, by their rank among their neighbors, and see the earlier stages' copies.
    fn compute_review_delay(&self, template: &Advertisement) -> Duration {
        let own_rank = compute_rank(&template.version.id, &self.local_id());
        let neighbors = self.list_neighbor_rates();
        let earlier_count = neighbors
            .iter()
            .filter(|(id, _)| compute_rank(&template.version.id, id) < own_rank)
            .count();
        let token_count = template.token_count - template.published_token_count;
        let stage_s = f64::from(token_count) / self.get_prefill_tokens_per_s() + SUMMARY_DELAY_S;
        let stage = ((earlier_count + 1) as f64).log2();
        Duration::from_secs_f64(stage * stage_s + self.rng.lock().random_range(0.0..1.0))
    }

    async fn queue_replica(&self, version: TemplateVersion) -> Option<()> {
        let (source, template) = self.demand.advertisements.lock().get(&version)?;
        (self.has_replica_budget() && self.is_replica_useful(&version)).then_some(())?;
        self.admit_advertised_copy(source, &template)
            .then_some(())?;
        self.charge_jobs(1.0);
        // A neighbor with a copy probably has the text, and is several hops nearer than its advertiser.
        let holders: Vec<_> = template
            .key_hashes
            .iter()
            .flat_map(|key_hash| self.find_holders(*key_hash))
            .collect();
        let neighbor = self
            .list_neighbor_rates()
            .into_iter()
            .map(|(id, _)| id)
            .find(|id| holders.contains(id));
        let resolved = match self
            .obtain_template(neighbor.unwrap_or(source), version)
            .await
        {
            None if neighbor.is_some() => self.obtain_template(source, version).await?,
            resolved => resolved?,
        };
        self.work
            .push_background_job(BackgroundJob::new(Purpose::Replica, resolved));
        Some(())
    }
}

pub async fn run_replication(shared: Arc<Shared>) {
    let reviews = &shared.demand.reviews;
    // The budget is not saved, and a power cut must not grant every box a new burst.
    if shared.store.get_used_bytes() > 0 {
        shared.charge_jobs(JOB_BURST + 0.5);
    }
    loop {
        let Some(next_due_at) = reviews.due_at.lock().values().min().copied() else {
            reviews.changed.notified().await;
            continue;
        };
        if timeout_at(next_due_at, reviews.changed.notified())
            .await
            .is_ok()
        {
            continue;
        }
        if shared.work.has_background_job()
            || reviews
                .job_budget
                .lock()
                .is_exhausted(shared.get_job_limit(), shared.get_uptime_s())
        {
            tokio::time::sleep(BUSY_RETRY_INTERVAL).await;
            continue;
        }
        let due_ids: Vec<_> = reviews
            .due_at
            .lock()
            .iter()
            .filter(|(_, due_at)| **due_at <= Instant::now())
            .map(|(id, _)| *id)
            .collect();
        let get_use_count = |id: &TemplateVersion| {
            shared
                .demand
                .advertisements
                .lock()
                .get(id)
                .map_or(0, |(_, template)| template.use_count as u32)
        };
        if let Some(version) = due_ids.into_iter().max_by_key(get_use_count) {
            reviews.due_at.lock().remove(&version);
            shared.queue_replica(version).await;
        }
    }
}
