//! Computes the prefixes of the client profiles, when the engine has nothing else to do.
//!
//! Which of them a household uses reveals its devices. So every box prepares and keeps the same
//! ones, under private keys, and no packet concerns them. See journal/client-profiles.md.

pub mod plan;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::key::BlockKey;
use kvmesh_core::layout::Layout;
use kvmesh_core::trace::Event;
use kvmesh_engine::EngineError;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::plan::{Plan, PlanSource, PlannedBlock};
use crate::background::budgets::BackgroundBudgets;
use crate::cache::{BlockCache, WriteRequest};
use crate::environment::Environment;
use crate::household::Household;
use crate::prompt::prefill::{Goal, Prefill, Prefiller, SimilarBlock};
use crate::scheduling::sequence::EngineSequence;
use crate::scheduling::work_queue::WorkQueue;
use crate::status::ProfileStatus;
use crate::templates::TemplateRegistry;

/// A client answers a tool call within this time, and its prompt should still be in the engine then.
const IDLE_DELAY: Duration = Duration::from_secs(2);
/// For a preparation that waits for the background budget, or for the private salt.
const RETRY_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Default)]
struct State {
    /// `None` until the first one is tokenized.
    plan: Option<Arc<Plan>>,
    /// The blocks of the plan that the background budget has paid for.
    charged_keys: BTreeSet<BlockKey>,
    /// These are not computed again if flash refuses or loses them.
    offered_keys: BTreeSet<BlockKey>,
}

#[derive(new)]
pub struct ProfilePreparer {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    cache: Arc<BlockCache>,
    budgets: Arc<BackgroundBudgets>,
    work: Arc<WorkQueue>,
    prefiller: Arc<Prefiller>,
    household: Arc<Household>,
    #[new(default)]
    state: Mutex<State>,
    #[new(default)]
    log_changed: Notify,
}

impl ProfilePreparer {
    /// Call after the published texts were loaded.
    pub fn handle_log_change(&self) {
        self.log_changed.notify_one();
    }

    pub async fn run_planner(self: Arc<Self>) {
        let mut planned_inputs = None;
        loop {
            let sources = self.list_sources();
            // A template that extends a source's text can move the end of the shared tokens.
            let mut texts = self.templates.get_published_texts();
            texts.retain(|text| {
                (sources.iter()).any(|source| text.text.starts_with(&*source.template.text))
            });
            let inputs = Some((
                Vec::from_iter(sources.iter().map(|source| source.profile.clone())),
                Vec::from_iter(texts.iter().map(|text| (text.is_staged, text.text.clone()))),
            ));
            let has_sources = !sources.is_empty();
            if inputs != planned_inputs && (!has_sources || self.env.key_space.salt.get().is_some())
            {
                planned_inputs = inputs;
                self.adopt_plan(self.create_plan(sources).await);
            }
            if self.has_remaining_work() {
                self.work.wake_scheduler();
            }
            match has_sources {
                true => _ = timeout(RETRY_INTERVAL, self.log_changed.notified()).await,
                false => self.log_changed.notified().await,
            }
        }
    }

    fn list_sources(&self) -> Vec<PlanSource> {
        let mut sources = Vec::new();
        if !self.env.policy.precomputes_published {
            return sources;
        }
        for profile in self.templates.get_client_profiles() {
            let names = (profile.content.templates.iter())
                .flat_map(|name| [(false, name.clone()), (true, name.clone())]);
            let templates =
                names.filter_map(|name| self.templates.get_published_index().get(&name));
            sources.extend(templates.map(|template| PlanSource {
                profile: profile.clone(),
                template,
            }));
        }
        sources
    }

    async fn create_plan(&self, sources: Vec<PlanSource>) -> Plan {
        if sources.is_empty() {
            return Plan::default();
        }
        let (env, templates) = (self.env.clone(), self.templates.clone());
        let plan = (self.env).run_blocking(move || Plan::create(&env, &templates, sources));
        plan.await.unwrap_or_default()
    }

    fn adopt_plan(&self, plan: Plan) {
        let keys = || plan.blocks.iter().map(|block| block.id.key);
        (self.cache).set_profile_blocks(keys().map(|key| key.to_key_hash()).collect());
        let mut state = self.state.lock();
        let is_charged = |key: &BlockKey| match state.plan {
            None => self.env.store.get(key).is_some(),
            Some(_) => state.charged_keys.contains(key),
        };
        *state = State {
            charged_keys: keys().filter(is_charged).collect(),
            offered_keys: BTreeSet::new(),
            plan: Some(Arc::new(plan)),
        };
    }

    fn get_plan(&self) -> Arc<Plan> {
        self.state.lock().plan.clone().unwrap_or_default()
    }

    fn is_missing(&self, block: &PlannedBlock) -> bool {
        let key = &block.id.key;
        self.env.store.get(key).is_none() && !self.state.lock().offered_keys.contains(key)
    }

    fn is_charged(&self, block: &PlannedBlock) -> bool {
        self.state.lock().charged_keys.contains(&block.id.key)
    }

    fn has_remaining_work(&self) -> bool {
        (self.get_plan().blocks.iter())
            .any(|block| !self.is_charged(block) || self.is_missing(block))
    }

    /// Returns when all blocks are saved, the budget is spent, or `interrupt` is cancelled.
    pub async fn prepare_blocks(
        &self,
        sequence: &mut EngineSequence,
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        if !self.has_remaining_work() {
            return Ok(());
        }
        interrupt.run_until_cancelled(sleep(IDLE_DELAY)).await;
        for block in &self.get_plan().blocks {
            if interrupt.is_cancelled() || !self.charge_block(block) {
                break;
            }
            if self.is_missing(block) {
                let result = self.compute_block(sequence, block, interrupt).await;
                if !matches!(result, Ok(false)) {
                    self.state.lock().offered_keys.insert(block.id.key);
                }
                result?;
            }
        }
        Ok(())
    }

    /// Charges also for a block that a prompt or a rebuild has computed, because other boxes can
    /// observe when the budget is exhausted. Returns `false` if it is.
    fn charge_block(&self, block: &PlannedBlock) -> bool {
        if self.is_charged(block) {
            return true;
        }
        if !self.budgets.has_replica_budget() {
            return false;
        }
        let token_count = usize::from(block.id.token_count);
        (self.budgets).charge_compute(token_count as f64 / self.env.get_prefill_tokens_per_s());
        (self.budgets)
            .charge_write((token_count * self.env.model_info.state_bytes_per_token) as u64);
        self.state.lock().charged_keys.insert(block.id.key);
        if self.household.refund_block(block.id.key) {
            self.work.wake_scheduler();
        }
        true
    }

    /// Returns `false` if it was interrupted.
    async fn compute_block(
        &self,
        sequence: &mut EngineSequence,
        PlannedBlock { id, layout, .. }: &PlannedBlock,
        interrupt: &CancellationToken,
    ) -> Result<bool, EngineError> {
        let (end, started_at) = (id.token_range().end, Instant::now());
        let tokens = layout.tokens()[..end].to_vec();
        let step = Layout::new(&self.env.key_space, tokens, layout.boundaries());
        Prefill::new(&self.prefiller, sequence, &step, Goal::Prefix, interrupt)
            .run_locally()
            .await?;
        let duration_s = self.env.limit_compute_time_s(started_at.elapsed(), end);
        (self.env).record_event(Event::BackgroundCompute { duration_s });
        if sequence.tokens().len() < end {
            return Ok(false);
        }
        // Bypasses the memory tier, from which it would evict the household's conversations.
        self.cache.request_write(WriteRequest {
            blocks: vec![sequence.export_block(*id).await?],
            is_background: false,
            template_use: None,
        });
        (interrupt.run_until_cancelled(self.cache.wait_for_pending_writes())).await;
        Ok(true)
    }

    /// Finds the prepared block in which `layout` leaves the profiles' prefixes.
    pub fn find_similar_block(&self, layout: &Layout) -> Option<SimilarBlock> {
        let plan = self.get_plan();
        (self.cache).find_similar_block(layout, plan.layouts.iter().map(Arc::as_ref))
    }

    /// The counts do not show which blocks the household's prompts have computed.
    pub fn list_statuses(&self) -> Vec<ProfileStatus> {
        let plan = self.get_plan();
        let mut statuses = Vec::new();
        for profile in self.templates.get_client_profiles() {
            let blocks = (plan.blocks.iter())
                .filter(|block| plan.sources[block.source_index].profile.id == profile.id);
            let count_tokens = |block: &PlannedBlock| usize::from(block.id.token_count);
            let is_saved = |block: &&PlannedBlock| {
                self.is_charged(block) && self.env.store.get(&block.id.key).is_some()
            };
            statuses.push(ProfileStatus {
                name: profile.id.name.clone(),
                version: profile.id.version,
                token_count: blocks.clone().map(count_tokens).sum(),
                saved_token_count: blocks.filter(is_saved).map(count_tokens).sum(),
            });
        }
        statuses
    }
}
