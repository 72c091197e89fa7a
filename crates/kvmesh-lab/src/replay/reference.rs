//! Compares answers with those of an engine that uses no cache.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use kvmesh_engine::stand_in::{StandInConfig, load_model};
use kvmesh_engine::{Model, generate_uncached};

use crate::evidence::{PromptEvidence, PromptOutcome};
use crate::real_model::RealModel;

/// Sets `is_identical` of every answered prompt.
pub async fn compare_answers(prompts: &mut [PromptEvidence]) -> Result<()> {
    let mut models = BTreeMap::new();
    for prompt in prompts {
        let model = models.entry(prompt.variant).or_insert_with(|| {
            load_model(StandInConfig {
                is_compact: true,
                ..prompt.variant.to_stand_in_config().without_delay()
            })
        });
        compare_answer(model, prompt).await?;
    }
    Ok(())
}

/// Like [`compare_answers`] for `real_model`, with up to `engine_count` engines at once.
pub async fn compare_real_answers(
    real_model: &RealModel,
    prompts: &mut [PromptEvidence],
    engine_count: usize,
) -> Result<()> {
    let share_length = prompts.len().div_ceil(engine_count).max(1);
    let compare_share = async |share: &mut [PromptEvidence]| {
        let config = real_model.config.clone();
        let load_model = move || kvmesh::load_model(&config);
        let mut model = tokio::task::spawn_blocking(load_model).await??;
        for prompt in share {
            compare_answer(&mut model, prompt).await?;
        }
        anyhow::Ok(())
    };
    try_join_all(prompts.chunks_mut(share_length).map(compare_share)).await?;
    Ok(())
}

/// Sets `is_identical` if `prompt` was answered.
async fn compare_answer(model: &mut Model, prompt: &mut PromptEvidence) -> Result<()> {
    if let PromptOutcome::Answered {
        text, is_identical, ..
    } = &mut prompt.outcome
    {
        let (request, line) = (&prompt.request, prompt.line);
        let expected = generate_uncached(model, &request.to_prompt(), request.max_tokens)
            .await
            .with_context(|| format!("cannot compute the reference answer of line {line}"))?;
        *is_identical = *text == expected;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{ChatRequest, ModelVariant};

    #[tokio::test(start_paused = true)]
    async fn answer_is_identical_only_for_its_own_prompt_and_model() {
        let create_request = |system_text: &str| ChatRequest {
            system_text: system_text.into(),
            shared_prefix_bytes: 0,
            turns: vec!["hello".into()],
            max_tokens: 4,
        };
        let mut model = load_model(StandInConfig::default());
        let text = generate_uncached(&mut model, &create_request("be brief").to_prompt(), 4)
            .await
            .unwrap();
        let cases = [
            ("be brief", 0, 0),
            ("be verbose", 0, 0),
            ("be brief", 1, 0),
            ("be brief", 0, 1),
        ];
        let mut prompts =
            cases.map(
                |(system_text, model_version, tokenizer_version)| PromptEvidence {
                    line: 1,
                    node: 0,
                    tag: None,
                    is_measured: true,
                    at_s: 0.0,
                    sent_s: 0.0,
                    finished_s: 1.0,
                    variant: ModelVariant {
                        model_version,
                        tokenizer_version,
                    },
                    request: create_request(system_text),
                    outcome: PromptOutcome::Answered {
                        text: text.clone(),
                        ttft_s: 0.5,
                        sources: Default::default(),
                        is_identical: false,
                    },
                },
            );
        compare_answers(&mut prompts).await.unwrap();
        let results = prompts.map(|prompt| {
            matches!(
                prompt.outcome,
                PromptOutcome::Answered {
                    is_identical: true,
                    ..
                }
            )
        });
        assert_eq!(results, [true, false, false, false]);
    }
}
