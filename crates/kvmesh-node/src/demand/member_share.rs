//! Limits the background compute and the flash that one member's templates can take. Nobody
//! can check an advertised count, so a member could otherwise claim both for unused templates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_core::template::Advertisement;
use kvmesh_platform::rate_limiter::RateLimiter;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::advertisements::Advertisements;
use crate::cache::BlockCache;
use crate::environment::Environment;

/// In seconds of engine time: a tenth of the background budget at once, and a quarter of its rate.
const COMPUTE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 600.0,
    refill_per_s: 0.007,
};
/// A short job also costs a text pull and deltas.
const MIN_JOB_DURATION_S: f64 = 10.0;
/// In a smaller mesh each member advertises more of the templates, and is charged less.
const FULL_CHARGE_MEMBER_COUNT: usize = 16;
/// A member's first template may be larger.
const FLASH_SHARE: f64 = 0.5;
/// A copy counts for this long even without an advertisement, which its member can withdraw.
const COPY_CHARGE_PERIOD: Duration = Duration::from_secs(86_400);

#[derive(new)]
pub struct MemberShares {
    env: Arc<Environment>,
    cache: Arc<BlockCache>,
    advertisements: Arc<Advertisements>,
    #[new(value = "Mutex::new(RateLimiter::new(COMPUTE_LIMIT))")]
    limiter: Mutex<RateLimiter<NodeId>>,
    /// The copies of the last `COPY_CHARGE_PERIOD`, with the members that paid for them.
    #[new(default)]
    recent_copies: Mutex<Vec<(Instant, NodeId, Arc<Advertisement>)>>,
}

impl MemberShares {
    pub fn is_member_share_spent(&self, member: NodeId) -> bool {
        self.limiter.lock().is_exhausted(&member)
    }

    /// Charges `member` for a job of `token_count` tokens, unless its share is spent.
    pub fn admit_member_job(&self, member: NodeId, token_count: usize) -> bool {
        let member_count = self.env.count_members();
        let weight = (member_count as f64 / FULL_CHARGE_MEMBER_COUNT as f64).min(1.0);
        let duration_s = token_count as f64 / self.env.get_prefill_tokens_per_s();
        let mut budgets = self.limiter.lock();
        budgets.try_spend(member, weight * duration_s.max(MIN_JOB_DURATION_S))
    }

    /// The advertiser and the sponsor of a marked template. The operator's templates have no limit.
    pub fn list_paying_members(
        &self,
        advertiser: NodeId,
        template: &Advertisement,
    ) -> BTreeSet<NodeId> {
        let is_marked = !self.advertisements.is_published_advertisement(template);
        template
            .sponsor
            .into_iter()
            .chain([advertiser])
            .filter(|_| is_marked)
            .collect()
    }

    pub fn record_copy(&self, member: NodeId, template: Arc<Advertisement>) {
        let mut copies = self.recent_copies.lock();
        copies.retain(|(time, payer, other)| {
            time.elapsed() < COPY_CHARGE_PERIOD
                && (*payer, other.version.id) != (member, template.version.id)
        });
        copies.push((Instant::now(), member, template));
    }

    /// Whether a copy of `template` fits the shares of `member`, beside its other templates.
    pub fn fits_member_share(&self, member: &NodeId, template: &Advertisement) -> bool {
        let share_tokens =
            FLASH_SHARE * self.env.convert_to_tokens(self.cache.budget_bytes() as f64);
        let staged_hashes = self.cache.lock_memory_tier().list_staged_hashes();

        let mut templates = self.advertisements.get_index().list_by_member(member);
        // A version that an edit has superseded does not count beside its successor.
        let advertised_ids: BTreeSet<_> = templates.iter().map(|other| other.version.id).collect();
        for (time, payer, copy) in self.recent_copies.lock().iter() {
            if payer == member
                && time.elapsed() < COPY_CHARGE_PERIOD
                && !advertised_ids.contains(&copy.version.id)
            {
                templates.push(copy.clone());
            }
        }
        let blocks: BTreeMap<_, _> = (templates.iter().flat_map(|other| other.iter_blocks()))
            .filter(|(key_hash, ..)| {
                self.env.store.contains_hash(*key_hash) || staged_hashes.contains(key_hash)
            })
            .chain(template.iter_blocks())
            .map(|(key_hash, _, token_count)| (key_hash, token_count))
            .collect();
        let fits_flash = blocks.values().sum::<usize>() as f64 <= share_tokens
            || blocks.len() <= template.key_hashes.len();
        fits_flash && !self.is_member_share_spent(*member)
    }
}
