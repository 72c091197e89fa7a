//! A calibrated stand-in for a language model, for the lab.
//!
//! A token's state is an 8-byte seed, chained over all earlier tokens, and an incompressible
//! expansion of it. The context holds only seeds. `import` folds every state that differs from the
//! expected expansion into the chain, so one wrong byte changes the answer.

mod hash;
mod tokenizer;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::block::{SLICE_TOKENS, VerifiedSlice};
use kvmesh_core::codec::encode;
use kvmesh_core::digest::{Digest, Fingerprint};
use tokio_util::sync::CancellationToken;

use crate::throttle::{Interruption, Pace, throttle_engine};
use crate::{
    Engine, EngineError, EngineProfile, GeneratedToken, Model, ModelInfo, OutputFormat, Sampling,
    Snapshot, StateCopy, StateReuse,
};
use hash::{expand_seed, hash_bytes, mix};
use tokenizer::WordTokenizer;

pub const MODEL_NAME: &str = "stand-in";
pub const CONTEXT_TOKENS: usize = 8192;
pub const STATE_BYTES_PER_TOKEN: usize = 4096;
pub const CALIBRATED_PREFILL_TOKENS_PER_S: f64 = 256.0 / 6.0;
pub const CALIBRATED_DECODE_TIME: Duration = Duration::from_millis(100);
/// The length of an answer that no `max_tokens` limits.
pub const ANSWER_TOKENS: usize = 512;

const SEED_BYTES: usize = 8;
pub(crate) const PREFILL_STEP_TOKENS: usize = 8;
/// As for SmolLM2-135M with a context of [`CONTEXT_TOKENS`].
pub(crate) const MAX_SNAPSHOT_TOKENS: usize = 4096;
const WORD_LETTERS: usize = 5;
/// The rate reported without a compute delay. It is finite, so that planners can divide by it.
const UNDELAYED_TOKENS_PER_S: f64 = 1e6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StandInConfig {
    pub model_version: u32,
    pub tokenizer_version: u32,
    /// Positive, or `None` for no delay.
    pub prefill_tokens_per_s: Option<f64>,
    /// Per generated token, the first included.
    pub decode_time: Duration,
    /// Exports only seeds, and declares the rest as padding. Answers and keys are unchanged.
    pub is_compact: bool,
    /// `prefill_tokens_per_s` overrides the profile's rate.
    pub profile: EngineProfile,
}

impl Default for StandInConfig {
    fn default() -> Self {
        Self {
            model_version: 0,
            tokenizer_version: 0,
            prefill_tokens_per_s: Some(CALIBRATED_PREFILL_TOKENS_PER_S),
            decode_time: CALIBRATED_DECODE_TIME,
            is_compact: false,
            profile: EngineProfile::default(),
        }
    }
}

impl StandInConfig {
    /// Returns the same model with the sizes and times of `profile`.
    pub fn with_profile(self, profile: EngineProfile) -> Self {
        Self {
            prefill_tokens_per_s: Some(profile.prefill_tokens_per_s),
            profile,
            ..self
        }
    }

    /// Returns the same model without compute delays.
    pub fn without_delay(self) -> Self {
        Self {
            prefill_tokens_per_s: None,
            decode_time: Duration::ZERO,
            profile: EngineProfile {
                decode_s_per_token: 0.0,
                import_s_per_token: 0.0,
                export_s_per_token: 0.0,
                snapshot_s_per_token: None,
                ..self.profile
            },
            ..self
        }
    }

    /// See [`ModelInfo::padding_bytes_per_token`].
    pub fn get_padding_bytes_per_token(&self) -> usize {
        self.profile.state_bytes_per_token - self.get_exported_bytes_per_token()
    }

    fn get_exported_bytes_per_token(&self) -> usize {
        if self.is_compact {
            SEED_BYTES
        } else {
            self.profile.state_bytes_per_token
        }
    }
}

pub fn load_model(config: StandInConfig) -> Model {
    let versions = (config.model_version, config.tokenizer_version);
    let profile = &config.profile;
    let state_bytes_per_token = profile.state_bytes_per_token;
    let fingerprint = Fingerprint(Digest::compute(&encode(&("kvmesh stand-in 1", versions))).0);
    let state_reuse = if profile.reuses_generated_state && profile.reuses_whole_slices {
        StateReuse::WholeSlices
    } else if profile.reuses_generated_state {
        StateReuse::AnyPosition
    } else {
        let reason = "the engine profile excludes the state of generated tokens".into();
        let tokens = if profile.reuses_whole_slices {
            SLICE_TOKENS
        } else {
            1
        };
        StateReuse::Aligned { tokens, reason }
    };
    let tokenizer = WordTokenizer {
        version: config.tokenizer_version,
    };
    let engine = Box::new(StandInEngine {
        config,
        tokenizer,
        seeds: Vec::new(),
        answer: Answer::default(),
    });
    let pace = Pace {
        prefill_tokens_per_s: config.prefill_tokens_per_s.unwrap_or(f64::INFINITY),
        step_tokens: profile.prefill_batch_tokens.unwrap_or(PREFILL_STEP_TOKENS),
        interruption: match profile.prefill_batch_tokens {
            Some(_) => Interruption::DiscardsStep,
            None => Interruption::WaitsForStep,
        },
        step_overhead: Duration::from_secs_f64(profile.compute_batch_overhead_s()),
        decode_time: config.decode_time,
        import_time: Duration::from_secs_f64(profile.import_s_per_token),
        export_time: Duration::from_secs_f64(profile.export_s_per_token),
        snapshot_time: Duration::from_secs_f64(profile.get_snapshot_s_per_token()),
    };
    Model {
        info: ModelInfo {
            name: MODEL_NAME.to_owned(),
            has_custom_name: false,
            metadata: crate::ModelMetadata::default(),
            fingerprint,
            context_tokens: CONTEXT_TOKENS,
            state_reuse,
            state_bytes_per_token,
            uncoded_state_bytes_per_token: state_bytes_per_token,
            uncoded_state_reason: None,
            padding_bytes_per_token: config.get_padding_bytes_per_token(),
            prefill_step_tokens: profile.prefill_step_tokens,
            prefill_batch_tokens: (profile.prefill_batch_tokens)
                .unwrap_or(profile.prefill_step_tokens),
            max_snapshot_tokens: profile.max_snapshot_tokens,
            max_fetched_bytes: profile.max_fetched_bytes,
            max_unsaved_bytes: profile.max_unsaved_bytes,
            prefill_tokens_per_s: (config.prefill_tokens_per_s).unwrap_or(UNDELAYED_TOKENS_PER_S),
            import_s_per_token: profile.import_s_per_token,
        },
        tokenizer: Arc::new(tokenizer),
        engine: throttle_engine(engine, pace),
    }
}

/// Returns the state that a compact engine exported as `compact_state`, at its full size.
pub fn expand_compact_state(compact_state: &[u8]) -> Bytes {
    let (seeds, _) = compact_state.as_chunks::<SEED_BYTES>();
    let seeds: Vec<_> = seeds.iter().copied().map(u64::from_le_bytes).collect();
    expand_seeds(&seeds, STATE_BYTES_PER_TOKEN)
}

fn expand_seeds(seeds: &[u64], bytes_per_token: usize) -> Bytes {
    let mut state = vec![0; seeds.len() * bytes_per_token];
    for (seed, token_state) in seeds.iter().zip(state.chunks_exact_mut(bytes_per_token)) {
        expand_seed(*seed, token_state);
    }
    state.into()
}

/// The progress of the current answer.
#[derive(Default)]
struct Answer {
    /// 0 with greedy decoding.
    sampling_seed: u64,
    is_json: bool,
    token_count: usize,
    /// Generated, but not yet in the context.
    pending_token: Option<Token>,
}

/// Computes without delay, one step at a time: `throttle_engine` adds the time and the interrupts.
struct StandInEngine {
    config: StandInConfig,
    tokenizer: WordTokenizer,
    seeds: Vec<u64>,
    answer: Answer,
}

impl StandInEngine {
    fn get_last_seed(&self) -> u64 {
        let root_seed = || mix(0, self.config.model_version.into());
        self.seeds.last().copied().unwrap_or_else(root_seed)
    }

    fn compute_next_seed(&self, token: Token) -> u64 {
        mix(self.get_last_seed(), token.into())
    }

    fn check_capacity(&self, added_tokens: usize) -> Result<(), EngineError> {
        let token_count = self.seeds.len() + added_tokens;
        if token_count > CONTEXT_TOKENS {
            return Err(EngineError::InvalidRequest(format!(
                "{token_count} tokens exceed the context of {CONTEXT_TOKENS}"
            )));
        }
        Ok(())
    }

    /// `seeds` followed `previous_seed` when they were copied. As in a real model, other state
    /// before them changes the rest of the answer.
    fn append_seeds(&mut self, previous_seed: Option<u64>, seeds: &[u64]) {
        let difference = previous_seed.map_or(0, |seed| seed ^ self.get_last_seed());
        (self.seeds).extend(seeds.iter().map(|seed| seed ^ difference));
    }

    fn sample_word(&self) -> String {
        let mut hash = mix(self.get_last_seed(), self.answer.sampling_seed);
        let draw_letter = |_| {
            let letter = char::from(b'a' + (hash % 26) as u8);
            hash /= 26;
            letter
        };
        (0..WORD_LETTERS).map(draw_letter).collect()
    }
}

#[async_trait]
impl Engine for StandInEngine {
    fn token_count(&self) -> usize {
        self.seeds.len()
    }

    async fn truncate(&mut self, token_count: usize) -> Result<(), EngineError> {
        // The real engine keeps an incomplete slice only in some cases.
        let is_aligned = self.config.profile.reuses_whole_slices && token_count < self.seeds.len();
        let alignment = if is_aligned { SLICE_TOKENS } else { 1 };
        self.seeds.truncate(token_count - token_count % alignment);
        self.answer.pending_token = None;
        Ok(())
    }

    async fn prefill(
        &mut self,
        tokens: &[Token],
        _interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        self.check_capacity(tokens.len())?;
        self.answer.pending_token = None;
        for &token in tokens {
            self.seeds.push(self.compute_next_seed(token));
        }
        Ok(())
    }

    async fn import(
        &mut self,
        tokens: &[Token],
        slices: &[VerifiedSlice],
    ) -> Result<(), EngineError> {
        self.check_capacity(tokens.len())?;
        self.answer.pending_token = None;
        let bytes_per_token = self.config.get_exported_bytes_per_token();
        let state_bytes: usize = slices.iter().map(|slice| slice.bytes().len()).sum();
        if state_bytes != tokens.len() * bytes_per_token {
            return Err(EngineError::Internal(format!(
                "{state_bytes} bytes of state do not fit {} tokens",
                tokens.len()
            )));
        }
        let states = (slices.iter()).flat_map(|slice| slice.bytes().chunks(bytes_per_token));
        let mut expected_state = vec![0; bytes_per_token];
        for (&token, state) in tokens.iter().zip(states) {
            let seed = self.compute_next_seed(token);
            expand_seed(seed, &mut expected_state);
            self.seeds.push(if state == expected_state {
                seed
            } else {
                hash_bytes(seed, state)
            });
        }
        Ok(())
    }

    async fn export(&mut self, token_ranges: Vec<Range<usize>>) -> Result<Vec<Bytes>, EngineError> {
        let export_range = |range: Range<usize>| match self.seeds.get(range.clone()) {
            Some(seeds) => Ok(expand_seeds(
                seeds,
                self.config.get_exported_bytes_per_token(),
            )),
            None => Err(EngineError::Internal(format!(
                "cannot export tokens {range:?} of {}",
                self.seeds.len()
            ))),
        };
        token_ranges.into_iter().map(export_range).collect()
    }

    async fn suspend(&mut self, start: usize) -> Result<Snapshot, EngineError> {
        let content = (self.seeds.clone(), std::mem::take(&mut self.answer));
        Ok(Snapshot::new(start..self.seeds.len(), content))
    }

    async fn resume(&mut self, snapshot: Snapshot) -> Result<(), EngineError> {
        let seeds: Vec<u64>;
        (seeds, self.answer) = snapshot.into_content(self.seeds.len())?;
        let (prefix, suffix) = seeds.split_at(self.seeds.len());
        self.append_seeds(prefix.last().copied(), suffix);
        Ok(())
    }

    async fn copy_state(&mut self, token_range: Range<usize>) -> Result<StateCopy, EngineError> {
        let previous_seed = self.seeds[..token_range.start].last().copied();
        let seeds = self.seeds[token_range.clone()].to_vec();
        Ok(StateCopy::new(token_range, (previous_seed, seeds)))
    }

    async fn append_copy(&mut self, copy: StateCopy) -> Result<(), EngineError> {
        let (previous_seed, seeds): &(_, Vec<u64>) = copy.get_content(self.seeds.len())?;
        self.answer.pending_token = None;
        self.append_seeds(*previous_seed, seeds);
        Ok(())
    }

    async fn set_sampling(&mut self, sampling: &Sampling) -> Result<(), EngineError> {
        if matches!(
            sampling.format,
            OutputFormat::JsonSchema(_) | OutputFormat::ToolCalls
        ) {
            let message = "the stand-in model cannot follow a JSON schema";
            return Err(EngineError::InvalidRequest(message.to_owned()));
        }
        let is_greedy = sampling.temperature <= 0.0;
        self.answer = Answer {
            sampling_seed: if is_greedy { 0 } else { mix(0, sampling.seed) },
            is_json: sampling.format == OutputFormat::Json,
            ..Answer::default()
        };
        Ok(())
    }

    async fn generate_token(&mut self) -> Result<Option<GeneratedToken>, EngineError> {
        if let Some(token) = self.answer.pending_token.take() {
            self.check_capacity(1)?;
            self.seeds.push(self.compute_next_seed(token));
        }
        let answer_tokens = if self.answer.is_json {
            1
        } else {
            ANSWER_TOKENS
        };
        if self.answer.token_count >= answer_tokens {
            return Ok(None);
        }
        let word = self.sample_word();
        let text = match self.answer {
            Answer { is_json: true, .. } => format!(r#"{{"answer":"{word}"}}"#),
            Answer { token_count: 0, .. } => word,
            _ => format!(" {word}"),
        };
        let token = self.tokenizer.encode_word(text.trim_start());
        self.answer.token_count += 1;
        self.answer.pending_token = Some(token);
        let text = text.into();
        Ok(Some(GeneratedToken {
            token,
            text,
            control_text: None,
        }))
    }
}
