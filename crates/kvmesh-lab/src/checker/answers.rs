//! Promises 1 and 2: every prompt gets the right answer, and a failed fetch delays it little.

use std::ops::Range;

use kvmesh_core::trace::{Event, LookupId};
use kvmesh_engine::stand_in::CALIBRATED_DECODE_TIME;
use kvmesh_node::TokenSources;

use super::Run;
use super::prompts::{describe_prompt, get_wait_end_s, group_prompts_by_node};
use super::templates::{get_template_wait_end_s, may_lack_texts, may_refuse_template};
use crate::evidence::{PromptEvidence, PromptOutcome, Timed};

const MAX_FALLBACK_DELAY_S: f64 = 2.0;

/// A failed fetch may delay a prompt by this much against computing locally.
pub const MAX_FETCH_DELAY_S: f64 = 0.5;

/// How much later a prompt's first token came than if the node had computed all that it lacked.
#[derive(Clone, Debug, Default)]
pub struct PromptDelay {
    pub line: usize,
    pub node: usize,
    /// From the end of the wait behind earlier prompts to the first token.
    pub period: Range<f64>,
    pub has_abandoned_fetch: bool,
    pub local_tokens: usize,
    /// How often it was suspended before it began to compute.
    pub early_suspension_count: usize,
    pub delay_s: f64,
    /// The part of `delay_s` that was spent on state whose signer was then revoked or caught.
    pub discarded_time_s: f64,
    /// The signers that the prompt restarted for, except those for which its node had restarted one before `sent_s`.
    pub lost_signer_nodes: Vec<usize>,
    /// The part of `period` in which it may have waited for a selected template or profile, or in
    /// which another prompt used the engine while its own answer was withheld.
    pub template_wait_s: f64,
    pub sent_s: f64,
}

pub(super) fn find_wrong_answers(run: &Run) -> Vec<String> {
    let prompts = (run.evidence.prompts.iter())
        .filter(|prompt| !run.evidence.exempt_answer_lines.contains(&prompt.line));
    for prompt in prompts.clone() {
        if let PromptOutcome::Answered { sources, .. } = prompt.outcome {
            run.count_cases("wrong_answer", 1);
            run.count_cases(
                "wrong_answer_with_fetched_state",
                (sources.fetched_tokens > 0).into(),
            );
        }
    }
    let check_prompt = |prompt: &PromptEvidence| match &prompt.outcome {
        PromptOutcome::Answered {
            is_identical: false,
            sources,
            ..
        } => Some(format!(
            "{} differs from the uncached answer ({sources:?})",
            describe_prompt(prompt)
        )),
        _ => None,
    };
    prompts.filter_map(check_prompt).collect()
}

pub(super) fn find_unanswered_prompts(run: &Run) -> Vec<String> {
    let check_prompt = |prompt: &PromptEvidence| {
        let period = prompt.at_s..prompt.finished_s;
        run.count_cases(
            "unanswered",
            (!matches!(prompt.outcome, PromptOutcome::NodeDown)).into(),
        );
        let cause = match &prompt.outcome {
            // An answer that may be wrong may also restart, and end with the error that says so.
            PromptOutcome::Failed { cause }
                if run.evidence.exempt_answer_lines.contains(&prompt.line)
                    && cause.contains("the answer so far is wrong")
                    && find_discarded_time_s(&run.evidence.traces[prompt.node], prompt) > 0.0 =>
            {
                return None;
            }
            // A new box, or one with an old disk, lacks the template until it reaches a member.
            PromptOutcome::Failed { cause }
                if cause.contains("could not check for newer templates")
                    && may_refuse_template(run, prompt) =>
            {
                return None;
            }
            PromptOutcome::Failed { cause }
                if cause.contains("could not download within a minute")
                    && may_lack_texts(run, prompt.node, prompt.finished_s) =>
            {
                return None;
            }
            PromptOutcome::Failed { cause } => cause,
            PromptOutcome::NodeDown if !run.timeline.was_down(prompt.node, &period) => {
                "the node was down without an injected fault"
            }
            _ => return None,
        };
        Some(format!("{} failed: {cause}", describe_prompt(prompt)))
    };
    run.evidence
        .prompts
        .iter()
        .filter_map(check_prompt)
        .collect()
}

pub(super) fn find_slow_fallbacks(run: &Run) -> Vec<String> {
    let evidence = run.evidence;
    let prompts_by_node = group_prompts_by_node(evidence);
    let mut descriptions = Vec::new();
    for (node, trace) in evidence.traces.iter().enumerate() {
        for event in trace {
            let Event::FetchAbandoned { lookup_id, .. } = event.value else {
                continue;
            };
            let abandon_s = event.time_s;
            run.count_cases("slow_fallback", 1);
            let delay_s = measure_traced_delay_s(trace, lookup_id, abandon_s, evidence.end_s).max(
                measure_client_delay_s(run, &prompts_by_node[node], abandon_s),
            );
            let period = abandon_s..abandon_s + MAX_FALLBACK_DELAY_S;
            if delay_s > MAX_FALLBACK_DELAY_S && !run.timeline.was_down(node, &period) {
                descriptions.push(format!(
                    "node {node} abandoned a fetch at {abandon_s:.1} s and computed {delay_s:.1} s \
                     later; the limit is {MAX_FALLBACK_DELAY_S} s"
                ));
            }
        }
    }
    descriptions
}

/// Needs no report of the requester: each fetch that a peer or the simulator saw may have failed.
/// Valid only for nodes that compute while they fetch.
pub(super) fn find_unreported_slow_fallbacks(run: &Run) -> Vec<String> {
    let mut request_times_s = vec![Vec::new(); run.evidence.traces.len()];
    for (node, trace) in run.evidence.traces.iter().enumerate() {
        for event in trace {
            let requester = match &event.value {
                Event::LookupReceived { requester, .. } => run.node_indexes.get(requester),
                Event::LookupPacketSent { .. } => Some(&node),
                _ => None,
            };
            if let Some(&requester) = requester {
                request_times_s[requester].push(event.time_s);
            }
        }
    }
    let mut descriptions = Vec::new();
    for prompts in group_prompts_by_node(run.evidence) {
        for prompt in &prompts {
            let period = prompt.sent_s..get_wait_end_s(prompt);
            let is_reported = || has_abandoned_fetch(&run.evidence.traces[prompt.node], &period);
            let request_s = (request_times_s[prompt.node].iter().copied())
                .filter(|time_s| period.contains(time_s))
                .reduce(f64::min);
            let Some(request_s) = request_s.filter(|_| !is_reported()) else {
                continue;
            };
            run.count_cases("slow_fallback", 1);
            let delay_s = measure_idle_time_s(run, &prompts, prompt, request_s);
            if delay_s > MAX_FALLBACK_DELAY_S && !run.timeline.was_down(prompt.node, &period) {
                descriptions.push(format!(
                    "{} waited {delay_s:.1} s longer after its request at {request_s:.1} s than \
                     computing takes; the limit is {MAX_FALLBACK_DELAY_S} s",
                    describe_prompt(prompt)
                ));
            }
        }
    }
    descriptions
}

/// The time until the prompt's first computation. It is negative if that began during the fetch.
fn measure_traced_delay_s(
    trace: &[Timed<Event>],
    lookup_id: LookupId,
    abandon_s: f64,
    end_s: f64,
) -> f64 {
    let first_event = trace.iter().find(|event| {
        matches!(event.value,
            Event::ComputeStarted { lookup_id: id } | Event::PromptFinished { lookup_id: id }
                if id == lookup_id)
    });
    first_event.map_or(end_s, |event| event.time_s) - abandon_s
}

/// A lower bound of the delay that needs no report of computation: the client's remaining wait,
/// less the time to compute every token that the node did not have.
fn measure_client_delay_s(run: &Run, prompts: &[&PromptEvidence], abandon_s: f64) -> f64 {
    let running_prompt = (prompts.iter())
        .filter(|prompt| (prompt.at_s..get_wait_end_s(prompt)).contains(&abandon_s))
        .min_by(|left, right| get_wait_end_s(left).total_cmp(&get_wait_end_s(right)));
    running_prompt.map_or(0.0, |prompt| {
        measure_idle_time_s(run, prompts, prompt, abandon_s)
    })
}

fn measure_idle_time_s(
    run: &Run,
    prompts: &[&PromptEvidence],
    prompt: &PromptEvidence,
    start_s: f64,
) -> f64 {
    let PromptOutcome::Answered { sources, .. } = &prompt.outcome else {
        return 0.0;
    };
    let start_s = start_s.max(get_template_wait_end_s(run, prompt));
    let (_, own_time_s) = measure_own_wait(run, prompts, prompt, start_s);
    let idle_time_s = own_time_s
        - compute_local_ttft_s(run, sources)
        - sum_withheld_engine_time_s(run, prompts, prompt, start_s);
    // The tokens of a discarded run are not in `sources`.
    measure_prompt_delay(run, prompts, prompt)
        .filter(run.is_restart_justified)
        .map_or(idle_time_s, |delay| {
            idle_time_s.min(delay.delay_s - delay.discarded_time_s)
        })
}

/// An earlier or preempting prompt that waits for its template uses the engine meanwhile, but its client
/// sees the end only after that wait. Returns how long after `start_s` such prompts may have used the engine.
fn sum_withheld_engine_time_s(
    run: &Run,
    prompts: &[&PromptEvidence],
    prompt: &PromptEvidence,
    start_s: f64,
) -> f64 {
    let end_s = get_wait_end_s(prompt);
    let measure_engine_time_s = |other: &&PromptEvidence| {
        let wait_s = (get_template_wait_end_s(run, other) - start_s.max(other.sent_s)).max(0.0);
        let PromptOutcome::Answered { sources, .. } = &other.outcome else {
            return wait_s;
        };
        let decode_time_s = other.request.max_tokens as f64 * CALIBRATED_DECODE_TIME.as_secs_f64();
        wait_s.min(compute_local_ttft_s(run, sources) + decode_time_s)
    };
    let may_have_preempted = |other: &PromptEvidence| {
        other.line != prompt.line
            && run.evidence.traces[prompt.node].iter().any(|event| {
                matches!(event.value, Event::PromptSuspended { .. })
                    && (other.sent_s..end_s).contains(&event.time_s)
            })
    };
    (prompts.iter())
        .filter(|other| other.finished_s > end_s)
        .filter(|other| other.sent_s < prompt.sent_s || may_have_preempted(other))
        .map(measure_engine_time_s)
        .sum()
}

/// Returns the start and the total length of the parts of `prompt`'s wait from `start_s` on that no
/// other prompt explains. Another one explains the time from its submission to its end or, if it is
/// unfinished at `prompt`'s first token, to the node's last suspension before that. One that
/// preempts `prompt` explains nothing before that suspension, or both would be excused until then.
fn measure_own_wait(
    run: &Run,
    prompts: &[&PromptEvidence],
    prompt: &PromptEvidence,
    mut start_s: f64,
) -> (f64, f64) {
    let end_s = get_wait_end_s(prompt);
    let trace = &run.evidence.traces[prompt.node];
    let own_lookup_ids = find_lookup_ids(trace, prompt);
    let mut suspension_s = f64::NEG_INFINITY;
    let mut own_suspension_times_s = Vec::new();
    for event in trace.iter().filter(|event| event.time_s <= end_s) {
        if let Event::PromptSuspended { lookup_id } = event.value {
            suspension_s = suspension_s.max(event.time_s);
            // A missing `PromptFinished` event must not excuse a delay.
            if own_lookup_ids.is_empty() || own_lookup_ids.contains(&lookup_id) {
                own_suspension_times_s.push(event.time_s);
            }
        }
    }
    let (mut position_s, mut own_time_s) = (start_s, 0.0);
    for other in prompts.iter().filter(|other| other.line != prompt.line) {
        let other_end_s = if other.finished_s <= end_s {
            other.finished_s
        } else {
            suspension_s
        };
        if other.sent_s <= other_end_s {
            if other.sent_s > position_s {
                let preemption_s = (own_suspension_times_s.iter().copied())
                    .filter(|time_s| (other.sent_s..=other_end_s).contains(time_s))
                    .reduce(f64::min);
                own_time_s += preemption_s.unwrap_or(other.sent_s) - position_s;
            }
            position_s = position_s.max(other_end_s);
            if own_time_s == 0.0 {
                start_s = position_s;
            }
        }
    }
    (start_s, own_time_s + end_s - position_s)
}

/// The `lookup_id` of each `PromptFinished` event at `prompt.finished_s`.
fn find_lookup_ids(trace: &[Timed<Event>], prompt: &PromptEvidence) -> Vec<LookupId> {
    const TOLERANCE_S: f64 = 1e-6;
    (trace.iter())
        .filter(|event| (event.time_s - prompt.finished_s).abs() <= TOLERANCE_S)
        .filter_map(|event| match event.value {
            Event::PromptFinished { lookup_id } => Some(lookup_id),
            _ => None,
        })
        .collect()
}

fn find_discarded_time_s(trace: &[Timed<Event>], prompt: &PromptEvidence) -> f64 {
    (trace.iter())
        .filter_map(|event| match event.value {
            Event::PromptRestarted {
                lookup_id,
                discarded_time_s,
                ..
            } if find_lookup_ids(trace, prompt).contains(&lookup_id) => {
                Some(discarded_time_s.min(event.time_s - prompt.sent_s))
            }
            _ => None,
        })
        .fold(0.0, f64::max)
}

fn list_newly_lost_signers(run: &Run, prompt: &PromptEvidence) -> Vec<usize> {
    let trace = &run.evidence.traces[prompt.node];
    let (mut earlier_signers, mut signers) = (Vec::new(), Vec::new());
    for event in trace {
        if let Event::PromptRestarted {
            lookup_id,
            lost_signers,
            ..
        } = &event.value
        {
            if event.time_s < prompt.sent_s {
                earlier_signers.extend_from_slice(lost_signers);
            } else if find_lookup_ids(trace, prompt).contains(lookup_id) {
                signers.extend_from_slice(lost_signers);
            }
        }
    }
    (signers.iter().filter(|id| !earlier_signers.contains(id)))
        .filter_map(|id| run.node_indexes.get(id).copied())
        .collect()
}

pub(super) fn compute_local_ttft_s(run: &Run, sources: &TokenSources) -> f64 {
    let missing_tokens = sources.fetched_tokens + sources.computed_tokens;
    let profile = &run.engine_profile;
    profile.compute_restore_time_s(sources.local_tokens)
        + missing_tokens as f64 / profile.prefill_tokens_per_s
        + CALIBRATED_DECODE_TIME.as_secs_f64()
}

/// Measures, on the client's clock, each answered prompt.
pub(super) fn measure_prompt_delays(run: &Run) -> Vec<PromptDelay> {
    (group_prompts_by_node(run.evidence).iter())
        .flat_map(|prompts| {
            prompts
                .iter()
                .filter_map(|prompt| measure_prompt_delay(run, prompts, prompt))
        })
        .collect()
}

fn measure_prompt_delay(
    run: &Run,
    prompts: &[&PromptEvidence],
    prompt: &PromptEvidence,
) -> Option<PromptDelay> {
    let PromptOutcome::Answered { sources, .. } = &prompt.outcome else {
        return None;
    };
    let (start_s, own_time_s) = measure_own_wait(run, prompts, prompt, prompt.sent_s);
    let (trace, period) = (
        &run.evidence.traces[prompt.node],
        start_s..get_wait_end_s(prompt),
    );
    Some(PromptDelay {
        line: prompt.line,
        node: prompt.node,
        has_abandoned_fetch: has_abandoned_fetch(trace, &period),
        local_tokens: sources.local_tokens,
        early_suspension_count: count_early_suspensions(trace, prompt),
        delay_s: own_time_s - compute_local_ttft_s(run, sources),
        lost_signer_nodes: list_newly_lost_signers(run, prompt),
        template_wait_s: (get_template_wait_end_s(run, prompt) - start_s)
            .max(sum_withheld_engine_time_s(run, prompts, prompt, start_s))
            .max(0.0),
        sent_s: prompt.sent_s,
        discarded_time_s: find_discarded_time_s(trace, prompt),
        period,
    })
}

fn count_early_suspensions(trace: &[Timed<Event>], prompt: &PromptEvidence) -> usize {
    let own_ids = find_lookup_ids(trace, prompt);
    let is_start = |event: &Event| matches!(event, Event::ComputeStarted { lookup_id } if own_ids.contains(lookup_id));
    (trace.iter())
        .take_while(|event| event.time_s <= get_wait_end_s(prompt) && !is_start(&event.value))
        .filter(|event| matches!(event.value, Event::PromptSuspended { lookup_id } if own_ids.contains(&lookup_id)))
        .count()
}

fn has_abandoned_fetch(trace: &[Timed<Event>], period: &Range<f64>) -> bool {
    (trace.iter()).any(|event| {
        matches!(event.value, Event::FetchAbandoned { .. }) && period.contains(&event.time_s)
    })
}
