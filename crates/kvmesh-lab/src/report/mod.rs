//! A run's output files.

mod chart;
mod html;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use kvmesh_core::trace::Event;
use kvmesh_node::{Policy, TokenSources};
use serde::Serialize;
use serde_json::{Value, json};

use crate::checker::{CaseCounts, Verdict};
use crate::cluster::{ClusterSettings, TrafficCounters};
use crate::evidence::{Evidence, PromptEvidence, PromptOutcome, Violation, ViolationKind};
use crate::policy::LabPolicy;
use crate::workload::{Scenario, Workload};

/// The files that only a finished run has.
pub const RESULT_FILE_NAMES: [&str; 3] = ["prompts.jsonl", "report.json", "report.html"];
pub(crate) const DAY_S: f64 = 86_400.0;
/// Of airtime and of compute, for the history's background work.
pub(crate) const MAX_BACKGROUND_SHARE: f64 = 0.1;
const MAX_EXAMPLES_PER_KIND: usize = 10;

/// The content of `report.json`.
#[derive(Debug, Serialize)]
pub struct Report {
    pub scenario: Scenario,
    pub policy: LabPolicy,
    pub node_policy: Policy,
    pub is_simulated: bool,
    pub violations: BTreeMap<ViolationKind, usize>,
    /// Whether the policy breaks promises by design, so that violations do not fail the run.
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
    pub mesh: MeshRates,
    pub history: HistoryShares,
    /// 0 in a simulation, whose nodes are not processes.
    pub node_peak_rss_mb: f64,
    /// How far the emulator was behind real time.
    pub emulator_lag: Option<String>,
    /// Over the measured period, by node index.
    pub nodes: Vec<NodeLoad>,
}

#[derive(Debug, Default, Serialize)]
pub struct PromptTotals {
    pub answered_count: usize,
    pub node_down_count: usize,
    pub failed_count: usize,
    pub ttft_s: Option<Percentiles>,
    #[serde(flatten)]
    pub sources: TokenSources,
}

#[derive(Debug, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p95: f64,
    pub p99: f64,
    pub max: f64,
}

#[derive(Debug, Serialize)]
pub struct MeshRates {
    pub packets_per_s: f64,
    pub bytes_per_s: f64,
    pub control_packets_per_s: f64,
    pub control_bytes_per_s: f64,
    /// The mean number of frames on the air.
    pub airtime_s_per_s: f64,
}

/// Of the history's span, or of a day if that is longer, at the busiest node.
#[derive(Debug, Serialize)]
pub struct HistoryShares {
    pub airtime_share: f64,
    pub background_compute_share: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeLoad {
    pub prompt_count: usize,
    pub computed_tokens: usize,
    pub received_lookup_count: usize,
    pub saved_tokens: usize,
    pub background_compute_s: f64,
    pub sent_bytes: u64,
}

impl Report {
    pub fn new(
        workload: &Workload,
        settings: &ClusterSettings,
        evidence: &Evidence,
        verdict: &Verdict,
    ) -> Result<Self> {
        let violations = &verdict.violations;
        let [first, .., last] = &evidence.traffic_samples[..] else {
            anyhow::bail!("the evidence has fewer than 2 traffic samples");
        };
        let select_kind = |kind| {
            violations
                .iter()
                .filter(move |violation| violation.kind == kind)
        };
        let history = compute_history_shares(workload, evidence);
        Ok(Self {
            scenario: workload.scenario.clone(),
            policy: settings.policy,
            node_policy: settings.node_policy,
            is_simulated: true,
            violations: ViolationKind::ALL
                .map(|kind| (kind, select_kind(kind).count()))
                .into(),
            violations_are_expected: settings.policy.expects_violations(),
            violation_examples: (ViolationKind::ALL.into_iter())
                .flat_map(|kind| select_kind(kind).take(MAX_EXAMPLES_PER_KIND).cloned())
                .collect(),
            checked_cases: verdict.case_counts.clone(),
            abandoning_prompt_count: verdict.fetch_delays.len(),
            max_abandoned_fetch_delay_s: (verdict.fetch_delays.iter())
                .map(|delay| delay.delay_s)
                .reduce(f64::max),
            invalid_reason: history.check_budgets().err().map(|error| error.to_string()),
            measured_duration_s: evidence.end_s,
            prompts: sum_prompts_by_tag(evidence),
            mesh: MeshRates::new(&first.value, &last.value, last.time_s - first.time_s),
            history,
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
        write_json_lines(
            &prompts_path,
            iterate_measured_prompts(evidence).map(format_prompt),
        )?;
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
            self.mesh.packets_per_s,
            self.mesh.bytes_per_s / 1e3,
            self.mesh.control_packets_per_s,
            self.mesh.control_bytes_per_s / 1e3,
        ));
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
        lines.extend(
            examples.map(|violation| format!("  {:?}: {}", violation.kind, violation.description)),
        );
        lines.join("\n")
    }
}

impl MeshRates {
    fn new(start: &TrafficCounters, end: &TrafficCounters, duration_s: f64) -> Self {
        let compute_rate = |get_count: fn(&TrafficCounters) -> u64| {
            (get_count(end) - get_count(start)) as f64 / duration_s
        };
        Self {
            packets_per_s: compute_rate(|counters| {
                counters.control_packets + counters.block_packets
            }),
            bytes_per_s: compute_rate(|counters| counters.control_bytes + counters.block_bytes),
            control_packets_per_s: compute_rate(|counters| counters.control_packets),
            control_bytes_per_s: compute_rate(|counters| counters.control_bytes),
            airtime_s_per_s: (end.airtime_s - start.airtime_s) / duration_s,
        }
    }
}

impl HistoryShares {
    fn check_budgets(&self) -> Result<()> {
        ensure!(
            self.airtime_share.max(self.background_compute_share) < MAX_BACKGROUND_SHARE,
            "the history's airtime_share {:.3} and background_compute_share {:.3} must be under {MAX_BACKGROUND_SHARE}",
            self.airtime_share,
            self.background_compute_share,
        );
        Ok(())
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

pub fn write_file(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    std::fs::write(path, content).with_context(|| format!("cannot write {}", path.display()))
}

fn write_json_lines(path: &Path, rows: impl IntoIterator<Item = impl Serialize>) -> Result<()> {
    let write_rows = || {
        let mut writer = BufWriter::new(File::create(path)?);
        for row in rows {
            serde_json::to_writer(&mut writer, &row)?;
            writer.write_all(b"\n")?;
        }
        writer.flush()
    };
    write_rows().with_context(|| format!("cannot write {}", path.display()))
}

fn iterate_measured_prompts(evidence: &Evidence) -> impl Iterator<Item = &PromptEvidence> {
    evidence.prompts.iter().filter(|prompt| prompt.is_measured)
}

fn format_prompt(prompt: &PromptEvidence) -> Value {
    let (status, ttft_s, is_identical, sources) = match &prompt.outcome {
        PromptOutcome::Answered {
            ttft_s,
            is_identical,
            sources,
            ..
        } => (
            "answered",
            Some((ttft_s * 1e4).round() / 1e4),
            Some(is_identical),
            *sources,
        ),
        PromptOutcome::NodeDown => ("node_down", None, None, TokenSources::default()),
        PromptOutcome::Failed { .. } => ("failed", None, None, TokenSources::default()),
    };
    let mut row = json!({
        "line": prompt.line,
        "node": prompt.node,
        "status": status,
        "ttft_s": ttft_s,
        "is_identical": is_identical,
        "prompt_tokens": sources.count_prompt_tokens(),
        "local_tokens": sources.local_tokens,
        "fetched_tokens": sources.fetched_tokens,
        "computed_tokens": sources.computed_tokens,
        "at_s": prompt.at_s,
        "tag": prompt.tag,
    });
    if let PromptOutcome::Failed { cause } = &prompt.outcome {
        row["cause"] = cause.as_str().into();
    }
    row
}

fn sort_ttfts<'a>(prompts: impl Iterator<Item = &'a PromptEvidence>) -> Vec<f64> {
    let get_ttft = |prompt: &PromptEvidence| match prompt.outcome {
        PromptOutcome::Answered { ttft_s, .. } => Some(ttft_s),
        _ => None,
    };
    let mut ttfts_s: Vec<f64> = prompts.filter_map(get_ttft).collect();
    ttfts_s.sort_by(f64::total_cmp);
    ttfts_s
}

fn sum_prompts_by_tag(evidence: &Evidence) -> BTreeMap<String, PromptTotals> {
    let mut groups = BTreeMap::from([(
        "all",
        iterate_measured_prompts(evidence).collect::<Vec<_>>(),
    )]);
    for prompt in iterate_measured_prompts(evidence) {
        if let Some(tag) = prompt.tag.as_deref().filter(|tag| *tag != "all") {
            groups.entry(tag).or_default().push(prompt);
        }
    }
    groups
        .into_iter()
        .map(|(tag, prompts)| (tag.to_owned(), sum_prompts(&prompts)))
        .collect()
}

fn sum_prompts(prompts: &[&PromptEvidence]) -> PromptTotals {
    let ttfts_s = sort_ttfts(prompts.iter().copied());
    // The nearest-rank method, as in bench/score_runs.py.
    let get_percentile = |percent: usize| ttfts_s[(percent * ttfts_s.len()).div_ceil(100) - 1];
    let mut totals = PromptTotals {
        answered_count: ttfts_s.len(),
        ttft_s: ttfts_s.last().map(|&max| Percentiles {
            p50: get_percentile(50),
            p95: get_percentile(95),
            p99: get_percentile(99),
            max,
        }),
        ..PromptTotals::default()
    };
    for prompt in prompts {
        match &prompt.outcome {
            PromptOutcome::Answered { sources, .. } => {
                totals.sources.local_tokens += sources.local_tokens;
                totals.sources.fetched_tokens += sources.fetched_tokens;
                totals.sources.computed_tokens += sources.computed_tokens;
            }
            PromptOutcome::NodeDown => totals.node_down_count += 1,
            PromptOutcome::Failed { .. } => totals.failed_count += 1,
        }
    }
    totals
}

fn compute_history_shares(workload: &Workload, evidence: &Evidence) -> HistoryShares {
    let available_s = workload
        .events
        .first()
        .map_or(0.0, |event| -event.at_s)
        .max(DAY_S);
    let airtimes_s = evidence
        .history_traffic
        .nodes
        .iter()
        .map(|node| node.control_airtime_s);
    let compute_times_s = evidence.traces.iter().map(|trace| {
        let history = trace.iter().filter(|item| item.time_s < 0.0);
        history.fold(0.0, |sum_s, item| match item.value {
            Event::BackgroundCompute { duration_s, .. } => sum_s + duration_s,
            _ => sum_s,
        })
    });
    HistoryShares {
        airtime_share: airtimes_s.fold(0.0, f64::max) / available_s,
        background_compute_share: compute_times_s.fold(0.0, f64::max) / available_s,
    }
}

fn compute_node_loads(
    evidence: &Evidence,
    start: &TrafficCounters,
    end: &TrafficCounters,
) -> Vec<NodeLoad> {
    let mut loads = vec![NodeLoad::default(); evidence.traces.len()];
    for prompt in iterate_measured_prompts(evidence) {
        loads[prompt.node].prompt_count += 1;
        if let PromptOutcome::Answered { sources, .. } = &prompt.outcome {
            loads[prompt.node].computed_tokens += sources.computed_tokens;
        }
    }
    for (node, load) in loads.iter_mut().enumerate() {
        load.sent_bytes = end.nodes[node].sent_bytes - start.nodes[node].sent_bytes;
        for item in evidence.traces[node]
            .iter()
            .filter(|item| item.time_s >= 0.0)
        {
            match &item.value {
                Event::LookupReceived { .. } => load.received_lookup_count += 1,
                Event::BlockSaved { id, .. } => load.saved_tokens += usize::from(id.token_count),
                Event::BackgroundCompute { duration_s, .. } => {
                    load.background_compute_s += duration_s
                }
                _ => {}
            }
        }
    }
    loads
}
