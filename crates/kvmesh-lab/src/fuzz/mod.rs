//! Seeded simulation of random workloads with random faults, with every promise checked.
//!
//! These faults are not injected:
//! - Changed protocol messages and addresses, which the tests of `kvmesh-net` and `kvmesh-node`
//!   cover, and damage to files other than blocks, which the fuzz target `stored_files` covers.
//! - A slow monotonic clock, or a wrong wall clock. `clippy.toml` disallows reading the latter.
//! - Disk latency that depends on size, a page cache, and a failed sync of a new directory's name.
//! - Errors in the listings and identity files that a node cannot start without.

mod case;
mod changes;
mod client_profiles;
mod cluster;
mod currency;
mod dishonesty;
mod fault_counts;
mod final_state;
mod generator;
mod prompt_delay;
mod revocation;
mod revoked_contact;
mod rollouts;
mod serving;
mod signature_delay;

use std::cell::RefCell;
use std::convert::Infallible;

use anyhow::{Result, ensure};
use kvmesh_node::FetchMode;
use kvmesh_sim::run_simulation;
use tokio::time::Instant;

pub use case::Case;
pub(crate) use case::{Action, CaseWriter, Edit};
pub(crate) use cluster::FaultyCluster;
pub use fault_counts::{FaultCounts, count_faults};
pub use generator::{
    generate_case, generate_client_case, generate_collusion_case, generate_estate_case,
    generate_rollout_case,
};

use crate::checker::{CaseCounts, PromptDelay, WorstDelays, check_promises_with_restarts};
use crate::cluster::ClusterSettings;
use crate::evidence::Evidence;
use crate::replay::Replay;

pub struct FuzzOutcome {
    pub evidence: Evidence,
    /// One line per violation, beginning with its kind and a colon, in order of kind.
    pub failures: Vec<String>,
    pub case_counts: CaseCounts,
    pub worst_delays: WorstDelays,
}

impl FuzzOutcome {
    pub(crate) fn add_findings(&mut self, findings: Findings) {
        self.failures.extend(findings.failures.into_inner());
        (self.failures).sort_by(|left, right| left.split(':').next().cmp(&right.split(':').next()));
        self.case_counts.extend(findings.case_counts.into_inner());
        self.worst_delays
            .merge(&findings.worst_delays.into_inner(), "");
    }
}

/// The results of the checks that the promise checker does not make.
#[derive(Default)]
pub(crate) struct Findings {
    failures: RefCell<Vec<String>>,
    case_counts: RefCell<CaseCounts>,
    worst_delays: RefCell<WorstDelays>,
}

impl Findings {
    pub fn check(
        &self,
        kind: &'static str,
        is_valid: bool,
        describe_failure: impl FnOnce() -> String,
    ) {
        *self.case_counts.borrow_mut().entry(kind).or_default() += 1;
        if !is_valid {
            self.failures
                .borrow_mut()
                .push(format!("{kind}: {}", describe_failure()));
        }
    }

    /// Requires `delay_s` to be at most `limit_s`, and keeps the worst delay of `kind`.
    pub fn check_delay(
        &self,
        kind: &'static str,
        delay_s: f64,
        limit_s: f64,
        describe_case: impl Fn() -> String,
    ) {
        (self.worst_delays.borrow_mut()).record(kind, delay_s, limit_s, &describe_case);
        self.check(kind, delay_s <= limit_s, || {
            format!("{delay_s:.2} s exceeds {limit_s} s: {}", describe_case())
        });
    }
}

pub fn run_case(case: &Case, settings: &ClusterSettings) -> Result<FuzzOutcome> {
    run_observed_case(case, settings, async |_| std::future::pending().await)
}

/// `observe_cluster` runs beside the replay, from time 0.
pub(crate) fn run_observed_case(
    case: &Case,
    settings: &ClusterSettings,
    observe_cluster: impl AsyncFnOnce(&FaultyCluster) -> Infallible,
) -> Result<FuzzOutcome> {
    ensure!(
        case.workload.split_history().0.is_empty(),
        "a case must have no negative at_s"
    );
    run_simulation(async {
        let replay = Replay::new(&case.workload, settings);
        let cluster = FaultyCluster::start(case, settings).await?;
        tokio::select! {
            biased;
            never = cluster.run_injections() => match never {},
            never = observe_cluster(&cluster) => match never {},
            result = replay.replay_measured(&cluster, Instant::now()) => result?,
        }
        let mut evidence = replay.finish().await?;
        cluster.complete_evidence(&mut evidence);
        cluster.check_revocation(&evidence);
        serving::check_probes(&evidence, &cluster.probes.take(), &cluster.findings);
        let used_blocks = cluster.used_blocks.take();
        signature_delay::check_signature_delays(
            case,
            &evidence,
            &used_blocks,
            settings
                .engine_profile
                .unwrap_or_default()
                .prefill_tokens_per_s,
            &cluster.findings,
        );
        let is_restart_justified = |delay: &PromptDelay| {
            let knew_revocation = cluster.knows_revocation(delay.node, delay.sent_s);
            prompt_delay::is_restart_justified(&case.injections, delay, knew_revocation)
        };
        let check_result = check_promises_with_restarts(settings, &evidence, &is_restart_justified);
        if settings.node_policy.fetch_mode != FetchMode::Sequential {
            prompt_delay::check_prompt_delays(
                case,
                &evidence,
                &check_result.prompt_delays,
                &cluster.findings,
                is_restart_justified,
            );
        }
        let failures = (check_result.violations.iter()).map(ToString::to_string);
        let mut outcome = FuzzOutcome {
            evidence,
            failures: failures.collect(),
            case_counts: check_result.case_counts,
            worst_delays: check_result.worst_delays,
        };
        outcome.add_findings(cluster.findings);
        Ok(outcome)
    })
}
