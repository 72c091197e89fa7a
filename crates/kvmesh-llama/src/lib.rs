//! The engine for GGUF models on the CPU, with state that is reusable bit for bit. llama.cpp
//! describes and tokenizes a model, and `kvmesh-backend` computes it unless it rejects it.
//!
//! All `unsafe` code is in [`ffi`]. A [`session::LlamaSession`] is the synchronous engine, and
//! [`worker`] runs it on its own thread.

pub mod calibration;
mod chat_markers;
pub mod chat_template;
mod coded_state;
mod draft;
mod ffi;
mod memory_budget;
mod memory_estimate;
mod memory_size;
mod model_files;
mod plain_text;
mod probe;
mod python_json;
mod sampler;
mod sampler_chain;
mod sequence;
mod session;
mod special_tokens;
pub mod state_layout;
#[cfg(test)]
mod tests;
mod thread_limit;
mod tokenizer;
mod tool_signature;
mod worker;
mod zero_ranges;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kvmesh_backend::{InstructionSet, InstructionSetError};
use kvmesh_core::digest::Fingerprint;
use kvmesh_engine::{EngineError, Model, ModelInfo, StateReuse};
use serde::{Deserialize, Serialize};

pub use crate::draft::JsonPredictor;
pub use crate::ffi::configure_allocator;
use crate::ffi::{UnloadedWeights, Weights};
pub use crate::memory_budget::{
    MIN_DEFAULT_CONTEXT_TOKENS, has_small_memory, select_buffer_limits,
};
use crate::memory_budget::{MemoryBudget, ModelMemory};
use crate::memory_estimate::estimate_model_memory;
use crate::memory_size::MemorySize;
use crate::model_files::hash_model_files;
pub use crate::model_files::{count_model_bytes, list_model_files};
use crate::probe::ProbeReport;
use crate::sequence::{ALIGNED_BATCH_TOKENS, ExactSequence, FallbackSequence, MAX_BATCH_TOKENS};
use crate::session::LlamaSession;
use crate::tokenizer::LlamaTokenizer;

/// Changes whenever this crate would compute other tokens or state for the same file.
const FINGERPRINT_CONTEXT: &str = "kvmesh llama.cpp 0.1.161 fingerprint 2";
/// Small models gain little from more threads, and a box has four cores.
const MAX_DEFAULT_THREAD_COUNT: usize = 4;
pub const MAX_THREAD_COUNT: usize = 256;

/// The data type of the keys and values. Boxes share state only if their formats are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateFormat {
    /// Rounded so that about a quarter of the cache's bytes describe it exactly. Without a
    /// calibration, or on llama.cpp's backend, it is like `F16`.
    #[default]
    #[serde(rename = "coded")]
    Coded,
    /// The 8-bit cache as it is. On llama.cpp's backend: f16, with plain attention.
    #[serde(rename = "f16")]
    F16,
    /// The 8-bit cache as it is. On llama.cpp's backend: Q8_0, with flash attention.
    #[serde(rename = "q8_0")]
    Q8,
}

/// Measurements compare these. A box always uses the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Kernels {
    /// Those that `KVMESH_INSTRUCTION_SET` names, or else the CPU's fastest.
    #[default]
    Selected,
    /// AVX2 or NEON.
    Baseline,
    /// llama.cpp's, in the batches of releases up to 0.7.0. State is not reusable.
    Llama,
}

#[derive(Clone, Debug)]
pub struct LlamaConfig {
    /// A GGUF file, or the first file of a split model.
    pub model_path: PathBuf,
    /// Limits prompt plus answer. It is reduced to the length that the model was trained for.
    /// The default depends on the model's size and the machine's memory.
    pub context_tokens: Option<usize>,
    pub thread_count: usize,
    pub state_format: StateFormat,
    pub kernels: Kernels,
}

impl Default for LlamaConfig {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            model_path: PathBuf::new(),
            context_tokens: None,
            state_format: StateFormat::default(),
            kernels: Kernels::default(),
            thread_count: core_count.min(MAX_DEFAULT_THREAD_COUNT),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("{name} is {value}, but must be between {min} and {max}")]
    InvalidConfig {
        name: &'static str,
        value: usize,
        min: usize,
        max: usize,
    },
    #[error("this build needs a CPU with {0}; use the amd64-sse4 package (see install.md)")]
    UnsupportedCpu(&'static str),
    #[error(transparent)]
    InstructionSet(#[from] InstructionSetError),
    #[error("cannot read the model file {path}: {error}")]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot use the model file {path}: {reason}")]
    InvalidModel { path: PathBuf, reason: String },
    #[error("the model does not fit the memory: {0}")]
    InsufficientMemory(String),
    #[error("cannot start the engine thread: {0}")]
    Thread(io::Error),
    #[error(transparent)]
    Engine(#[from] EngineError),
}

/// Loads a model and checks where its state can be reused. Blocks for a few seconds. Fails before it
/// allocates the weights if a box with a full context would exceed the memory.
pub fn load_model(config: &LlamaConfig) -> Result<Model, LoadError> {
    ffi::configure_allocator();
    let (info, tokenizer, session) =
        ffi::report_assertions(&config.model_path, || load_session(config))?;
    ffi::release_free_memory();
    if let Some(reason) = &info.uncoded_state_reason {
        tracing::info!("state is not coded: {reason}");
    }
    match &info.state_reuse {
        StateReuse::AnyPosition | StateReuse::WholeSlices => {}
        StateReuse::Aligned { tokens, reason } => {
            tracing::warn!("state is reused only at multiples of {tokens} tokens: {reason}");
        }
        StateReuse::Unsupported { reason } => tracing::warn!("state is not reused: {reason}"),
    }
    Ok(Model {
        info,
        tokenizer: Arc::new(tokenizer),
        engine: Box::new(worker::LlamaEngine::spawn(session).map_err(LoadError::Thread)?),
    })
}

fn load_session(
    config: &LlamaConfig,
) -> Result<(ModelInfo, LlamaTokenizer, LlamaSession), LoadError> {
    check_range("thread_count", config.thread_count, 1, MAX_THREAD_COUNT)?;
    if let Some(context_tokens) = config.context_tokens {
        check_range("context_tokens", context_tokens, 1, 1 << 24)?;
    }
    let path = &config.model_path;
    // Reading the files takes minutes on a card, so their size refuses most models that cannot fit.
    let min_memory = ModelMemory {
        weight_bytes: count_model_bytes(path),
        ..ModelMemory::default()
    };
    let memory = MemorySize::read();
    MemoryBudget::new(&min_memory, None, memory)?;
    let (weights, file_digest) = describe_weights(path, config.kernels)?;
    let model_memory = estimate_model_memory(&weights, config)?;
    let budget = MemoryBudget::new(&model_memory, config.context_tokens, memory)?;
    tracing::debug!(?memory, ?model_memory, ?budget, "divided the memory");
    budget.limit_requests();
    let (context_tokens, limits) = (budget.context_tokens, budget.buffer_limits);
    if config.context_tokens.is_none()
        && context_tokens < MIN_DEFAULT_CONTEXT_TOKENS.min(model_memory.trained_context_tokens)
    {
        tracing::warn!("the memory holds a context of only {context_tokens} tokens");
    }
    let weights = load_weights(weights, path, &file_digest)?;
    let tokenizer =
        LlamaTokenizer::new(weights.clone(), context_tokens).map_err(reject_model(path))?;
    let mut uncoded_state_reason = (config.state_format != StateFormat::Coded)
        .then(|| "model.state_format is not set to \"coded\"".to_owned());
    let (session, report) = match weights.backend_model() {
        Ok(model) => {
            let instruction_set = match config.kernels {
                Kernels::Baseline if cfg!(target_arch = "x86_64") => {
                    InstructionSet::find_by_name("avx2")?
                }
                Kernels::Baseline => InstructionSet::find_by_name("neon")?,
                _ => InstructionSet::select()?,
            };
            let create_session = |codec| {
                let sequence =
                    ExactSequence::new(model.clone(), codec, instruction_set, config.thread_count)
                        .map_err(EngineError::Internal)?;
                let capacity_tokens = context_tokens.max(probe::EXACT_PROBE_TOKENS);
                let mut session =
                    LlamaSession::new(weights.clone(), Box::new(sequence), capacity_tokens);
                probe::probe_exact_session(&mut session).map(|report| (session, report))
            };
            let create_coded_session = |calibration| {
                let (codec, digest) = calibration::load_codec(path, &file_digest, calibration)?;
                let (session, mut report) = create_session(Some(codec))
                    .map_err(|error| format!("the codec failed its check: {error}"))?;
                report.digest = blake3::keyed_hash(digest.as_bytes(), report.digest.as_bytes());
                Ok((session, report))
            };
            match uncoded_state_reason {
                Some(_) => create_session(None)?,
                None => create_coded_session(calibration::read_calibration(path)?).or_else(
                    |reason| {
                        uncoded_state_reason = Some(reason);
                        create_session(None)
                    },
                )?,
            }
        }
        Err(reason) => {
            uncoded_state_reason.get_or_insert("the codec needs kvmesh's own backend".into());
            create_fallback_session(&weights, config, context_tokens, reason)?
        }
    };

    // The files hold the weights, the tokenizer and the chat template.
    let mut hasher = blake3::Hasher::new_derive_key(FINGERPRINT_CONTEXT);
    hasher
        .update(file_digest.as_bytes())
        .update(report.digest.as_bytes())
        .update(tokenizer.describe_template_corrections().as_bytes());
    let metadata = weights.read_metadata();

    let token_bytes = session.sequence().count_cache_bytes_per_token();
    let info = ModelInfo {
        has_custom_name: false,
        name: path
            .file_stem()
            .unwrap_or_default()
            .to_string_lossy()
            .into_owned(),
        metadata,
        fingerprint: Fingerprint(hasher.finalize().into()),
        context_tokens,
        max_snapshot_tokens: match report.state_reuse {
            StateReuse::Unsupported { .. } => 0,
            _ => limits.snapshot_bytes / token_bytes,
        },
        prefill_batch_tokens: match report.state_reuse {
            StateReuse::Aligned { .. } => ALIGNED_BATCH_TOKENS,
            _ => MAX_BATCH_TOKENS,
        },
        max_fetched_bytes: limits.fetched_bytes,
        max_unsaved_bytes: limits.unsaved_bytes,
        state_reuse: report.state_reuse,
        state_bytes_per_token: session.sequence().count_state_bytes_per_token(),
        uncoded_state_bytes_per_token: token_bytes,
        uncoded_state_reason,
        padding_bytes_per_token: 0,
        prefill_step_tokens: ALIGNED_BATCH_TOKENS,
        prefill_tokens_per_s: report.prefill_tokens_per_s,
        import_s_per_token: report.import_s_per_token,
    };
    Ok((info, tokenizer, session))
}

/// Also returns the digest of the model's files.
fn describe_weights(
    path: &Path,
    kernels: Kernels,
) -> Result<(UnloadedWeights, blake3::Hash), LoadError> {
    if let Some(feature) = ffi::find_missing_cpu_feature() {
        return Err(LoadError::UnsupportedCpu(feature));
    }
    let file_digest = hash_model_files(path)?;
    let rejection_reason = (kernels == Kernels::Llama).then(|| "it is a reference".into());
    let weights = UnloadedWeights::read(path, rejection_reason).map_err(reject_model(path))?;
    Ok((weights, file_digest))
}

fn load_weights(
    weights: UnloadedWeights,
    path: &Path,
    file_digest: &blake3::Hash,
) -> Result<Arc<Weights>, LoadError> {
    let weights = weights.load().map_err(reject_model(path))?;
    if hash_model_files(path)? != *file_digest {
        return Err(reject_model(path)("it changed while it was loaded".into()));
    }
    Ok(Arc::new(weights))
}

fn reject_model(path: &Path) -> impl Fn(String) -> LoadError {
    |reason| LoadError::InvalidModel {
        path: path.into(),
        reason,
    }
}

/// `rejection_reason` is that of kvmesh's backend.
fn create_fallback_session(
    weights: &Arc<Weights>,
    config: &LlamaConfig,
    context_tokens: usize,
    rejection_reason: &str,
) -> Result<(LlamaSession, ProbeReport), EngineError> {
    let capacity_tokens =
        (context_tokens.max(probe::FALLBACK_PROBE_TOKENS)).min(weights.get_position_limit());
    let sequence = FallbackSequence::new(weights.clone(), config, capacity_tokens)?;
    let mut session = LlamaSession::new(weights.clone(), Box::new(sequence), capacity_tokens);
    let mut report = probe::probe_fallback_session(&mut session)?;
    if let StateReuse::Aligned { reason, .. } | StateReuse::Unsupported { reason } =
        &mut report.state_reuse
    {
        *reason = format!(
            "{reason}. It runs on llama.cpp's backend, at about half the speed or less and without \
             sharing between CPU types, because kvmesh's backend rejects it: {rejection_reason}"
        );
    }
    let settings = (
        std::env::consts::ARCH,
        ffi::describe_cpu_features(),
        config.state_format == StateFormat::Q8,
    );
    report.digest =
        blake3::keyed_hash(report.digest.as_bytes(), format!("{settings:?}").as_bytes());
    Ok((session, report))
}

fn check_range(name: &'static str, value: usize, min: usize, max: usize) -> Result<(), LoadError> {
    if (min..=max).contains(&value) {
        return Ok(());
    }
    Err(LoadError::InvalidConfig {
        name,
        value,
        min,
        max,
    })
}
