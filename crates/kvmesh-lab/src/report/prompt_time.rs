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

/// A client does not know its lookup ID, so `prompt` takes the unused event of `trace` with its
/// length whose submission is the first after its own. A later prompt may have overtaken it.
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
    let (mut runs, mut template_wait_s) = (Vec::new(), 0.0_f64);
    for index in indexes.filter(|index| !used_indexes.contains(index)) {
        match &trace[index].value {
            Event::FirstTokenGenerated {
                prompt_tokens,
                durations_s,
            } if *prompt_tokens == sources.count_prompt_tokens() => {
                let run_s: f64 = durations_s.iter().map(|(_, duration_s)| duration_s).sum();
                runs.push((trace[index].time_s - run_s, index, durations_s));
            }
            Event::TemplateAwaited { duration_s }
                if trace[index].time_s - duration_s >= start_s =>
            {
                template_wait_s = template_wait_s.max(*duration_s);
            }
            _ => {}
        }
    }
    runs.retain(|(submitted_s, ..)| *submitted_s >= start_s);
    let run = runs.iter().min_by(|left, right| left.0.total_cmp(&right.0));
    if let Some(&(_, index, durations_s)) = run {
        used_indexes.insert(index);
        times.extend(
            durations_s
                .iter()
                .map(|&(activity, time_s)| match activity {
                    PromptActivity::Queue if is_alone => (TimeUse::IdleWork, time_s),
                    _ => (TimeUse::Activity(activity), time_s),
                }),
        );
    }
    let remainder_s = ttft_s - times.values().sum::<f64>();
    times.insert(TimeUse::QuorumRead, template_wait_s.min(remainder_s));
    (times.values_mut()).for_each(|time_s| *time_s = (*time_s * 1e4).round() / 1e4);
    times.retain(|_, time_s| *time_s > 0.0);
    Some(times)
}

#[test]
fn overtaken_prompt_keeps_its_own_times() {
    use crate::cluster::ChatRequest;
    let create_prompt = |line, at_s, ttft_s| PromptEvidence {
        line,
        node: 0,
        tag: None,
        is_measured: true,
        at_s,
        sent_s: at_s,
        finished_s: at_s + ttft_s,
        variant: Default::default(),
        request: ChatRequest {
            template_name: None,
            system_text: "".into(),
            shared_prefix_bytes: 0,
            client: None,
            turns: Vec::new(),
            max_tokens: 1,
        },
        template: Default::default(),
        outcome: PromptOutcome::Answered {
            text: String::new(),
            ttft_s,
            sources: Default::default(),
            is_identical: true,
        },
    };
    let create_event = |time_s, queue_s| Timed {
        time_s,
        value: Event::FirstTokenGenerated {
            prompt_tokens: 0,
            durations_s: vec![(PromptActivity::Queue, queue_s)],
        },
    };
    let times = split_prompt_times(&Evidence {
        prompts: vec![create_prompt(1, 0.0, 8.0), create_prompt(2, 1.0, 2.0)],
        traces: vec![vec![create_event(3.0, 2.0), create_event(8.0, 8.0)]],
        ..Evidence::default()
    });
    let queue = TimeUse::Activity(PromptActivity::Queue);
    assert_eq!([1, 2].map(|line| times[&line][&queue]), [8.0, 2.0]);
}
