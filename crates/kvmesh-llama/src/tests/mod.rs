//! Tests on small generated models, and (ignored by default) on the real one.

mod calibration;
mod codec;
mod drafts;
mod extreme_input;
mod generated_calibration;
pub mod generated_model;
mod invariance;
mod memory;
mod model_files;
mod prompts;
mod refusals;
mod sampling;
mod special_tokens;
mod stored_digests;
mod suspension;
mod worker;

use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use kvmesh_core::Token;
use kvmesh_engine::{Message, ModelInfo, Prompt, Role, Sampling};
use tokio_util::sync::CancellationToken;

use crate::session::LlamaSession;
use crate::tokenizer::LlamaTokenizer;
use crate::{LlamaConfig, StateFormat, load_session};

const STATE_FORMATS: [StateFormat; 3] = [StateFormat::Coded, StateFormat::F16, StateFormat::Q8];

static CORES: Mutex<()> = Mutex::new(());

thread_local! {
    /// Serializes the tests from first use to the end of the test's thread. llama.cpp's threads
    /// spin, so they become very slow when another test takes one of their cores.
    static EXCLUSIVE_ACCESS: MutexGuard<'static, ()> = CORES.lock().unwrap_or_else(PoisonError::into_inner);
}

fn get_real_model_path() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../models/SmolLM2-135M-Instruct-Q8_0.gguf")
}

pub fn load_test_model(path: &Path) -> (ModelInfo, LlamaTokenizer, LlamaSession) {
    load_with_settings(path, StateFormat::default(), 1)
}

fn load_with_settings(
    path: &Path,
    state_format: StateFormat,
    thread_count: usize,
) -> (ModelInfo, LlamaTokenizer, LlamaSession) {
    EXCLUSIVE_ACCESS.with(|_| ());
    let config = LlamaConfig {
        model_path: path.into(),
        context_tokens: Some(2048),
        thread_count,
        state_format,
        ..LlamaConfig::default()
    };
    load_session(&config).unwrap()
}

fn create_chat(system_text: &str, user_text: &str) -> Prompt {
    let messages = vec![
        Message::new(Role::System, system_text),
        Message::new(Role::User, user_text),
    ];
    Prompt::Chat {
        messages,
        tools: Vec::new(),
    }
}

fn prefill_tokens(session: &mut LlamaSession, tokens: &[Token]) {
    session.prefill(tokens, &CancellationToken::new()).unwrap();
}

fn generate_text(
    session: &mut LlamaSession,
    tokens: &[Token],
    sampling: &Sampling,
    max_tokens: usize,
) -> String {
    session.truncate(0).unwrap();
    session.set_sampling(sampling).unwrap();
    prefill_tokens(session, tokens);
    let generated = std::iter::from_fn(|| session.generate_token().unwrap()).take(max_tokens);
    String::from_utf8_lossy(&generated.flat_map(|token| token.text).collect::<Vec<_>>())
        .into_owned()
}
