//! Limits the background compute and the flash that one member's advertisements can take. Nobody
//! can check an advertised count, so a member could otherwise claim both for unused templates.

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_core::template::Advertisement;
use kvmesh_net::rate_limiter::RateLimiter;
use parking_lot::Mutex;

use crate::shared::Shared;

/// In seconds of engine time: a third of the background budget at once, and a tenth of its rate.
const COMPUTE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 600.0,
    refill_per_s: 0.007,
};
/// A short job also costs a text pull, deltas and one of the box's few jobs.
const MIN_JOB_DURATION_S: f64 = 10.0;
/// In a smaller mesh each member advertises more of the templates, and is charged less.
const FULL_CHARGE_MEMBER_COUNT: usize = 16;
const FLASH_SHARE: f64 = 0.5;
/// Lets a small cache copy part of a long template.
const MIN_FLASH_TOKENS: f64 = 4096.0;

pub struct AdvertiserBudgets(Mutex<RateLimiter<NodeId>>);

impl Default for AdvertiserBudgets {
    fn default() -> Self {
        Self(Mutex::new(RateLimiter::new(COMPUTE_LIMIT)))
    }
}

impl Shared {
    pub fn is_member_share_spent(&self, member: NodeId) -> bool {
        self.demand
            .advertiser_budgets
            .0
            .lock()
            .is_exhausted(&member)
    }

    /// Charges `advertiser` for a job of `token_count` tokens, unless its share is spent.
    pub fn admit_member_job(&self, advertiser: NodeId, token_count: usize) -> bool {
        let member_count = (self.mesh.as_ref()).map_or(1, |mesh| mesh.get_members().len());
        let weight = (member_count as f64 / FULL_CHARGE_MEMBER_COUNT as f64).min(1.0);
        let duration_s = token_count as f64 / self.get_prefill_tokens_per_s();
        let mut budgets = self.demand.advertiser_budgets.0.lock();
        budgets.try_spend(advertiser, weight * duration_s.max(MIN_JOB_DURATION_S))
    }

    /// Whether `template` and the stored blocks of the other templates of `advertiser` fit its share
    /// of the flash. If so, charges it for the job.
    pub(super) fn admit_advertised_copy(
        &self,
        advertiser: NodeId,
        template: &Advertisement,
    ) -> bool {
        let key_hashes = (self.demand.advertisements.lock()).list_key_hashes(&advertiser);
        let stored_tokens: usize = (self.store.list_blocks().iter())
            .filter(|block| {
                let key_hash = block.id.key.to_key_hash();
                key_hashes.contains(&key_hash) && !template.key_hashes.contains(&key_hash)
            })
            .map(|block| usize::from(block.id.token_count))
            .sum();
        let token_count = (template.token_count - template.published_token_count) as usize;
        let share_tokens = FLASH_SHARE * self.convert_to_tokens(self.cache.budget_bytes as f64);
        (stored_tokens + token_count) as f64 <= share_tokens.max(MIN_FLASH_TOKENS)
            && (template
                .sponsor
                .filter(|sponsor| *sponsor != advertiser)
                .into_iter()
                .chain([advertiser]))
            .all(|member| self.admit_member_job(member, token_count))
    }
}
