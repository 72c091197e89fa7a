//! Promise 2 under load: other prompts explain a wait only as far as the scheduler may prefer them.

use kvmesh_engine::stand_in::CALIBRATED_DECODE_TIME;
use kvmesh_node::TokenSources;

use super::Run;
use super::answers::compute_local_ttft_s;
use super::prompts::{describe_prompt, get_wait_end_s, group_prompts_by_node};
use super::templates::get_template_wait_end_s;
use crate::evidence::{PromptEvidence, PromptOutcome};

/// After waiting this many times its own work, a prompt outranks every new one.
const MAX_OVERTAKING_FACTOR: f64 = 11.0;
/// Per prompt, for a hung flash read and a failed fetch.
const MARGIN_S: f64 = 10.0;
/// An interruption or a restart can make a prompt compute its tokens again.
const MAX_RUN_COUNT: f64 = 2.0;

/// Reports the prompts whose first token took longer than all the work that may precede it.
pub(super) fn find_starved_prompts(run: &Run) -> Vec<String> {
    let mut descriptions = Vec::new();
    for prompts in group_prompts_by_node(run.evidence) {
        let is_answered =
            |prompt: &&&PromptEvidence| matches!(prompt.outcome, PromptOutcome::Answered { .. });
        for prompt in prompts.iter().filter(is_answered) {
            let end_s = get_wait_end_s(prompt);
            let ready_s = get_template_wait_end_s(run, prompt);
            let overtaking_end_s =
                end_s.min(ready_s + MAX_OVERTAKING_FACTOR * compute_work_s(run, prompt));
            let limit_s: f64 = (prompts.iter())
                .filter(|other| {
                    other.finished_s >= prompt.sent_s && other.sent_s <= overtaking_end_s
                })
                .map(|other| MAX_RUN_COUNT * compute_work_s(run, other) + MARGIN_S)
                .sum();
            run.count_cases("starvation", 1);
            let wait_s = end_s - ready_s;
            if wait_s > limit_s {
                descriptions.push(format!(
                    "{} waited {wait_s:.1} s; the prompts that may precede it explain {limit_s:.1} s",
                    describe_prompt(prompt)
                ));
            }
        }
    }
    descriptions
}

/// The time for the whole answer without a cache. Without an answer, its length is unknown.
fn compute_work_s(run: &Run, prompt: &PromptEvidence) -> f64 {
    let PromptOutcome::Answered { sources, .. } = &prompt.outcome else {
        return prompt.finished_s - prompt.sent_s;
    };
    let uncached = TokenSources {
        computed_tokens: sources.count_prompt_tokens(),
        ..TokenSources::default()
    };
    compute_local_ttft_s(run, &uncached)
        + prompt.request.max_tokens as f64 * CALIBRATED_DECODE_TIME.as_secs_f64()
}
