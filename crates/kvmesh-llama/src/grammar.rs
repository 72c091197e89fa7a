//! Constrains answers with grammars that run in one schema process.

use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_engine::EngineError::{self, InvalidRequest};
use kvmesh_engine::{OutputFormat, Sampling};
use kvmesh_schema::{
    INVALID_PREFIX_MESSAGE, SchemaError, SchemaProcess, TokenMask, format_grammar,
};
use parking_lot::Mutex;

use crate::ffi::Weights;

/// A new process starts with empty caches, and replaces one that was killed. A failure within this
/// many tokens of the previous one ends the answer.
const MIN_RESTART_INTERVAL_TOKENS: usize = 16;

pub struct GrammarCompiler {
    weights: Arc<Weights>,
    shared: Arc<Mutex<SharedProcess>>,
    answer_count: u64,
}

/// Suspended answers share the process, so that their number does not multiply its memory.
#[derive(Default)]
struct SharedProcess {
    process: SchemaProcess,
    has_vocabulary: bool,
    /// The answer that the process follows, and how many of its tokens it has consumed.
    position: Option<(u64, usize)>,
}

/// One answer's constraint, with all that is needed to load it again.
pub struct Grammar {
    weights: Arc<Weights>,
    shared: Arc<Mutex<SharedProcess>>,
    answer_id: u64,
    eos_token: Token,
    source: String,
    answer_prefix: String,
    tokens: Vec<Token>,
    /// The length of `tokens` from which the process may be restarted.
    next_restart_tokens: usize,
}

impl GrammarCompiler {
    pub fn new(weights: Arc<Weights>) -> Self {
        Self {
            weights,
            shared: Arc::default(),
            answer_count: 0,
        }
    }

    /// Returns `None` if the output is unconstrained.
    pub fn compile_grammar(&mut self, sampling: &Sampling) -> Result<Option<Grammar>, EngineError> {
        if sampling.format == OutputFormat::Text && sampling.tools.is_empty() {
            return Ok(None);
        }
        let eos_token = self.weights.get_eos_token().ok_or_else(|| {
            InvalidRequest(
                "tools and JSON output require a model with an end-of-sequence token".into(),
            )
        })?;
        self.answer_count += 1;
        let mut grammar = Grammar {
            weights: self.weights.clone(),
            shared: self.shared.clone(),
            answer_id: self.answer_count,
            eos_token,
            source: format_grammar(&sampling.format, &sampling.tools).map_err(reject_schema)?,
            answer_prefix: sampling.answer_prefix.clone(),
            tokens: Vec::new(),
            next_restart_tokens: 0,
        };
        if !grammar.run_with_restart(Grammar::start_answer)? {
            return Err(InvalidRequest(INVALID_PREFIX_MESSAGE.into()));
        }
        Ok(Some(grammar))
    }
}

impl Grammar {
    pub fn push_token(&mut self, token: Token) {
        self.tokens.push(token);
    }

    /// Returns `None` if the answer must end.
    pub fn compute_mask(&mut self) -> Result<Option<TokenMask>, EngineError> {
        self.run_with_restart(|grammar, shared| {
            let consumed_count = match shared.position {
                Some((answer_id, count)) if answer_id == grammar.answer_id => count,
                _ => grammar.start_answer(shared).map(|_| 0)?,
            };
            shared.position = Some((grammar.answer_id, grammar.tokens.len()));
            shared
                .process
                .compute_mask(&grammar.tokens[consumed_count..])
        })
    }

    /// Returns whether the grammar accepts `answer_prefix`.
    fn start_answer(&self, shared: &mut SharedProcess) -> Result<bool, SchemaError> {
        if !shared.has_vocabulary {
            let get_bytes = |token| match self.weights.is_end_of_answer(token) {
                true => Vec::new(),
                false => self.weights.get_answer_bytes(token),
            };
            let tokens = 0..self.weights.vocabulary_size() as Token;
            shared
                .process
                .load_vocabulary(tokens.map(get_bytes).collect(), self.eos_token)?;
            shared.has_vocabulary = true;
        }
        shared.position = Some((self.answer_id, 0));
        shared.process.compile_grammar(&self.source)?;
        shared.process.start_answer(&self.answer_prefix)
    }

    fn run_with_restart<T>(
        &mut self,
        operation: impl Fn(&Self, &mut SharedProcess) -> Result<T, SchemaError>,
    ) -> Result<T, EngineError> {
        let mut shared = self.shared.lock();
        loop {
            let error = match operation(self, &mut shared) {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            *shared = SharedProcess::default();
            let may_be_transient =
                matches!(error, SchemaError::MemoryLimit | SchemaError::Process(_));
            if !may_be_transient || self.tokens.len() < self.next_restart_tokens {
                return Err(reject_schema(error));
            }
            self.next_restart_tokens = self.tokens.len() + MIN_RESTART_INTERVAL_TOKENS;
        }
    }
}

fn reject_schema(error: SchemaError) -> EngineError {
    error.into_engine_error("the answer's format or tools")
}
