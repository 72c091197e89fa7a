//! What the checks of prompts have in common.

use crate::evidence::{Evidence, PromptEvidence, PromptOutcome};

pub(super) fn describe_prompt(prompt: &PromptEvidence) -> String {
    format!(
        "the prompt of line {} on node {} at {:.1} s",
        prompt.line, prompt.node, prompt.at_s
    )
}

/// The time of the first token, or of the failure.
pub(super) fn get_wait_end_s(prompt: &PromptEvidence) -> f64 {
    match prompt.outcome {
        PromptOutcome::Answered { ttft_s, .. } => prompt.at_s + ttft_s,
        _ => prompt.finished_s,
    }
}

/// Each node's prompts are in the order in which they were sent.
pub(super) fn group_prompts_by_node(evidence: &Evidence) -> Vec<Vec<&PromptEvidence>> {
    let mut prompts_by_node = vec![Vec::new(); evidence.traces.len()];
    for prompt in &evidence.prompts {
        prompts_by_node[prompt.node].push(prompt);
    }
    for prompts in &mut prompts_by_node {
        prompts.sort_by(|left, right| left.sent_s.total_cmp(&right.sent_s));
    }
    prompts_by_node
}
