//! Checks a run's evidence against the promises.
//!
//! A node is checked against what others saw: the client's answers, the emulator's packet counts, the
//! requests that holders received, the neighbors' copies of its summary, and its files. Its own
//! trace only says what it claimed, such as that a block is saved.
//!
//! The checks have these limits:
//! - Packets are encrypted, so privacy is checked on keys, files and summary bits, not on payloads.
//! - A request that is lost counts as a contact only in a simulation, and not on a reused connection.
//! - A text counts as public if any node marked it, or the operator published it, at any time.
//! - A template's version is judged by the connection to the node that published it. The fuzzer's
//!   prompts send the text instead of selecting it.
//! - `flood` keeps no catalogs after the history, so `catalog_delay` is not checked for it.
//!
//! Focused tests cover what random faults rarely reach. Run each with `cargo test --workspace NAME`:
//! - Wrong or damaged state: `wrong_state`, `every_flipped_byte`, `state_of_other_weights`,
//!   `revoking_one_of_two`
//! - Failing flash: `read_errors::`, `a_hung_read`, `large_cache::`
//! - Privacy: `correct_guess`, `takes_no_less_time`, `packet_times_do_not_depend`,
//!   `logs_metrics_and_files`, `reset_erases_use`
//! - Operator changes: `template_races::`, `old_disk_catches_up`, `catch_up::`, `lossy_join::`
//! - Dishonest members: `dishonest_member`, `exhaustion`, `quota`, `altered_messages`

mod answers;
mod catalog;
mod delays;
mod durability;
mod holdings;
mod intervals;
mod lookups;
mod privacy;
mod prompts;
mod removals;
mod servability;
mod starvation;
mod summary_bits;
mod templates;
#[cfg(test)]
mod tests;
mod timeline;

use std::cell::RefCell;
use std::collections::BTreeMap;

use kvmesh_core::identity::NodeId;
use kvmesh_engine::EngineProfile;
use kvmesh_node::FetchMode;

use crate::cluster::ClusterSettings;
use crate::evidence::{Evidence, Violation, ViolationKind};
use crate::policy::LabPolicy;
pub use answers::{MAX_FETCH_DELAY_S, PromptDelay};
pub use delays::{WorstDelay, WorstDelays};
use holdings::Holding;
pub(crate) use intervals::{Intervals, subtract_periods};
pub(crate) use summary_bits::MAX_PACKET_DELAY_S;
pub(crate) use timeline::Timeline;

/// How many cases each check examined, by its name. A check without cases cannot fail.
pub type CaseCounts = BTreeMap<&'static str, usize>;

/// The cases that were examined for the promise whose violations have `kind`.
pub fn count_promise_cases(case_counts: &CaseCounts, kind: ViolationKind) -> usize {
    let is_of_kind = |check_name: &str| {
        check_name == kind.get_name()
            || (kind == ViolationKind::Privacy
                && (check_name.starts_with("privacy_") || check_name == "summary_bits"))
    };
    let counts = case_counts.iter().filter(|(name, _)| is_of_kind(name));
    counts.map(|(_, count)| count).sum()
}

pub struct CheckResult {
    /// In the order of their kinds.
    pub violations: Vec<Violation>,
    pub case_counts: CaseCounts,
    pub worst_delays: WorstDelays,
    pub prompt_delays: Vec<PromptDelay>,
}

/// The evidence, with the indexes that several checks share.
struct Run<'a> {
    settings: &'a ClusterSettings,
    evidence: &'a Evidence,
    engine_profile: EngineProfile,
    timeline: Timeline,
    is_restart_justified: &'a dyn Fn(&PromptDelay) -> bool,
    /// By node index.
    holdings: Vec<Vec<Holding>>,
    node_indexes: BTreeMap<NodeId, usize>,
    case_counts: RefCell<CaseCounts>,
    worst_delays: RefCell<WorstDelays>,
}

impl Run<'_> {
    fn count_cases(&self, check_name: &'static str, count: usize) {
        *self.case_counts.borrow_mut().entry(check_name).or_default() += count;
    }

    fn describe_node(&self, id: &NodeId) -> String {
        match self.node_indexes.get(id) {
            Some(node) => format!("node {node}"),
            None => format!("unknown node {id:?}"),
        }
    }
}

pub fn check_promises(settings: &ClusterSettings, evidence: &Evidence) -> CheckResult {
    check_promises_with_restarts(settings, evidence, &|_| false)
}

/// Excuses the discarded runs of the prompts for which `is_restart_justified` holds.
pub(crate) fn check_promises_with_restarts(
    settings: &ClusterSettings,
    evidence: &Evidence,
    is_restart_justified: &dyn Fn(&PromptDelay) -> bool,
) -> CheckResult {
    // A real model's speed is unknown.
    let is_speed_known = evidence.real_model.is_none();
    let is_overlapped = settings.node_policy.fetch_mode != FetchMode::Sequential;
    let timeline = Timeline::new(&settings.scenario, evidence);
    let run = &Run {
        settings,
        evidence,
        engine_profile: settings.engine_profile.unwrap_or_default(),
        holdings: holdings::list_holdings(evidence, &timeline),
        timeline,
        is_restart_justified,
        node_indexes: evidence.node_ids.iter().copied().zip(0..).collect(),
        case_counts: RefCell::default(),
        worst_delays: RefCell::default(),
    };
    let check_kind = |kind| {
        let descriptions = match kind {
            ViolationKind::WrongAnswer => [
                answers::find_wrong_answers(run),
                templates::find_disallowed_versions(run),
            ]
            .concat(),
            ViolationKind::Unanswered if is_speed_known => [
                answers::find_unanswered_prompts(run),
                starvation::find_starved_prompts(run),
            ]
            .concat(),
            ViolationKind::Unanswered => answers::find_unanswered_prompts(run),
            ViolationKind::SlowFallback if is_speed_known && is_overlapped => [
                answers::find_slow_fallbacks(run),
                answers::find_unreported_slow_fallbacks(run),
            ]
            .concat(),
            ViolationKind::SlowFallback => answers::find_slow_fallbacks(run),
            ViolationKind::PeerLimit => lookups::find_excess_contacts(run),
            ViolationKind::Broadcast => lookups::find_broadcasts(run),
            ViolationKind::Durability => [
                durability::find_lost_blocks(run),
                servability::find_advertised_withheld_blocks(run),
                removals::find_unjustified_removals(
                    run,
                    settings.scenario.get_cache_budget_bytes(),
                ),
            ]
            .concat(),
            // Its nodes keep no catalogs after the history.
            ViolationKind::CatalogDelay if settings.policy == LabPolicy::Flood => Vec::new(),
            ViolationKind::CatalogDelay => catalog::find_late_summaries(run),
            ViolationKind::Privacy => privacy::find_private_keys(run),
        };
        (descriptions.into_iter()).map(move |description| Violation { kind, description })
    };
    let mut violations: Vec<_> = (ViolationKind::ALL.into_iter().flat_map(check_kind))
        .chain(summary_bits::find_unexplained_bits(run))
        .collect();
    violations.sort_by_key(|violation| violation.kind);
    CheckResult {
        violations,
        prompt_delays: answers::measure_prompt_delays(run),
        case_counts: run.case_counts.take(),
        worst_delays: run.worst_delays.take(),
    }
}
