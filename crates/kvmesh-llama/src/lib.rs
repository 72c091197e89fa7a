//! The llama.cpp engine: GGUF models on the CPU, with state that is reusable bit for bit.
//!
//! All `unsafe` code is in [`ffi`]. A [`session::LlamaSession`] is the synchronous engine, and
//! [`worker`] runs it on its own thread.

mod calibration;
mod chat_markers;
pub mod chat_template;
mod coded_state;
mod context_length;
mod ffi;
mod model_files;
mod plain_text;
mod probe;
mod python_json;
mod sampler;
mod sampler_chain;
mod scorer;
mod session;
mod special_tokens;
pub mod state_layout;
#[cfg(test)]
mod tests;
mod tokenizer;
mod tool_signature;
mod worker;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use kvmesh_core::digest::Fingerprint;
use kvmesh_engine::{EngineError, Model, ModelInfo, StateReuse};
use serde::{Deserialize, Serialize};

pub use crate::context_length::{MIN_DEFAULT_CONTEXT_TOKENS, has_small_memory};
use crate::context_length::{
    read_memory_limit_bytes, select_context_tokens, select_max_fetched_bytes,
};
use crate::ffi::Weights;
use crate::model_files::hash_model_files;
pub use crate::model_files::list_model_files;
pub use crate::scorer::Scorer;
use crate::session::LlamaSession;
use crate::tokenizer::LlamaTokenizer;

/// Changes whenever this crate would compute other tokens or state for the same file.
const FINGERPRINT_CONTEXT: &str = "kvmesh llama.cpp 0.1.161 fingerprint 1";
/// Small models gain little from more threads, and a box has four cores.
const MAX_DEFAULT_THREAD_COUNT: usize = 4;
pub const MAX_THREAD_COUNT: usize = 256;

/// The data type of the keys and values. Boxes share state only if their formats are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateFormat {
    /// `F16` in the engine, rounded so that about an eighth of the bytes describe it exactly. It
    /// falls back to `F16` if the model has no calibration, or fails the check at load time.
    #[default]
    #[serde(rename = "coded")]
    Coded,
    /// With plain attention. Prefills about twice as fast as `Q8` on x86-64.
    #[serde(rename = "f16")]
    F16,
    /// With flash attention. Needs 53 % of the memory, flash and airtime of `F16`, and a head size
    /// that is a multiple of 32.
    #[serde(rename = "q8_0")]
    Q8,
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
}

impl Default for LlamaConfig {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            model_path: PathBuf::new(),
            context_tokens: None,
            state_format: StateFormat::default(),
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
    #[error("cannot read the model file {path}: {error}")]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot use the model file {path}: {reason}")]
    InvalidModel { path: PathBuf, reason: String },
    #[error("cannot start the engine thread: {0}")]
    Thread(io::Error),
    #[error(transparent)]
    Engine(#[from] EngineError),
}

/// Loads a model and checks where its state can be reused. Blocks for a few seconds.
pub fn load_model(config: &LlamaConfig) -> Result<Model, LoadError> {
    let (info, tokenizer, session) = load_session(config)?;
    ffi::limit_retained_memory();
    if let Some(reason) = &info.uncoded_state_reason {
        tracing::info!("state is not coded: {reason}");
    }
    match &info.state_reuse {
        StateReuse::AnyPosition
        | StateReuse::WholeSlices
        | StateReuse::Aligned { tokens: 1, .. } => {}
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
    if let Some(feature) = ffi::find_missing_cpu_feature() {
        return Err(LoadError::UnsupportedCpu(feature));
    }
    check_range("thread_count", config.thread_count, 1, MAX_THREAD_COUNT)?;
    if let Some(context_tokens) = config.context_tokens {
        check_range("context_tokens", context_tokens, 1, 1 << 24)?;
    }
    let path = &config.model_path;
    let reject_model = |reason| LoadError::InvalidModel {
        path: path.clone(),
        reason,
    };

    let file_digest = hash_model_files(path)?;
    let weights = Arc::new(Weights::load(path).map_err(reject_model)?);
    if hash_model_files(path)? != file_digest {
        return Err(reject_model("it changed while it was loaded".into()));
    }
    let select_default = || {
        let token_bytes = weights.estimate_f16_bytes_per_token();
        select_context_tokens(
            weights.count_bytes(),
            token_bytes,
            read_memory_limit_bytes(),
        )
    };
    let context_tokens = (config.context_tokens.unwrap_or_else(select_default))
        .min(weights.get_trained_context_tokens());
    let tokenizer = LlamaTokenizer::new(weights.clone(), context_tokens).map_err(reject_model)?;
    let capacity_tokens =
        (context_tokens.max(probe::REQUIRED_CONTEXT_TOKENS)).min(weights.get_position_limit());
    let create_session = |state_format, codec| {
        let mut session = LlamaSession::new(
            weights.clone(),
            state_format,
            codec,
            capacity_tokens,
            config.thread_count,
        )?;
        probe::probe_session(&mut session).map(|report| (session, report))
    };
    let create_coded_session = |calibration| {
        let (codec, calibration_digest) = calibration::load_codec(path, &file_digest, calibration)?;
        let (session, mut report) = create_session(StateFormat::Coded, Some(codec))
            .map_err(|error| format!("the codec failed its check: {error}"))?;
        if let StateReuse::Unsupported { reason } = report.state_reuse {
            return Err(format!("the codec failed its check: {reason}"));
        }
        report.digest = blake3::keyed_hash(calibration_digest.as_bytes(), report.digest.as_bytes());
        Ok((session, report))
    };
    let mut fallback_reason = None;
    let (session, report) = match config.state_format {
        StateFormat::Coded => {
            create_coded_session(calibration::read_calibration(path)?).or_else(|reason| {
                fallback_reason = Some(reason);
                create_session(StateFormat::F16, None)
            })?
        }
        state_format => create_session(state_format, None)?,
    };

    // The files hold the weights, the tokenizer and the chat template.
    let mut hasher = blake3::Hasher::new_derive_key(FINGERPRINT_CONTEXT);
    hasher
        .update(file_digest.as_bytes())
        .update(report.digest.as_bytes());
    let settings = (
        std::env::consts::ARCH,
        ffi::describe_cpu_features(),
        session.describe_settings(),
    );
    hasher.update(format!("{settings:?}").as_bytes());
    let metadata = session.weights().read_metadata();
    // Releases up to 0.7.0 give such a template another date, and so derive other tokens.
    if chat_template::reads_date(&metadata.chat_template) {
        hasher.update(chat_template::UNKNOWN_DATE.as_bytes());
    }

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
            _ => session.count_max_snapshot_tokens(read_memory_limit_bytes()),
        },
        max_fetched_bytes: select_max_fetched_bytes(read_memory_limit_bytes()),
        has_small_memory: has_small_memory(),
        state_reuse: report.state_reuse,
        state_bytes_per_token: session.count_state_bytes_per_token(),
        uncoded_state_bytes_per_token: session.count_cache_bytes_per_token(),
        uncoded_state_reason: match config.state_format {
            StateFormat::Coded => fallback_reason,
            _ => Some("model.state_format is not set to \"coded\"".into()),
        },
        padding_bytes_per_token: 0,
        prefill_step_tokens: session::ALIGNED_BATCH_TOKENS,
        prefill_tokens_per_s: report.prefill_tokens_per_s,
        import_s_per_token: report.import_s_per_token,
    };
    Ok((info, tokenizer, session))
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
