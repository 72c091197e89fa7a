//! Compares answers with those of an engine that uses no cache.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use kvmesh_engine::generate_uncached;
use kvmesh_engine::stand_in::{StandInConfig, load_model};

use crate::evidence::{PromptEvidence, PromptOutcome};

/// Sets `is_identical` of every answered prompt.
pub async fn compare_answers(prompts: &mut [PromptEvidence]) -> Result<()> {
    let mut models = BTreeMap::new();
    for prompt in prompts {
        let PromptOutcome::Answered {
            text, is_identical, ..
        } = &mut prompt.outcome
        else {
            continue;
        };
        let model = models.entry(prompt.variant).or_insert_with(|| {
            load_model(StandInConfig {
                model_version: prompt.variant.model_version,
                tokenizer_version: prompt.variant.tokenizer_version,
                prefill_tokens_per_s: None,
                decode_time: Duration::ZERO,
                is_compact: true,
            })
        });
        let expected = generate_uncached(
            model,
            &prompt.request.to_prompt(),
            prompt.request.max_tokens,
        )
        .await
        .with_context(|| {
            format!(
                "cannot compute the reference answer of line {}",
                prompt.line
            )
        })?;
        *is_identical = *text == expected;
    }
    Ok(())
}
