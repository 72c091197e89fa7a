//! A run's output files.

mod chart;
mod control_traffic;
mod html;
mod load;
mod phases;
mod prompt_time;
mod prompts;
mod rollout;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use kvmesh_core::trace::Event;
use kvmesh_engine::EngineProfile;
use kvmesh_node::Policy;
use serde::Serialize;

use crate::checker::{CaseCounts, check_promises};
use crate::cluster::ClusterSettings;
use crate::evidence::{Evidence, Violation, ViolationKind};
use crate::files::{write_file, write_json_lines};
use crate::links::Routing;
use crate::policy::LabPolicy;
use crate::workload::{Scenario, Workload};
use control_traffic::ControlTraffic;
pub(crate) use load::{DAY_S, MAX_BACKGROUND_SHARE};
use load::{HistoryShares, MeshRates, NodeLoad, compute_history_shares, compute_node_loads};
use phases::{PhaseTotals, sum_phases};
use prompt_time::split_prompt_times;
use prompts::{
    Percentiles, PromptTotals, format_prompt, iterate_measured_prompts, sum_prompts_by_tag,
};
use rollout::RolloutTotals;

/// The files that only a finished run has.
pub const RESULT_FILE_NAMES: [&str; 3] = ["prompts.jsonl", "report.json", "report.html"];
const MAX_EXAMPLES_PER_KIND: usize = 10;

/// The content of `report.json`.
#[derive(Debug, Serialize)]
pub struct Report {
    pub scenario: Scenario,
    pub policy: LabPolicy,
    pub node_policy: Policy,
    pub engine_profile: Option<EngineProfile>,
    pub routing: Routing,
    pub mac_config: kvmesh_sim::MacConfig,
    pub zone_count: usize,
    pub is_simulated: bool,
    pub violations: BTreeMap<ViolationKind, usize>,
    /// Whether the policy breaks promises by design. The run fails regardless.
    pub violations_are_expected: bool,
    pub violation_examples: Vec<Violation>,
    /// How many cases each check examined.
    pub checked_cases: CaseCounts,
    /// The prompts that abandoned a fetch, history included.
    pub abandoning_prompt_count: usize,
    /// Their largest delay against computing locally. It is negative if all of them gained time.
    pub max_abandoned_fetch_delay_s: Option<f64>,
    /// Why the measurements must not be used, if so.
    pub invalid_reason: Option<String>,
    pub measured_duration_s: f64,
    /// By tag. `all` covers every measured prompt.
    pub prompts: BTreeMap<String, PromptTotals>,
    pub mesh: MeshTraffic,
    pub history: HistoryShares,
    pub phases: Vec<PhaseTotals>,
    /// Of the last `rollout` event.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollout: Option<RolloutTotals>,
    /// 0 in a simulation, whose nodes are not processes.
    pub node_peak_rss_mb: f64,
    /// How far the emulator was behind real time.
    pub emulator_lag: Option<String>,
    /// Over the measured period, by node index.
    pub nodes: Vec<NodeLoad>,
}

#[derive(Debug, Serialize)]
pub struct MeshTraffic {
    /// Over the measured period.
    #[serde(flatten)]
    pub rates: MeshRates,
    #[serde(flatten)]
    pub control: ControlTraffic,
}

impl Report {
    /// Checks the promises, and sums up the run.
    pub fn new(
        workload: &Workload,
        settings: &ClusterSettings,
        evidence: &Evidence,
    ) -> Result<Self> {
        let check_result = check_promises(settings, evidence);
        let violations = &check_result.violations;
        let [first, .., last] = &evidence.traffic_samples[..] else {
            anyhow::bail!("the evidence has fewer than 2 traffic samples");
        };
        let select_kind = |kind| {
            violations
                .iter()
                .filter(move |violation| violation.kind == kind)
        };
        let fetch_delays_s = (check_result.prompt_delays.iter())
            .filter(|delay| delay.has_abandoned_fetch)
            .map(|delay| delay.delay_s);
        let history = compute_history_shares(workload, evidence);
        Ok(Self {
            scenario: workload.scenario.clone(),
            policy: settings.policy,
            node_policy: settings.node_policy,
            engine_profile: settings.engine_profile,
            routing: settings.routing,
            mac_config: settings.mac_config,
            zone_count: settings.list_join_nodes().count(),
            is_simulated: true,
            violations: ViolationKind::ALL
                .map(|kind| (kind, select_kind(kind).count()))
                .into(),
            violations_are_expected: settings.policy.expects_violations(),
            violation_examples: (ViolationKind::ALL.into_iter())
                .flat_map(|kind| select_kind(kind).take(MAX_EXAMPLES_PER_KIND).cloned())
                .collect(),
            checked_cases: check_result.case_counts.clone(),
            abandoning_prompt_count: fetch_delays_s.clone().count(),
            max_abandoned_fetch_delay_s: fetch_delays_s.reduce(f64::max),
            invalid_reason: history.check_budgets().err().map(|error| error.to_string()),
            measured_duration_s: evidence.end_s,
            prompts: sum_prompts_by_tag(evidence),
            mesh: MeshTraffic {
                rates: MeshRates::new(&first.value, &last.value, last.time_s - first.time_s),
                control: ControlTraffic::new(evidence, first, last),
            },
            history,
            phases: sum_phases(settings, evidence),
            rollout: RolloutTotals::new(evidence),
            node_peak_rss_mb: 0.0,
            emulator_lag: None,
            nodes: compute_node_loads(evidence, &first.value, &last.value),
        })
    }

    pub fn count_violations(&self) -> usize {
        self.violations.values().sum()
    }

    /// Writes the files of [`RESULT_FILE_NAMES`].
    pub fn write_files(&self, evidence: &Evidence, output_directory: &Path) -> Result<()> {
        let [prompts_path, json_path, html_path] =
            RESULT_FILE_NAMES.map(|name| output_directory.join(name));
        let times = split_prompt_times(evidence);
        let rows = iterate_measured_prompts(evidence)
            .map(|prompt| format_prompt(prompt, times.get(&prompt.line)));
        write_json_lines(&prompts_path, rows)?;
        write_file(&json_path, serde_json::to_string_pretty(self)? + "\n")?;
        write_file(&html_path, html::render_page(self, evidence))
    }

    /// Returns a few lines for the terminal.
    pub fn format_summary(&self) -> String {
        let totals = &self.prompts["all"];
        let mut lines = vec![format!(
            "{} with policy {}: {} answered, {} node_down, {} failed",
            self.scenario.name,
            self.policy,
            totals.answered_count,
            totals.node_down_count,
            totals.failed_count
        )];
        if let Some(Percentiles { p50, p95, p99, .. }) = totals.ttft_s {
            lines.push(format!(
                "TTFT p50 / p95 / p99: {p50:.2} / {p95:.2} / {p99:.2} s"
            ));
        }
        lines.push(format!(
            "traffic: {:.1} packets/s and {:.1} KB/s, of which control {:.1} packets/s and {:.1} KB/s",
            self.mesh.rates.packets_per_s,
            self.mesh.rates.bytes_per_s / 1e3,
            self.mesh.rates.control_packets_per_s,
            self.mesh.rates.control_bytes_per_s / 1e3,
        ));
        lines.push(format!(
            "busiest five minutes: {:.1} control packets/s, until {:.0} s",
            self.mesh.control.max_control_packets_per_s, self.mesh.control.max_control_window_end_s,
        ));
        lines.push(format!(
            "control airtime in the busiest collision domain: {:.1} %, and {:.1} % in the worst five minutes",
            100.0 * self.mesh.control.busiest_domain_control_share,
            100.0 * self.mesh.control.max_five_minute_control_share,
        ));
        lines.extend(self.rollout.as_ref().map(RolloutTotals::format_summary));
        let qualifier = if self.violations_are_expected {
            " (expected with this policy)"
        } else {
            ""
        };
        lines.push(format!(
            "violations: {}{qualifier}",
            self.count_violations()
        ));
        let examples = self.violation_examples.iter();
        lines.extend(examples.map(|violation| format!("  {violation}")));
        lines.join("\n")
    }
}

/// Writes every node's trace events, history included, in order of time.
pub fn write_trace(evidence: &Evidence, path: &Path) -> Result<()> {
    #[derive(Serialize)]
    struct Row<'a> {
        time_s: f64,
        node: usize,
        #[serde(flatten)]
        event: &'a Event,
    }
    let mut rows = Vec::new();
    for (node, trace) in evidence.traces.iter().enumerate() {
        rows.extend(trace.iter().map(|item| Row {
            time_s: item.time_s,
            node,
            event: &item.value,
        }));
    }
    rows.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    write_json_lines(path, rows)
}
