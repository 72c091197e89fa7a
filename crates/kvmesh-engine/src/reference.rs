//! Answers computed without any cache, for comparison with a node's answers.

use kvmesh_core::Token;
use tokio_util::sync::CancellationToken;

use crate::{EngineError, Model, Prompt, PromptError, Sampling};

#[derive(Debug, thiserror::Error)]
pub enum ReferenceError {
    #[error(transparent)]
    Prompt(#[from] PromptError),
    #[error(transparent)]
    Engine(#[from] EngineError),
}

/// Returns the greedy answer to `prompt`, prefilled from position 0. It ends after `max_tokens`
/// tokens, or when the context is full.
pub async fn generate_uncached(
    model: &mut Model,
    prompt: &Prompt,
    max_tokens: usize,
) -> Result<String, ReferenceError> {
    let tokens = model.tokenizer.encode_prompt(prompt)?.tokens;
    generate_from_tokens(model, &tokens, max_tokens).await
}

/// Like [`generate_uncached`], for an encoded prompt.
pub async fn generate_from_tokens(
    model: &mut Model,
    tokens: &[Token],
    max_tokens: usize,
) -> Result<String, ReferenceError> {
    let free_tokens = model.info.context_tokens.saturating_sub(tokens.len());
    let engine = &mut model.engine;
    engine.truncate(0).await?;
    engine.set_sampling(&Sampling::default()).await?;
    engine.prefill(tokens, &CancellationToken::new()).await?;
    let mut answer = Vec::new();
    for _ in 0..max_tokens.min(free_tokens) {
        let Some(generated) = engine.generate_token().await? else {
            break;
        };
        answer.extend_from_slice(&generated.text);
    }
    Ok(String::from_utf8_lossy(&answer).into_owned())
}
