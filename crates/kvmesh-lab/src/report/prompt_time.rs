//! Splits each answered prompt's TTFT by activity. See journal/where-the-time-goes.md.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::trace::{Event, PromptActivity};
use serde::Serialize;

use super::prompts::iterate_measured_prompts;
use crate::evidence::{Evidence, PromptEvidence, PromptOutcome, Timed};

/// Between the clock of a process and that of the lab.
const CLOCK_TOLERANCE_S: f64 = 0.002;

/// In seconds. The remainder of the TTFT is unattributed.
pub type PromptTimes = BTreeMap<TimeUse, f64>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TimeUse {
    /// The client waited for its previous turn, or for the node's start.
    Client,
    /// The part of the wait for a quorum read or a newer text that the prompt's run did not overlap.
    QuorumRead,
    /// No other prompt was on the node, so the engine was finishing a step of idle work.
    IdleWork,
    #[serde(untagged)]
    Activity(PromptActivity),
}

/// Returns the times of the measured prompts, by line.
pub(super) fn split_prompt_times(evidence: &Evidence) -> BTreeMap<usize, PromptTimes> {
    let mut prompts_by_node = vec![Vec::new(); evidence.traces.len()];
    for prompt in iterate_measured_prompts(evidence) {
        prompts_by_node[prompt.node].push(prompt);
    }
    let mut times = BTreeMap::new();
    for (prompts, trace) in prompts_by_node.iter().zip(&evidence.traces) {
        let mut used_indexes = BTreeSet::new();
        for prompt in prompts {
            let prompt_times = split_ttft(prompt, prompts, trace, &mut used_indexes);
            times.extend(prompt_times.map(|prompt_times| (prompt.line, prompt_times)));
        }
    }
    times
}

/// A client does not know its lookup ID, so `prompt` takes the first unused event of `trace` with
/// its length, and with a submission after its own.
fn split_ttft(
    prompt: &PromptEvidence,
    node_prompts: &[&PromptEvidence],
    trace: &[Timed<Event>],
    used_indexes: &mut BTreeSet<usize>,
) -> Option<PromptTimes> {
    let PromptOutcome::Answered {
        ttft_s, sources, ..
    } = &prompt.outcome
    else {
        return None;
    };
    let (start_s, end_s) = (
        prompt.sent_s - CLOCK_TOLERANCE_S,
        prompt.at_s + ttft_s + CLOCK_TOLERANCE_S,
    );
    let indexes = trace.partition_point(|item| item.time_s < start_s)
        ..trace.partition_point(|item| item.time_s <= end_s);
    let is_alone = node_prompts.iter().all(|other| {
        other.line == prompt.line || other.finished_s < start_s || other.sent_s > end_s
    });
    let mut times = PromptTimes::from([(TimeUse::Client, prompt.sent_s - prompt.at_s)]);
    let (mut has_run, mut template_wait_s) = (false, 0.0_f64);
    for index in indexes {
        match &trace[index].value {
            Event::FirstTokenGenerated {
                prompt_tokens,
                durations_s,
            } if !has_run && *prompt_tokens == sources.count_prompt_tokens() => {
                let run_s: f64 = durations_s.iter().map(|(_, duration_s)| duration_s).sum();
                has_run = trace[index].time_s - run_s >= start_s && used_indexes.insert(index);
                for &(activity, duration_s) in durations_s.iter().filter(|_| has_run) {
                    let time_use = match activity {
                        PromptActivity::Queue if is_alone => TimeUse::IdleWork,
                        _ => TimeUse::Activity(activity),
                    };
                    times.insert(time_use, duration_s);
                }
            }
            Event::TemplateAwaited { duration_s }
                if trace[index].time_s - duration_s >= start_s =>
            {
                template_wait_s = template_wait_s.max(*duration_s);
            }
            _ => {}
        }
    }
    let remainder_s = ttft_s - times.values().sum::<f64>();
    times.insert(TimeUse::QuorumRead, template_wait_s.min(remainder_s));
    (times.values_mut()).for_each(|time_s| *time_s = (*time_s * 1e4).round() / 1e4);
    times.retain(|_, time_s| *time_s > 0.0);
    Some(times)
}
