//! The logits of given answers, for measuring how a state format changes a model's output.

use kvmesh_core::Token;
use kvmesh_engine::{EngineError, Tokenizer};
use tokio_util::sync::CancellationToken;

use crate::session::LlamaSession;
use crate::{LlamaConfig, LoadError, load_session};

pub struct Scorer {
    session: LlamaSession,
    prefix_token_count: usize,
}

impl Scorer {
    pub fn load(config: &LlamaConfig) -> Result<(Self, impl Tokenizer + use<>), LoadError> {
        let (_, tokenizer, session) = load_session(config)?;
        let scorer = Self {
            session,
            prefix_token_count: 0,
        };
        Ok((scorer, tokenizer))
    }

    /// Appends to the prefix, and returns the size of its whole exported state in bytes.
    pub fn extend_prefix(&mut self, tokens: &[Token]) -> Result<usize, EngineError> {
        self.session.truncate(self.prefix_token_count)?;
        self.session.prefill(tokens, &CancellationToken::new())?;
        self.prefix_token_count += tokens.len();
        let slices = self.session.export_slices()?;
        Ok(slices.iter().map(|slice| slice.bytes.len()).sum())
    }

    /// Returns the logits that precede each token of `answer`, after the prefix and `question`.
    /// The answer's state is computed as in generation.
    pub fn score_answer(
        &mut self,
        question: &[Token],
        answer: &[Token],
    ) -> Result<Vec<Vec<f32>>, EngineError> {
        self.session.truncate(self.prefix_token_count)?;
        self.session.prefill(question, &CancellationToken::new())?;
        let score_token = |&token| {
            let logits = self.session.get_logits()?.to_vec();
            self.session.append_generated_token(token)?;
            Ok(logits)
        };
        answer.iter().map(score_token).collect()
    }
}
