//! Whole models, mostly with random weights. Tests named `real_*` need `scripts/get-model.sh`.

mod accuracy;
mod errors;
mod identity;
mod llama;
mod random_model;

use kvmesh_backend::{Evaluator, InstructionSet, Model, State};
use std::sync::Arc;

fn create_evaluator(model: &Arc<Model>) -> Evaluator {
    Evaluator::new(model.clone(), InstructionSet::select().unwrap(), 2)
}

/// Returns the logits of all tokens.
fn append_tokens(evaluator: &mut Evaluator, state: &mut State, tokens: &[u32]) -> Vec<f32> {
    evaluator
        .evaluate(state, tokens, tokens.len(), None, &|| false)
        .unwrap()
        .to_vec()
}
