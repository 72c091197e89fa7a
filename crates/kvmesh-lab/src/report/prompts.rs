//! The measured prompts: the rows of `prompts.jsonl`, and their totals by tag.

use std::collections::BTreeMap;

use kvmesh_node::TokenSources;
use serde::Serialize;
use serde_json::{Value, json};

use super::prompt_time::PromptTimes;
use crate::evidence::{Evidence, PromptEvidence, PromptOutcome};

#[derive(Debug, Default, Serialize)]
pub struct PromptTotals {
    pub answered_count: usize,
    pub node_down_count: usize,
    pub failed_count: usize,
    /// The answers whose node said that its template may be outdated.
    pub not_current_count: usize,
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

pub(super) fn iterate_measured_prompts(
    evidence: &Evidence,
) -> impl Iterator<Item = &PromptEvidence> {
    evidence.prompts.iter().filter(|prompt| prompt.is_measured)
}

pub(super) fn format_prompt(prompt: &PromptEvidence, times: Option<&PromptTimes>) -> Value {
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
    if let Some(times) = times {
        row["times_s"] = json!(times);
    }
    if let Some(name) = &prompt.request.template_name {
        row["template"] = name.as_str().into();
        row["template_version"] = prompt.template.template_version.into();
        row["is_template_current"] = prompt.template.is_template_current.into();
    }
    if let Some(name) = &prompt.template.client_profile {
        row["client_profile"] = name.as_str().into();
        row["client_profile_version"] = prompt.template.client_profile_version.into();
    }
    if let PromptOutcome::Failed { cause } = &prompt.outcome {
        row["cause"] = cause.as_str().into();
    }
    row
}

pub(super) fn sort_ttfts<'a>(prompts: impl Iterator<Item = &'a PromptEvidence>) -> Vec<f64> {
    let get_ttft = |prompt: &PromptEvidence| match prompt.outcome {
        PromptOutcome::Answered { ttft_s, .. } => Some(ttft_s),
        _ => None,
    };
    let mut ttfts_s: Vec<f64> = prompts.filter_map(get_ttft).collect();
    ttfts_s.sort_by(f64::total_cmp);
    ttfts_s
}

pub(super) fn sum_prompts_by_tag(evidence: &Evidence) -> BTreeMap<String, PromptTotals> {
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
    // The nearest-rank method, as in bench/workloads/scoring.py.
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
        let is_not_current = prompt.request.template_name.is_some()
            && prompt.template.is_template_current == Some(false);
        totals.not_current_count += usize::from(is_not_current);
        match &prompt.outcome {
            PromptOutcome::Answered { sources, .. } => totals.sources += *sources,
            PromptOutcome::NodeDown => totals.node_down_count += 1,
            PromptOutcome::Failed { .. } => totals.failed_count += 1,
        }
    }
    totals
}
