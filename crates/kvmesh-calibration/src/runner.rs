//! One sequence on one thread.

use std::sync::Arc;

use kvmesh_backend::{EvaluateError, Evaluator, InstructionSet, LayerHook, Model, State};

const BATCH_TOKENS: usize = 256;

pub struct Runner {
    evaluator: Evaluator,
    pub state: State,
    vocabulary_size: usize,
}

impl Runner {
    pub fn new(model: &Arc<Model>, instruction_set: InstructionSet) -> Self {
        Self {
            evaluator: Evaluator::new(model.clone(), instruction_set, 1),
            state: State::new(model),
            vocabulary_size: model.vocabulary_size(),
        }
    }

    /// Returns the logits after each of the last `output_count` tokens.
    pub fn append_tokens(
        &mut self,
        tokens: &[u32],
        output_count: usize,
        hook: &mut dyn LayerHook,
    ) -> Result<Vec<Vec<f32>>, EvaluateError> {
        let (mut rows, mut remaining_count) = (Vec::new(), tokens.len());
        for batch in tokens.chunks(BATCH_TOKENS) {
            remaining_count -= batch.len();
            let count = output_count
                .saturating_sub(remaining_count)
                .min(batch.len());
            rows.extend(self.append_batch(batch, count, hook)?);
        }
        Ok(rows)
    }

    /// Like `append_tokens`, but `hook` receives each layer only once.
    pub fn append_batch(
        &mut self,
        tokens: &[u32],
        output_count: usize,
        hook: &mut dyn LayerHook,
    ) -> Result<Vec<Vec<f32>>, EvaluateError> {
        let logits = (self.evaluator).evaluate(
            &mut self.state,
            tokens,
            output_count,
            Some(hook),
            &|| false,
        )?;
        Ok(logits
            .chunks(self.vocabulary_size)
            .map(<[_]>::to_vec)
            .collect())
    }
}
