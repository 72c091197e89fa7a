//! Chooses the templates that an idle box copies, by computing them. See journal/planner.md.
//!
//! A box looks at all templates only after an advertisement or a neighbor's summary has changed, so
//! a mesh without missing copies stays silent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::eviction::compute_price;
use kvmesh_core::key::{BLOCK_TOKENS, KeyHash};
use kvmesh_core::placement::{
    DESIGNATION_PERIOD, NEAR_NEIGHBOR_COUNT, is_designated_holder, is_elected,
};
use kvmesh_core::template::{Advertisement, TemplateText, TemplateVersion};
use kvmesh_core::trace::{Event, PlannerActivity};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::eviction::Evictor;
use super::pinning::Pinner;
use super::saver::{CopyMode, MAX_GROUP_AGE_INTERVALS, Saver};
use super::valuation::{CopyGain, PRIOR_USE_COUNT, Valuation, Valuator};
use super::write_plan::WriteForecast;
use crate::background::budgets::BackgroundBudgets;
use crate::cache::BlockCache;
use crate::demand::advertisements::Advertisements;
use crate::demand::member_share::{MIN_JOB_DURATION_S, MemberShares};
use crate::demand::pacing::Pacer;
use crate::demand::rendezvous::client::RendezvousClient;
use crate::demand::texts::TextExchange;
use crate::environment::Environment;
use crate::scheduling::jobs::{BackgroundJob, Purpose};
use crate::scheduling::work_queue::WorkQueue;
use crate::templates::{Template, TemplateRegistry};
use crate::trust::certification::Certifier;

/// A copy must be this much more valuable than the blocks that it displaces. The margin over the
/// factor for admission allows for neighbors' copies that appear meanwhile.
const COPY_FACTOR: f64 = 2.5;
/// A copy costs a text and a delta however little of it is kept. They are priced as this much flash.
const COPY_OVERHEAD_TOKENS: f64 = 256.0;
/// The time until neighbors see a copy, relative to the time to compute it.
const STAGE_FACTOR: f64 = 1.5;
/// In delta intervals. A copy that waits for its delta keeps no neighbor from making it too.
const SCARCE_CREDIT_INTERVALS: f64 = 0.3;
/// An edit elects each box for about ten copies at once, and each has reports.
const ELECTED_CREDIT_INTERVALS: f64 = 0.8;
/// About one text. All boxes spend their credit at once when a quiet mesh gets new templates.
const CREDIT_INTERVALS: f64 = 0.1;
/// In delta intervals: the mean time until an elected neighbor's copy appears in its summary.
const ELECTION_WAIT_INTERVALS: f64 = 0.5;
/// Bounds the time for which a review occupies the thread that also serves prompts.
const MAX_REVIEWED_TEMPLATE_COUNT: usize = 256;
const MIN_REVIEW_INTERVAL: Duration = Duration::from_secs(10);
/// Limits the backoff of a copy that prompts interrupt to 630 s. Repeating it sends no packet.
const MAX_INTERRUPTION_COUNT: u32 = 3;
/// Of the missing tokens. With a smaller shortfall, the most used templates still go to every box first.
const MIN_AFFORDABLE_SHARE: f64 = 0.5;
/// A box catches up if it lacks this share of all tokens, in templates that it has lost or that most
/// neighbors hold.
const LAGGING_TOKEN_SHARE: f64 = 0.25;
const LAGGING_HOLDER_SHARE: f64 = 2.0 / 3.0;
/// Lets a verification find more of the damaged blocks first.
const DAMAGE_REVIEW_DELAY: Duration = Duration::from_secs(5);
/// Of all templates' bytes: half of those for which a box is designated. With less, neighbors elect
/// fewer holders.
const MIN_WRITE_COVERAGE: f64 = 0.5 / DESIGNATION_PERIOD as f64;
/// Such a copy serves several boxes, and also halves what each of them gains by a copy of its own.
const PRESUMED_HOLDER_FACTOR: f64 = 2.0 * DESIGNATION_PERIOD as f64;
const NEIGHBOR_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A box computes a template again only for a block that is worth this multiple of the write price.
const COMPLETION_FACTOR: f64 = 2.0;
/// An elected copy omits at most the blocks below this share of its mean value.
const ELECTED_PRICE_SHARE: f64 = 0.1;
/// The write price is 0 while the day's remaining writes could fill the cache this many times.
const MAX_REFILL_COUNT: f64 = 4.0;
/// Later attempts bypass the upstream peer, which may be withholding the text.
const MAX_UPSTREAM_ATTEMPT_COUNT: u32 = 2;

struct PlannedCopy {
    gain: f64,
    token_count: usize,
    /// Of the blocks that are worth a write.
    kept_token_count: usize,
    is_elected: bool,
    /// The missing blocks that are not worth a write.
    omitted_blocks: Vec<KeyHash>,
}

/// The state of the airtime budget at `time`.
struct Debt {
    time: Instant,
    duration: Duration,
    delta_interval: Duration,
}

struct Candidate {
    due_time: Instant,
    priority: f64,
    /// The copy goes first.
    is_elected: bool,
    /// The debt up to which it may start, in delta intervals. `None` if it waits for no budget.
    credit_intervals: Option<f64>,
}

impl Candidate {
    fn get_start_time(&self, debt: &Debt) -> Instant {
        self.credit_intervals.map_or(self.due_time, |intervals| {
            let delay = (debt.duration).saturating_sub(debt.delta_interval.mul_f64(intervals));
            // A rounding error must not start a timer again and again.
            (self.due_time).max(debt.time + Duration::from_millis(delay.as_millis() as u64))
        })
    }
}

/// Receives advertisements, and runs the planner.
#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub struct Replicator {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    cache: Arc<BlockCache>,
    budgets: Arc<BackgroundBudgets>,
    work: Arc<WorkQueue>,
    advertisements: Arc<Advertisements>,
    pacer: Arc<Pacer>,
    member_shares: Arc<MemberShares>,
    texts: Arc<TextExchange>,
    rendezvous: Arc<RendezvousClient>,
    certifier: Arc<Certifier>,
    pinner: Arc<Pinner>,
    valuator: Arc<Valuator>,
    evictor: Arc<Evictor>,
    saver: Arc<Saver>,
    /// Advertised since the last review.
    #[new(default)]
    changed_versions: Mutex<BTreeSet<TemplateVersion>>,
    #[new(default)]
    advertisement_arrived: Notify,
    #[new(default)]
    write_forecast: Mutex<WriteForecast>,
    #[new(default)]
    activity: Mutex<Option<PlannerActivity>>,
}

struct Planner {
    replicator: Arc<Replicator>,
    candidates: BTreeMap<TemplateVersion, Candidate>,
    /// Consecutive attempts that left the copy missing: no text, an interruption or no admission.
    attempt_counts: BTreeMap<TemplateVersion, u32>,
    /// The value per token that a block needs to displace others, as of the last review.
    flash_price: f64,
    /// The same for a share of the daily writes.
    write_price: f64,
    review_time: Instant,
    /// What the last review depended on.
    reviewed_state: Option<(u64, u64, usize, u8)>,
    /// The templates that were advertised when this box started without its cache and its state.
    lost_versions: BTreeSet<TemplateVersion>,
}

impl Replicator {
    pub fn handle_advertisement(
        &self,
        version: TemplateVersion,
        trending_text: Option<TemplateText>,
    ) {
        if !self.env.policy.replicates || self.env.peers.is_none() {
            return;
        }
        if let Some(text) = trending_text
            && let Some((advertiser, advertisement)) =
                { self.advertisements.get_index().get(&version) }
            && (self.member_shares).admit_member_job(advertiser, advertisement.token_count as usize)
        {
            let (templates, work) = (self.templates.clone(), self.work.clone());
            self.env.platform.spawn(async move {
                if let Some(template) = templates.resolve_in_background(Arc::new(text)).await
                    && template.version == version
                    && template.layout.tokens().len() <= advertisement.token_count as usize
                {
                    work.push_background_job(BackgroundJob::new(Purpose::Trending, template));
                }
            });
        }
        self.changed_versions.lock().insert(version);
        self.advertisement_arrived.notify_one();
    }

    /// Call this when the published templates `names` have changed.
    pub fn record_edits(&self, names: &BTreeSet<String>) {
        let mut texts = self.templates.get_published_texts();
        texts.retain(|text| text.version > 1 && !text.is_staged && names.contains(&text.name));
        (self.write_forecast.lock()).record_edits(texts.iter().map(|text| text.get_anchor()));
    }

    fn sample_templates(&self, templates: &[Arc<Advertisement>]) -> Vec<Arc<Advertisement>> {
        let sample = templates.sample(&mut *self.env.lock_rng(), MAX_REVIEWED_TEMPLATE_COUNT);
        sample.cloned().collect()
    }

    fn has_neighbor_copy(&self, template: &Advertisement) -> bool {
        (template.key_hashes.last())
            .is_some_and(|key_hash| !self.env.find_holders(*key_hash).is_empty())
    }

    /// Whether neighbors will ask this box for `template`, because no summary shows a near copy.
    fn is_presumed_holder(&self, template: &Advertisement) -> bool {
        is_designated_holder(&template.version.id, &self.env.local_id()) && {
            let holders = (template.key_hashes.last())
                .map_or_else(Vec::new, |key_hash| self.env.find_holders(*key_hash));
            (self
                .env
                .list_neighbor_rates()
                .iter()
                .take(NEAR_NEIGHBOR_COUNT))
            .all(|(id, _)| !holders.contains(id))
        }
    }

    /// Whether discovery has yet to find a neighbor. A text would then cross many relays, unpaced.
    fn is_awaiting_neighbors(&self) -> bool {
        (self.env.peers.as_ref()).is_some_and(|peers| {
            peers.neighbors.get_neighbors().is_empty() && !peers.neighbors.is_settled()
        })
    }

    /// Whether this box is to make its neighborhood's first copy.
    fn is_elected(&self, template: &Advertisement) -> bool {
        !self.has_neighbor_copy(template) && {
            let token_count = f64::from(template.token_count - template.published_token_count);
            let median_token_count = self.advertisements.get_index().compute_median_token_count();
            is_elected(
                &template.version.id,
                token_count / median_token_count.unwrap_or(token_count),
                &self.env.local_id(),
                self.env.list_neighbor_rates().into_iter().map(|(id, _)| id),
            )
        }
    }

    /// The time that this box leaves to its neighbors for a copy of `token_count` tokens.
    fn draw_copy_delay(&self, template: &Advertisement, token_count: usize) -> Duration {
        // Without signatures, only the earlier holders know the template on its new base.
        let is_known = !template.attestations.is_empty();
        // With flash for everything, all boxes copy. A few go first, to supply the text.
        let stage_s = if is_known && self.advertisements.is_flash_scarce() {
            STAGE_FACTOR * token_count as f64 / self.env.get_prefill_tokens_per_s()
        } else {
            0.0
        };
        let delay = self
            .pacer
            .draw_suppression_delay(Duration::from_secs_f64(stage_s));
        if is_known
            && self.saver.get_copy_mode() == CopyMode::Divided
            && !self.has_neighbor_copy(template)
        {
            return delay
                + self
                    .pacer
                    .get_delta_interval()
                    .mul_f64(ELECTION_WAIT_INTERVALS);
        }
        delay
    }

    fn report_activity(&self, activity: PlannerActivity) {
        if self.activity.lock().replace(activity) != Some(activity) {
            (self.env).record_event(Event::PlannerActivityChanged { activity });
        }
    }

    /// Every box makes this copy, and would call the same distant verifier for a signature that the next
    /// advertisement brings. Neighbors see the copy only once its group is saved.
    fn defer_certification(self: &Arc<Self>, template: Arc<Template>) {
        let interval_count = MAX_GROUP_AGE_INTERVALS * self.env.lock_rng().random_range(0.5..1.0);
        let delay = self.pacer.get_delta_interval().mul_f64(interval_count);
        let this = self.clone();
        self.env.platform.spawn(async move {
            sleep(delay).await;
            if (this.advertisements.get_advertisement(&template.version)).is_some() {
                this.certifier.start_certification(template, None);
            }
        });
    }

    fn measure_debt(&self) -> Debt {
        Debt {
            time: Instant::now(),
            duration: self.pacer.get_debt(),
            delta_interval: self.pacer.get_delta_interval(),
        }
    }

    pub async fn run_planner(self: Arc<Self>) {
        // The budget is not saved, and after a power cut the catalogs need the airtime first.
        if self.env.store.get_used_bytes() > 0 {
            self.pacer.charge_delta();
        }
        // A new box knows no advertisement yet, and one that has switched its model keeps its state.
        let is_wiped = self.env.store.get_used_bytes() == 0 && !self.env.has_previous_uptime();
        let lost_templates = self.advertisements.list_advertisements(|_| is_wiped);
        let lost_versions: BTreeSet<_> = lost_templates
            .into_iter()
            .map(|template| template.version)
            .collect();
        while !lost_versions.is_empty() && self.is_awaiting_neighbors() {
            sleep(NEIGHBOR_POLL_INTERVAL).await;
        }
        self.templates.library().wait_until_loaded().await;
        let mut planner = Planner {
            review_time: Instant::now() + self.pacer.get_debt(),
            replicator: self.clone(),
            candidates: BTreeMap::new(),
            attempt_counts: BTreeMap::new(),
            flash_price: 0.0,
            write_price: 0.0,
            reviewed_state: None,
            lost_versions,
        };
        let mut damage = self.env.store.subscribe_to_damage();
        loop {
            if damage.has_changed().unwrap_or(false) {
                damage.mark_unchanged();
                planner.reviewed_state = None;
                planner.review_time =
                    (planner.review_time).min(Instant::now() + DAMAGE_REVIEW_DELAY);
            }
            if Instant::now() >= planner.review_time {
                planner.review_all_templates();
            }
            let versions = std::mem::take(&mut *self.changed_versions.lock());
            // Several at once follow an edit, which has made stored blocks worthless.
            if versions.len() > 1 {
                planner.update_plan();
            }
            let templates: Vec<_> = versions
                .iter()
                .filter_map(|version| self.advertisements.get_advertisement(version))
                .collect();
            planner.review_templates(
                templates
                    .into_iter()
                    .map(|(_, template)| template)
                    .collect(),
            );
            let debt = self.measure_debt();
            if let Some(version) = planner.take_best_candidate(&debt) {
                planner.copy_template(version).await;
                tokio::task::yield_now().await;
            } else {
                let due_times = planner
                    .candidates
                    .values()
                    .map(|candidate| candidate.get_start_time(&debt));
                let deadline = due_times.fold(planner.review_time, Instant::min);
                self.report_activity(planner.find_wait_cause(&debt));
                tokio::select! {
                    biased;
                    () = self.advertisement_arrived.notified() => {}
                    Ok(()) = damage.changed() => damage.mark_changed(),
                    () = sleep_until(deadline) => {}
                }
            }
        }
    }
}

impl Planner {
    fn review_all_templates(&mut self) {
        let replicator = self.replicator.clone();
        let interval = replicator
            .pacer
            .get_delta_interval()
            .max(MIN_REVIEW_INTERVAL);
        self.review_time =
            Instant::now() + interval.mul_f64(replicator.env.lock_rng().random_range(0.5..1.5));
        let state = (
            replicator.advertisements.get_index().change_count,
            replicator
                .env
                .peers
                .iter()
                .map(|peers| peers.summaries.get_change_count())
                .sum(),
            replicator.env.list_neighbor_rates().len(),
            (replicator.budgets.get_scarcity() * 16.0) as u8,
        );
        // The write price also falls with time.
        if (self.reviewed_state.replace(state) == Some(state) && self.write_price == 0.0)
            || !replicator.budgets.has_replica_budget()
        {
            return;
        }
        replicator.pinner.queue_published_jobs(false);
        self.update_plan();
        let templates = replicator.advertisements.list_advertisements(|_| true);
        if templates.len() > MAX_REVIEWED_TEMPLATE_COUNT {
            self.reviewed_state = None;
        }
        self.review_templates(replicator.sample_templates(&templates));
        self.attempt_counts.retain(|version, _| {
            self.candidates.contains_key(version)
                || replicator
                    .advertisements
                    .get_advertisement(version)
                    .is_some_and(|(_, template)| {
                        !template
                            .key_hashes
                            .iter()
                            .any(|key_hash| replicator.env.store.contains_hash(*key_hash))
                    })
        });
    }

    /// Chooses the mode and the prices.
    fn update_plan(&mut self) {
        let replicator = self.replicator.clone();
        let mut templates = replicator.advertisements.list_advertisements(|_| true);
        let staged_hashes = replicator.cache.list_staged_hashes();
        templates.retain(|template| self.is_obtainable(template, &staged_hashes));
        let available_bytes = replicator.budgets.count_replica_bytes();
        let estimate_demand = || {
            (replicator.write_forecast.lock()).estimate_demand(
                &replicator.env,
                &templates,
                available_bytes,
            )
        };
        let mut demand = estimate_demand();
        let mode = self.select_copy_mode(&templates, demand.compute_coverage());
        if mode == CopyMode::CatchingUp {
            // The templates are new only to this box.
            replicator.write_forecast.lock().forget_appearances();
            demand = estimate_demand();
        }
        replicator.saver.set_copy_mode(mode);
        (replicator.valuator).set_designated_holder_use(mode == CopyMode::Complete);
        self.update_flash_price();
        // A small cache is limited by its size long before.
        let is_small =
            MAX_REFILL_COUNT * (replicator.cache.budget_bytes() as f64) < available_bytes;
        self.write_price = match is_small {
            true => 0.0,
            false => demand.compute_price(
                &Valuation::new(&replicator.valuator),
                &replicator.sample_templates(&templates),
            ),
        };
    }

    /// False advertisements must not reserve the writes. An attempt to copy one fails, and many
    /// attempts spend its member's share.
    fn is_obtainable(&self, template: &Advertisement, staged_hashes: &BTreeSet<KeyHash>) -> bool {
        let replicator = &self.replicator;
        let is_share_spent = || {
            let advertiser = replicator.advertisements.get_index().get(&template.version);
            (advertiser
                .map(|(id, _)| id)
                .into_iter()
                .chain(template.sponsor))
            .any(|member| replicator.member_shares.is_member_share_spent(member))
        };
        let is_held = |key_hash: &KeyHash| {
            staged_hashes.contains(key_hash) || replicator.env.store.contains_hash(*key_hash)
        };
        template.key_hashes.iter().any(is_held)
            || !(self.attempt_counts.contains_key(&template.version) || is_share_spent())
    }

    fn select_copy_mode(&self, templates: &[Arc<Advertisement>], write_coverage: f64) -> CopyMode {
        let (replicator, env) = (&self.replicator, &self.replicator.env);
        if replicator.advertisements.is_flash_scarce() {
            return CopyMode::Divided;
        }
        let min_holder_count = LAGGING_HOLDER_SHARE * env.list_neighbor_rates().len() as f64;
        let staged_hashes = replicator.cache.lock_memory_tier().list_staged_hashes();
        let (mut total_count, mut missing_count, mut lagging_count) = (0.0, 0.0, 0.0);
        for template in templates {
            // The neighbors may have lost their caches too.
            let is_lost = self.lost_versions.contains(&template.version);
            for (key_hash, token_count, _) in template.iter_blocks() {
                total_count += token_count as f64;
                if !staged_hashes.contains(&key_hash) && !env.store.contains_hash(key_hash) {
                    missing_count += token_count as f64;
                    let is_lagging =
                        is_lost || env.find_holders(key_hash).len() as f64 > min_holder_count;
                    lagging_count += token_count as f64 * f64::from(is_lagging);
                }
            }
        }
        let group_bytes = replicator.cache.lock_memory_tier().capacity_bytes() as f64;
        let compute_time_s = MIN_AFFORDABLE_SHARE * missing_count / env.get_prefill_tokens_per_s();
        let min_lagging_count =
            (LAGGING_TOKEN_SHARE * total_count).max(env.convert_to_tokens(group_bytes));
        if lagging_count > min_lagging_count {
            CopyMode::CatchingUp
        } else if write_coverage >= MIN_WRITE_COVERAGE
            && replicator.budgets.can_afford_copies(compute_time_s)
        {
            CopyMode::Complete
        } else {
            CopyMode::Divided
        }
    }

    fn update_flash_price(&mut self) {
        let replicator = &self.replicator;
        let staged_blocks = replicator.cache.lock_memory_tier().list_staged();
        let staged_bytes: u64 = staged_blocks
            .iter()
            .map(|block| replicator.env.store.compute_size_bytes(block))
            .sum();
        let copy_bytes =
            (2 * BLOCK_TOKENS * replicator.env.model_info.state_bytes_per_token) as u64;
        let needed_bytes = (replicator.env.store.get_used_bytes() + staged_bytes + copy_bytes)
            .saturating_sub(replicator.cache.budget_bytes());
        // As the budgets run out, a copy must be more valuable than a growing share of the stored
        // blocks. That leaves budget for new templates. See journal/local-valuation.md.
        // A cache that holds most templates displaces only worthless blocks, and has the write price.
        let is_flash_scarce = replicator.advertisements.is_flash_scarce();
        let surplus_bytes = f64::from(is_flash_scarce)
            * replicator.budgets.get_scarcity()
            * replicator.env.store.get_used_bytes() as f64;
        self.flash_price = match needed_bytes {
            0 => 0.0,
            _ => {
                COPY_FACTOR
                    * compute_price(
                        &replicator.evictor.rank_blocks(&staged_blocks),
                        needed_bytes + surplus_bytes as u64,
                    )
            }
        };
    }

    fn evaluate_copies(&self, templates: &[Arc<Advertisement>]) -> Vec<Option<PlannedCopy>> {
        if templates.is_empty() {
            return Vec::new();
        }
        let replicator = &self.replicator;
        let valuation = Valuation::new(&replicator.valuator);
        let staged_hashes = replicator.cache.lock_memory_tier().list_staged_hashes();
        let is_divided = replicator.saver.get_copy_mode() == CopyMode::Divided;
        let evaluate_copy = |template: &Arc<Advertisement>| {
            // Without a certificate, as after an upgrade, stored blocks serve no neighbor.
            let is_signed = !replicator.env.policy.attests
                || replicator
                    .templates
                    .library()
                    .has_certificate(template.version);
            let is_held = |key_hash: &KeyHash| {
                (is_signed || Some(key_hash) != template.key_hashes.last())
                    && (staged_hashes.contains(key_hash)
                        || replicator.env.store.contains_hash(*key_hash))
            };
            let min_gain = self.flash_price * COPY_OVERHEAD_TOKENS;
            let CopyGain {
                gain,
                token_count,
                blocks,
            } = valuation.evaluate_copy(template, self.flash_price, min_gain, is_held);
            let is_withdrawn =
                || (replicator.templates.library()).is_withdrawn(&template.version.id);
            (gain > min_gain && !is_withdrawn()).then_some(())?;
            let mut price = self.write_price;
            // A neighborhood may have no designated holder, or one that cannot afford the template.
            let is_elected = (is_divided || price > 0.0) && replicator.is_elected(template);
            if is_elected {
                price = price.min(ELECTED_PRICE_SHARE * gain / token_count as f64);
            }
            let is_begun = template.key_hashes.iter().any(is_held);
            let min_value = price * if is_begun { COMPLETION_FACTOR } else { 1.0 };
            (blocks.iter().any(|(.., value)| *value > min_value)).then(|| PlannedCopy {
                gain,
                token_count,
                kept_token_count: (blocks.iter())
                    .filter_map(|(_, token_count, value)| (*value >= price).then_some(token_count))
                    .sum(),
                is_elected: is_elected && is_divided,
                omitted_blocks: (blocks.iter())
                    .filter_map(|(key_hash, _, value)| (*value < price).then_some(*key_hash))
                    .collect(),
            })
        };
        templates.iter().map(evaluate_copy).collect()
    }

    fn review_templates(&mut self, templates: Vec<Arc<Advertisement>>) {
        let replicator = &self.replicator;
        let mode = replicator.saver.get_copy_mode();
        // With a delay per template, each box would begin with a random one of a batch, and every
        // relay would pull all of their texts at once (P7).
        let mut common_delay = None;
        for (template, copy) in templates.iter().zip(self.evaluate_copies(&templates)) {
            let previous = self.candidates.remove(&template.version);
            let Some(PlannedCopy {
                gain,
                token_count,
                kept_token_count,
                is_elected,
                ..
            }) = copy
            else {
                continue;
            };
            let has_text = !template.is_marked()
                || (replicator
                    .templates
                    .library()
                    .get_text(&template.version.id))
                .is_some();
            // Only the engine paces such a copy.
            let is_unpaced = match mode {
                CopyMode::Complete => has_text,
                CopyMode::Divided => false,
                CopyMode::CatchingUp => true,
            };
            let draw_due_time = || {
                let attempt_count = self
                    .attempt_counts
                    .get(&template.version)
                    .map_or(0, |count| *count);
                let start_time =
                    Instant::now() + MIN_REVIEW_INTERVAL * (4_u32.pow(attempt_count.min(7)) - 1);
                let draw_delay = || replicator.draw_copy_delay(template, token_count);
                match mode {
                    CopyMode::CatchingUp => start_time,
                    // Only after an edit. The signers of a new template still exchange their signatures.
                    CopyMode::Complete if has_text && template.attestations.is_empty() => {
                        start_time
                    }
                    CopyMode::Divided if is_elected => start_time,
                    CopyMode::Divided => start_time + draw_delay(),
                    CopyMode::Complete => start_time + *common_delay.get_or_insert_with(draw_delay),
                }
            };
            // The saving per second of engine time, if a wait costs its square.
            let saving =
                (f64::from(template.use_count) + PRIOR_USE_COUNT) * kept_token_count as f64;
            // Neighbors that divide the copies should start at different ends of their common list.
            // Otherwise a common order lets them share the texts that they relay.
            let priority = match mode {
                CopyMode::Divided => {
                    gain / token_count as f64 * replicator.env.lock_rng().random::<f64>()
                }
                _ if is_unpaced && replicator.is_presumed_holder(template) => {
                    PRESUMED_HOLDER_FACTOR * saving
                }
                _ => saving,
            };
            let candidate = Candidate {
                due_time: previous.map_or_else(draw_due_time, |previous| previous.due_time),
                priority,
                is_elected,
                credit_intervals: match mode {
                    _ if is_unpaced => None,
                    CopyMode::Divided if is_elected => Some(ELECTED_CREDIT_INTERVALS),
                    CopyMode::Divided if replicator.advertisements.is_flash_scarce() => {
                        Some(SCARCE_CREDIT_INTERVALS)
                    }
                    _ => Some(CREDIT_INTERVALS),
                },
            };
            self.candidates.insert(template.version, candidate);
        }
    }

    /// What delays the next copy.
    fn find_wait_cause(&self, debt: &Debt) -> PlannerActivity {
        let budgets = &self.replicator.budgets;
        let candidates = self.candidates.values();
        match candidates.min_by_key(|candidate| candidate.get_start_time(debt)) {
            _ if !budgets.can_afford_copies(0.0) => PlannerActivity::ComputeBudget,
            _ if !budgets.has_replica_budget() => PlannerActivity::WriteBudget,
            Some(next) if next.get_start_time(debt) > next.due_time.max(debt.time) => {
                PlannerActivity::AirtimeBudget
            }
            Some(_) => PlannerActivity::CopyDelay,
            None if self.write_price > 0.0 => PlannerActivity::WriteBudget,
            None => PlannerActivity::NoDemand,
        }
    }

    fn take_best_candidate(&mut self, debt: &Debt) -> Option<TemplateVersion> {
        let now = Instant::now();
        let (&version, _) = (self.candidates.iter())
            .filter(|(_, candidate)| candidate.get_start_time(debt) <= now)
            .max_by(|(_, left), (_, right)| {
                (left.is_elected.cmp(&right.is_elected))
                    .then(left.priority.total_cmp(&right.priority))
            })?;
        self.candidates.remove(&version);
        Some(version)
    }

    async fn copy_template(&mut self, version: TemplateVersion) -> Option<()> {
        let replicator = self.replicator.clone();
        let (advertiser, advertisement) = replicator.advertisements.get_advertisement(&version)?;
        let evaluate_copy = || {
            let copy = (self.evaluate_copies(std::slice::from_ref(&advertisement))).remove(0);
            copy.filter(|_| replicator.budgets.has_replica_budget())
        };
        let mut copy = evaluate_copy()?;
        let size_bytes = copy.token_count * replicator.env.model_info.state_bytes_per_token;
        if !{ (replicator.cache.lock_memory_tier()).has_staging_room(size_bytes) } {
            replicator.report_activity(PlannerActivity::Flush);
            replicator.saver.flush_staged_blocks(true).await;
            // A neighbor may have saved a copy meanwhile.
            copy = evaluate_copy()?;
        }
        let attempt_count = self.attempt_counts.get(&version).unwrap_or(&0) + 1;
        self.attempt_counts.insert(version, attempt_count);
        self.reviewed_state = None;
        let members = replicator
            .member_shares
            .list_paying_members(advertiser, &advertisement);
        (members.iter().all(|member| {
            replicator
                .member_shares
                .fits_member_share(member, &advertisement)
        }))
        .then_some(())?;
        replicator.report_activity(PlannerActivity::TextDownload);
        let template = replicator
            .texts
            .obtain_advertised_template(&advertisement, attempt_count <= MAX_UPSTREAM_ATTEMPT_COUNT)
            .await;
        // The memory tier may lose its other blocks before the job runs.
        let missing_blocks = (template.iter().flat_map(|template| &template.chain))
            .filter(|id| !replicator.cache.is_held(id));
        let token_count = missing_blocks.map(|id| usize::from(id.token_count)).sum();
        for &member in &members {
            // A verification may have spent the share during the text's transfer.
            ((replicator.member_shares).admit_member_job(member, token_count)).then_some(())?;
            (replicator.member_shares).record_copy(member, advertisement.clone());
        }
        let template = template.filter(|template| {
            Advertisement::new(version, template.base, &template.layout).key_hashes
                == advertisement.key_hashes
        })?;
        let job = BackgroundJob {
            omitted_blocks: copy.omitted_blocks,
            ..BackgroundJob::new(Purpose::Replica, template.clone())
        };
        replicator.report_activity(PlannerActivity::CopyJob);
        let used_time_s = replicator.work.run_background_job(job).await;
        let is_interrupted = replicator.env.policy.attests
            && !replicator.templates.library().has_certificate(version);
        if let Some(count) = self
            .attempt_counts
            .get_mut(&version)
            .filter(|_| is_interrupted)
        {
            *count = MAX_INTERRUPTION_COUNT.min(*count);
        }
        let charged_time_s = match is_interrupted {
            true => used_time_s,
            false => used_time_s.max(MIN_JOB_DURATION_S),
        };
        for member in members {
            (replicator.member_shares).refund_member_job(member, token_count, charged_time_s);
        }
        let is_needed_soon = replicator.advertisements.is_flash_scarce()
            && !replicator.has_neighbor_copy(&advertisement);
        let is_elected = replicator.is_elected(&advertisement);
        if is_needed_soon || is_elected {
            replicator
                .rendezvous
                .report_staged_copy(advertisement.clone());
        }
        // After an edit, the advertiser may be the only box that has computed the template.
        let is_advertiser = advertiser == replicator.env.local_id();
        if (advertisement.attestations.is_empty() || is_advertiser)
            && replicator.templates.library().has_certificate(version)
        {
            if is_advertiser || is_elected || replicator.saver.get_copy_mode() == CopyMode::Divided
            {
                replicator.certifier.start_certification(template, None);
            } else {
                replicator.defer_certification(template);
            }
        }
        // One copy hardly changes the price in a large cache.
        if self.flash_price == 0.0 || size_bytes as u64 > replicator.cache.budget_bytes() / 64 {
            self.update_flash_price();
        }
        Some(())
    }
}
