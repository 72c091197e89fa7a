//! The engine: one sequence of tokens and their state.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::block::{SLICE_TOKENS, VerifiedSlice};
use kvmesh_core::digest::Fingerprint;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::{Snapshot, StateCopy, Tokenizer};

/// A loaded model.
pub struct Model {
    pub info: ModelInfo,
    pub tokenizer: Arc<dyn Tokenizer>,
    pub engine: Box<dyn Engine>,
}

#[derive(Clone, Debug)]
pub struct ModelInfo {
    pub name: String,
    /// Whether the configuration has set `name`. A template can then have the same.
    pub has_custom_name: bool,
    pub metadata: ModelMetadata,
    pub fingerprint: Fingerprint,
    pub context_tokens: usize,
    pub state_reuse: StateReuse,
    /// A mean, because coded state varies with the text. Includes `padding_bytes_per_token`.
    pub state_bytes_per_token: usize,
    /// The size without the codec, which bounds that of a plausible slice.
    pub uncoded_state_bytes_per_token: usize,
    /// Why a real model runs without the state codec.
    pub uncoded_state_reason: Option<String>,
    /// Bytes that exported state lacks but is charged for on flash and on the air. The lab
    /// uses it to run calibrated sizes with compact payloads. It is 0 everywhere else.
    pub padding_bytes_per_token: usize,
    /// The smallest prefill batch that runs at nearly full speed. A power of two, at most 256.
    pub prefill_step_tokens: usize,
    /// The smallest one that runs at full speed.
    pub prefill_batch_tokens: usize,
    /// The tokens that all snapshots and state copies together may hold. 0 if the engine cannot suspend.
    pub max_snapshot_tokens: usize,
    /// The fetched state that all prompts together may hold until the engine imports it.
    pub max_fetched_bytes: usize,
    /// The blocks that the node may keep in memory only.
    pub max_unsaved_bytes: usize,
    /// Measured when the model was loaded. The node refines it.
    pub prefill_tokens_per_s: f64,
    /// Measured and refined likewise.
    pub import_s_per_token: f64,
}

/// Describes a model to clients. An unknown text is empty.
#[derive(Clone, Debug, Default)]
pub struct ModelMetadata {
    pub parameter_count: u64,
    pub quantization: String,
    pub license: String,
    pub chat_template: String,
    pub vocabulary_size: Option<usize>,
}

/// Where a prefill can resume with bit-identical results.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StateReuse {
    /// At any position, also after generated tokens.
    AnyPosition,
    /// Likewise, but only whole slices can be exported, imported and copied.
    WholeSlices,
    /// Only at multiples of `tokens` (a power of two, at most 256), and only from prefilled state.
    /// Every prefill call then starts at such a position, and all but a prompt's last end at one.
    Aligned { tokens: usize, reason: String },
    /// Nowhere: every prompt is prefilled from position 0 in one call.
    Unsupported { reason: String },
}

impl StateReuse {
    /// Reusable state ends at a multiple of this.
    pub fn get_alignment_tokens(&self) -> usize {
        match self {
            Self::AnyPosition => 1,
            Self::WholeSlices => SLICE_TOKENS,
            Self::Aligned { tokens, .. } => *tokens,
            Self::Unsupported { .. } => usize::MAX,
        }
    }

    /// Whether the state of generated tokens equals that of a prefill.
    pub fn includes_answers(&self) -> bool {
        matches!(self, Self::AnyPosition | Self::WholeSlices)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum OutputFormat {
    #[default]
    Text,
    Json,
    JsonSchema(serde_json::Value),
    /// Only calls of [`Sampling::tools`].
    ToolCalls,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ToolSchema {
    pub name: String,
    /// The JSON schema of a call's arguments.
    pub parameters: serde_json::Value,
    /// Only a tagged call counts as a call.
    pub is_strict: bool,
    /// The client's `tool_choice` names it, so the grammar sets the name of each call.
    pub is_named: bool,
}

/// The default is greedy decoding.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sampling {
    /// 0 is greedy.
    pub temperature: f32,
    pub top_k: Option<u32>,
    pub top_p: Option<f32>,
    pub min_p: Option<f32>,
    pub typical_p: Option<f32>,
    /// The penalties count this many of the answer's last tokens.
    pub repeat_last_n: Option<u32>,
    pub repeat_penalty: Option<f32>,
    pub frequency_penalty: Option<f32>,
    pub presence_penalty: Option<f32>,
    /// Added to the logits.
    pub logit_bias: BTreeMap<Token, f32>,
    pub seed: u64,
    pub format: OutputFormat,
    /// The answer may call these: within text, or instead of JSON.
    pub tools: Vec<ToolSchema>,
    /// The start of the answer, with which the prompt ends. It counts toward `format`.
    pub answer_prefix: String,
}

impl Sampling {
    pub fn check_biased_tokens(&self, vocabulary_size: usize) -> Result<(), EngineError> {
        match self.logit_bias.range(vocabulary_size as Token..).next() {
            Some((token, _)) => Err(EngineError::InvalidRequest(format!(
                "logit_bias has the token {token}, but the vocabulary has {vocabulary_size} tokens"
            ))),
            None => Ok(()),
        }
    }

    /// Fails with [`EngineError::InvalidRequest`] if a parameter is outside its range.
    pub fn validate(&self) -> Result<(), EngineError> {
        let biases = self
            .logit_bias
            .values()
            .map(|bias| ("logit_bias", Some(*bias), -100.0..=100.0));
        let parameters = [
            ("temperature", Some(self.temperature), 0.0..=100.0),
            ("top_p", self.top_p, 0.0..=1.0),
            ("min_p", self.min_p, 0.0..=1.0),
            ("typical_p", self.typical_p, 0.0..=1.0),
            ("repeat_penalty", self.repeat_penalty, 0.01..=100.0),
            ("frequency_penalty", self.frequency_penalty, -2.0..=2.0),
            ("presence_penalty", self.presence_penalty, -2.0..=2.0),
        ];
        for (name, value, range) in parameters.into_iter().chain(biases) {
            if let Some(value) = value.filter(|value| !range.contains(value)) {
                let (min, max) = range.into_inner();
                return Err(EngineError::InvalidRequest(format!(
                    "{name} is {value}, but must be from {min} to {max}"
                )));
            }
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GeneratedToken {
    pub token: Token,
    /// May end inside a UTF-8 character.
    pub text: Bytes,
    /// The spelling of a control token, which has no `text`. Only stop sequences match it.
    pub control_text: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum EngineError {
    /// The request's fault, such as an unsupported JSON schema.
    #[error("{0}")]
    InvalidRequest(String),
    #[error("inference engine: {0}")]
    Internal(String),
}

/// The node awaits every call to its end. After an error it truncates to 0 before other calls.
#[async_trait]
pub trait Engine: Send {
    /// The number of tokens whose state the engine holds.
    fn token_count(&self) -> usize;

    /// Discards the state from position `token_count` on. With [`StateReuse::WholeSlices`], it may
    /// discard the rest of that position's slice too.
    async fn truncate(&mut self, token_count: usize) -> Result<(), EngineError>;

    /// Empties the sequence, and overwrites its memory. Wrong state can overflow, and a NaN that
    /// `truncate` leaves in unused memory can reach later sequences.
    async fn erase_state(&mut self) -> Result<(), EngineError> {
        self.truncate(0).await
    }

    /// Appends the state of `tokens`. Once `interrupt` is cancelled it returns within 0.2 s, with a
    /// valid (and aligned) prefix of `tokens` appended; see `token_count`.
    async fn prefill(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError>;

    /// Appends the state of `slices`, which are contiguous and start at `token_count`.
    /// `tokens` are their tokens.
    async fn import(
        &mut self,
        tokens: &[Token],
        slices: &[VerifiedSlice],
    ) -> Result<(), EngineError>;

    /// Returns the state of each range. Equal tokens give equal bytes, however the state arose.
    async fn export(&mut self, token_ranges: Vec<Range<usize>>) -> Result<Vec<Bytes>, EngineError>;

    /// Like `export`, also for generated state that no prefill reproduces. Only the same answer may import it.
    async fn export_generated(
        &mut self,
        token_ranges: Vec<Range<usize>>,
    ) -> Result<Vec<Bytes>, EngineError> {
        self.export(token_ranges).await
    }

    /// Copies the state from position `start` on, and takes the sampler with its pending token.
    /// `start` is a slice boundary. Logits are not kept, so this must
    /// not be called between a prompt's last prefill and its first token.
    async fn suspend(&mut self, start: usize) -> Result<Snapshot, EngineError>;

    /// Continues a suspended sequence. The engine holds exactly the tokens before `snapshot`.
    async fn resume(&mut self, snapshot: Snapshot) -> Result<(), EngineError>;

    /// Appends a generated token again that `truncate` discarded, with the same state and logits.
    async fn replay_token(&mut self, token: Token) -> Result<(), EngineError> {
        self.prefill(&[token], &CancellationToken::new()).await
    }

    /// Copies the state of `token_range`, which is within the prefilled tokens.
    async fn copy_state(&mut self, token_range: Range<usize>) -> Result<StateCopy, EngineError>;

    /// Appends `copy`. The engine holds exactly the tokens that preceded it.
    async fn append_copy(&mut self, copy: StateCopy) -> Result<(), EngineError>;

    /// Declares that state copies take the memory of `token_count` tokens of the unused context.
    fn set_copied_tokens(&mut self, _token_count: usize) {}

    /// Prepares sampling. The next call is `prefill` of at least the prompt's last token.
    async fn set_sampling(&mut self, sampling: &Sampling) -> Result<(), EngineError>;

    /// Appends the state of the token that the previous call returned, if any, and samples the next
    /// one. Returns `None` at the end of the answer.
    async fn generate_token(&mut self) -> Result<Option<GeneratedToken>, EngineError>;
}
