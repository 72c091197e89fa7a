//! Checks the promises against a run's evidence.
// INTERFACE STUB: only answers are checked.

use crate::cluster::ClusterSettings;
use crate::evidence::{Evidence, PromptOutcome, Violation, ViolationKind};

pub fn check_promises(_settings: &ClusterSettings, evidence: &Evidence) -> Vec<Violation> {
    let violations = evidence.prompts.iter().filter_map(|prompt| {
        let kind = match &prompt.outcome {
            PromptOutcome::Answered {
                is_identical: false,
                ..
            } => ViolationKind::WrongAnswer,
            PromptOutcome::Failed { .. } => ViolationKind::Unanswered,
            _ => return None,
        };
        Some(Violation {
            kind,
            description: format!("line {}: {:?}", prompt.line, prompt.outcome),
        })
    });
    violations.collect()
}
