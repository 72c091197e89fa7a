//! Limits the background compute and the flash that one member's templates can take. Nobody
//! can check an advertised count, so a member could otherwise claim both for unused templates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use derive_new::new;
use kvmesh_core::budget::{Budget, BudgetLimit};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{KeyHash, Scope};
use kvmesh_core::template::Advertisement;
use kvmesh_platform::{HeaderOrder, StateFile, retry_until_success};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::advertisements::Advertisements;
use crate::cache::BlockCache;
use crate::environment::Environment;

/// In seconds of engine time: a tenth of the background budget at once, and a quarter of its rate.
const COMPUTE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 600.0,
    refill_per_s: 0.007,
};
/// A short job also costs a text pull and deltas.
pub const MIN_JOB_DURATION_S: f64 = 10.0;
/// In a smaller mesh each member advertises more of the templates, and is charged less.
const FULL_CHARGE_MEMBER_COUNT: usize = 16;
/// A member's first template may be larger.
const FLASH_SHARE: f64 = 0.5;
/// A copy counts for this long even while it is not stored, as during its computation.
const COPY_CHARGE_PERIOD_S: f64 = 86_400.0;
/// Ends, because in a cache with free space nothing evicts the blocks of unknown payers.
const UNKNOWN_PAYER_PERIOD_S: f64 = 7.0 * 86_400.0;
const SHARES_FILE: StateFile = StateFile {
    path: "state/member-shares",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 1,
};

/// Times are this box's uptime.
#[derive(Default, Serialize, Deserialize)]
struct Charges {
    compute_budgets: BTreeMap<NodeId, Budget>,
    /// The recent and the stored copies, with the members that paid for them. They count even without
    /// an advertisement, which its member can withdraw.
    copies: Vec<(f64, NodeId, Arc<Advertisement>)>,
    /// The token counts of the shared blocks that were stored when the file was lost. Any member may
    /// have paid for them.
    unattributed_blocks: BTreeMap<KeyHash, usize>,
    unattributed_expiry_s: f64,
}

#[derive(new)]
pub struct MemberShares {
    env: Arc<Environment>,
    cache: Arc<BlockCache>,
    advertisements: Arc<Advertisements>,
    #[new(default)]
    charges: Mutex<Charges>,
    #[new(default)]
    charges_changed: Notify,
    #[new(default)]
    loaded: CancellationToken,
}

impl MemberShares {
    /// Adds the charges of earlier processes, and then saves each change.
    pub async fn run_storage(self: Arc<Self>) {
        let disk = &*self.env.platform.disk;
        let stored: Charges =
            retry_until_success("read the members' shares", || SHARES_FILE.try_load(disk))
                .await
                .unwrap_or_else(|| self.create_initial_charges());
        {
            let (mut charges, now_s) = (self.charges.lock(), self.env.get_uptime_s());
            for (member, budget) in stored.compute_budgets {
                let debt = budget.get_debt(COMPUTE_LIMIT, now_s);
                charges.compute_budgets.entry(member).or_default().spend(
                    COMPUTE_LIMIT,
                    debt,
                    now_s,
                );
            }
            charges.copies.extend(stored.copies);
            charges.unattributed_blocks = stored.unattributed_blocks;
            charges.unattributed_expiry_s = stored.unattributed_expiry_s;
        }
        self.loaded.cancel();
        loop {
            self.charges_changed.notified().await;
            let save = SHARES_FILE.save(disk, &*self.charges.lock());
            if let Err(error) = save.await {
                tracing::warn!("cannot save {}: {error}", SHARES_FILE.path);
            }
        }
    }

    fn create_initial_charges(&self) -> Charges {
        let blocks = self.env.store.list_blocks().into_iter();
        Charges {
            unattributed_blocks: (blocks.filter(|block| block.id.scope == Scope::Shared))
                .map(|block| (block.id.key.to_key_hash(), block.id.token_count.into()))
                .collect(),
            unattributed_expiry_s: self.env.get_uptime_s() + UNKNOWN_PAYER_PERIOD_S,
            ..Charges::default()
        }
    }

    /// Of the stored blocks that no charge, advertisement or published text accounts for.
    fn count_unattributed_tokens(&self) -> usize {
        let (mut blocks, mut templates) = {
            let charges = &mut *self.charges.lock();
            let is_current = self.env.get_uptime_s() < charges.unattributed_expiry_s;
            (charges.unattributed_blocks)
                .retain(|key_hash, _| is_current && self.env.store.contains_hash(*key_hash));
            if charges.unattributed_blocks.is_empty() {
                return 0;
            }
            let copies = charges.copies.iter().map(|(.., copy)| copy.clone());
            (charges.unattributed_blocks.clone(), Vec::from_iter(copies))
        };
        templates
            .extend((self.advertisements).list_by_block(|key_hash| blocks.contains_key(key_hash)));
        let key_hashes = templates.iter().flat_map(|template| &template.key_hashes);
        for key_hash in key_hashes.chain(self.cache.get_pinned_blocks().iter()) {
            blocks.remove(key_hash);
        }
        blocks.values().sum()
    }

    pub fn is_member_share_spent(&self, member: NodeId) -> bool {
        let budget = self.charges.lock().compute_budgets.get(&member).copied();
        budget.is_some_and(|budget| budget.is_exhausted(COMPUTE_LIMIT, self.env.get_uptime_s()))
    }

    /// Charges `member` for a job of `token_count` tokens, unless its share is spent.
    pub fn admit_member_job(&self, member: NodeId, token_count: usize) -> bool {
        let is_admitted = !self.is_member_share_spent(member);
        if is_admitted {
            self.charge_member(member, self.estimate_job_time_s(token_count));
        }
        is_admitted
    }

    /// Lowers the charge for a job of `token_count` tokens to its `used_time_s`.
    pub fn refund_member_job(&self, member: NodeId, token_count: usize, used_time_s: f64) {
        let unused_time_s = self.estimate_job_time_s(token_count) - used_time_s;
        self.charge_member(member, -unused_time_s.max(0.0));
    }

    fn estimate_job_time_s(&self, token_count: usize) -> f64 {
        (token_count as f64 / self.env.get_prefill_tokens_per_s()).max(MIN_JOB_DURATION_S)
    }

    fn charge_member(&self, member: NodeId, duration_s: f64) {
        let member_count = self.env.count_members();
        let weight = (member_count as f64 / FULL_CHARGE_MEMBER_COUNT as f64).min(1.0);
        let (budgets, now_s) = (
            &mut self.charges.lock().compute_budgets,
            self.env.get_uptime_s(),
        );
        budgets.retain(|_, budget| budget.get_debt(COMPUTE_LIMIT, now_s) > 0.0);
        budgets
            .entry(member)
            .or_default()
            .spend(COMPUTE_LIMIT, weight * duration_s, now_s);
        self.charges_changed.notify_one();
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
        let (copies, now_s) = (&mut self.charges.lock().copies, self.env.get_uptime_s());
        copies.retain(|(time_s, payer, other)| {
            let is_stored = || {
                other
                    .key_hashes
                    .iter()
                    .any(|key_hash| self.env.store.contains_hash(*key_hash))
            };
            (now_s - time_s < COPY_CHARGE_PERIOD_S || is_stored())
                && (*payer, other.version.id) != (member, template.version.id)
        });
        copies.push((now_s, member, template));
        self.charges_changed.notify_one();
    }

    /// Whether a copy of `template` fits the shares of `member`, beside its other templates.
    pub fn fits_member_share(&self, member: &NodeId, template: &Advertisement) -> bool {
        let share_tokens =
            FLASH_SHARE * self.env.convert_to_tokens(self.cache.budget_bytes() as f64);
        let staged_hashes = self.cache.lock_memory_tier().list_staged_hashes();

        let mut templates = self.advertisements.get_index().list_by_member(member);
        // A version that an edit has superseded does not count beside its successor.
        let advertised_ids: BTreeSet<_> = templates.iter().map(|other| other.version.id).collect();
        for (_, payer, copy) in &self.charges.lock().copies {
            if payer == member && !advertised_ids.contains(&copy.version.id) {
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
        let fits_flash = (blocks.values().sum::<usize>() + self.count_unattributed_tokens()) as f64
            <= share_tokens
            || blocks.len() <= template.key_hashes.len();
        self.loaded.is_cancelled() && fits_flash && !self.is_member_share_spent(*member)
    }
}
