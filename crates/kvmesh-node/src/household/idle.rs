//! What an idle engine does for its own household. Only private blocks are cached, and nothing is
//! fetched, so that no packet depends on it.

use std::time::Duration;

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::key::{BLOCK_TOKENS, BlockKey, Scope};
use kvmesh_core::layout::{Layout, MIN_PRIVATE_PREAMBLE_TOKENS};
use kvmesh_core::trace::Event;
use kvmesh_engine::EngineError;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::prefixes::Target;
use super::{Conversation, Household, State};
use crate::cache::WriteRequest;
use crate::prompt::prefill::{Goal, Prefill};
use crate::scheduling::sequence::EngineSequence;

/// In seconds of engine time: 0.9 % of a day, which the other background work leaves of its 10 %.
/// The budgets are separate, because other boxes can observe when the shared one is exhausted.
pub(super) const REBUILD_LIMIT: BudgetLimit = BudgetLimit {
    burst: 420.0,
    refill_per_s: 0.004,
};
/// Next turns are speculative, and leave half of the budget to the recurring prefixes.
const NEXT_TURN_LIMIT: BudgetLimit = BudgetLimit {
    burst: REBUILD_LIMIT.burst / 2.0,
    ..REBUILD_LIMIT
};
/// An engine that fits more steps into the budget has rebuilt several whole contexts.
const MAX_CHARGED_STEP_COUNT: usize = 256;
/// The most time that an idle box spends on one rebuild of its private prefixes, beside the blocks of
/// client profiles. It is the same for every box, so an operator can wait for it without learning
/// about any household.
pub const REBUILD_ALLOWANCE: Duration = Duration::from_secs(REBUILD_LIMIT.burst as u64);

/// One step toward a target. Each step caches a block, so an interruption loses little.
pub struct Preparation {
    layout: Layout,
    end: usize,
    is_rebuild: bool,
}

impl Household {
    /// Tokenizes one prefix, because the engine waits meanwhile. Returns `false` if none is left.
    pub async fn lay_out_next_prefix(&self) -> bool {
        let prefix = {
            let entries = &mut self.state.lock().prefixes.entries;
            let Some(entry) = entries.iter_mut().find(|entry| entry.targets.is_none()) else {
                return false;
            };
            entry.targets = Some(Vec::new());
            entry.prefix.clone()
        };
        let mut targets = Vec::new();
        for is_staged in [false, true] {
            let layout = self.lay_out_prefix(&prefix, is_staged).await;
            targets.extend(layout.map(|layout| Target::new(layout, is_staged)));
        }
        let entries = &mut self.state.lock().prefixes.entries;
        let entry = entries.iter_mut().find(|entry| entry.prefix == prefix);
        // An edit of its template meanwhile has removed the targets.
        if let Some(entry) = entry.filter(|entry| entry.targets.is_some()) {
            entry.targets = Some(targets);
        }
        true
    }

    /// A step toward a next turn that someone is expected to send soon, if fewer than `max_tokens`
    /// of it are missing.
    pub fn find_urgent_preparation(&self, max_tokens: usize) -> Option<Preparation> {
        let is_eligible = |conversation: &&mut Conversation| {
            let layout = &conversation.next_turn.layout;
            conversation.is_urgent
                && conversation.is_open()
                && self
                    .cache
                    .count_missing_tokens(layout, 0..layout.tokens().len())
                    < max_tokens
        };
        let mut state = self.state.lock();
        self.has_budget(&state, NEXT_TURN_LIMIT).then_some(())?;
        (state.conversations.iter_mut().filter(is_eligible))
            .find_map(|conversation| self.find_step(&mut conversation.next_turn, false))
    }

    /// Next turns come first, then prefixes on texts in effect, then those on staged texts.
    pub fn find_preparation(&self) -> Option<Preparation> {
        let state = &mut *self.state.lock();
        self.has_budget(state, REBUILD_LIMIT).then_some(())?;
        let has_next_turn_budget = self.has_budget(state, NEXT_TURN_LIMIT);
        let mut conversations: Vec<_> = state.conversations.iter_mut().collect();
        conversations.sort_by_key(|conversation| std::cmp::Reverse(conversation.answer_bytes));
        for conversation in conversations {
            if has_next_turn_budget
                && let Some(step) = self.find_step(&mut conversation.next_turn, false)
            {
                return Some(step);
            }
        }
        if !self.env.policy.rebuilds_prefixes || self.env.padding.is_active() {
            return None;
        }
        let mut targets: Vec<_> = (state.prefixes.entries.iter_mut())
            .filter(|entry| entry.is_recurring)
            .flat_map(|entry| entry.targets.iter_mut().flatten())
            .collect();
        targets.sort_by_key(|target| target.is_staged);
        targets
            .into_iter()
            .find_map(|target| self.find_step(target, true))
    }

    fn has_budget(&self, state: &State, limit: BudgetLimit) -> bool {
        !(state.rebuild_budget).is_exhausted(limit, self.env.get_uptime_s())
    }

    /// Call when another budget has paid for the block `key`. Returns whether rebuilding can resume.
    pub fn refund_block(&self, key: BlockKey) -> bool {
        let state = &mut *self.state.lock();
        let was_exhausted = !self.has_budget(state, REBUILD_LIMIT);
        let now_s = self.env.get_uptime_s();
        state.charged_steps.retain(|(other_key, duration_s)| {
            if *other_key == key {
                (state.rebuild_budget).refund(REBUILD_LIMIT, *duration_s, now_s);
                self.rebuild_budget_changed.notify_one();
            }
            *other_key != key
        });
        was_exhausted && self.has_budget(state, REBUILD_LIMIT)
    }

    fn find_step(&self, target: &mut Target, is_rebuild: bool) -> Option<Preparation> {
        let (layout, token_count) = (&target.layout, target.layout.tokens().len());
        let start = target
            .offered_tokens
            .max(layout.boundaries().count_shared_tokens());
        let position = self.cache.find_cached_end(layout, start);
        if position + MIN_PRIVATE_PREAMBLE_TOKENS > token_count {
            target.offered_tokens = token_count;
            return None;
        }
        Some(Preparation {
            layout: layout.clone(),
            end: (position + 1)
                .next_multiple_of(BLOCK_TOKENS)
                .min(token_count),
            is_rebuild,
        })
    }

    pub async fn run_preparation(
        &self,
        sequence: &mut EngineSequence,
        preparation: Preparation,
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        let Preparation {
            layout,
            end,
            is_rebuild,
        } = preparation;
        // A rebuild must reach flash. A next turn can stay in the memory tier.
        if is_rebuild
            && interrupt
                .run_until_cancelled(self.cache.wait_for_pending_writes())
                .await
                .is_none()
        {
            return Ok(());
        }
        let step = Layout::new(
            &self.env.key_space,
            layout.tokens()[..end].to_vec(),
            layout.boundaries(),
        );
        let started_at = Instant::now();
        let result = Prefill::new(&self.prefiller, sequence, &step, Goal::Prefix, interrupt)
            .run_locally()
            .await;
        let is_complete = sequence.tokens().len() == end;
        {
            let State {
                prefixes,
                rebuild_budget,
                charged_steps,
                conversations,
                ..
            } = &mut *self.state.lock();
            let duration_s = self.env.limit_compute_time_s(started_at.elapsed(), end);
            rebuild_budget.spend(REBUILD_LIMIT, duration_s, self.env.get_uptime_s());
            self.rebuild_budget_changed.notify_one();
            if charged_steps.len() == MAX_CHARGED_STEP_COUNT {
                charged_steps.pop_front();
            }
            charged_steps.extend(step.list_chain().last().map(|id| (id.key, duration_s)));
            self.env
                .record_event(Event::BackgroundCompute { duration_s });
            let targets =
                (prefixes.entries.iter_mut()).flat_map(|entry| entry.targets.iter_mut().flatten());
            let next_turns = conversations
                .iter_mut()
                .map(|conversation| &mut conversation.next_turn);
            for target in targets
                .chain(next_turns)
                .filter(|target| target.layout.tokens() == layout.tokens())
            {
                if result.is_err() {
                    target.offered_tokens = layout.tokens().len();
                } else if is_complete {
                    target.offered_tokens = end;
                }
            }
        }
        result?;
        if is_complete {
            self.cache.lock_usage().record_new_private_blocks(&layout);
            let mut ids = step.list_blocks();
            ids.retain(|id| id.scope == Scope::Private);
            self.cache.request_write(WriteRequest {
                blocks: sequence.cache_selected_blocks(ids).await?,
                is_background: false,
                template_use: None,
            });
        }
        Ok(())
    }
}
