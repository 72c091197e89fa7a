//! Compares answers with those of an engine that uses no cache.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use kvmesh_clients::ClientProfile;
use kvmesh_engine::stand_in::{StandInConfig, load_model};
use kvmesh_engine::{Message, Model, Prompt, Role, generate_from_tokens};

use crate::cluster::{ChatRequest, ModelVariant};
use crate::evidence::{Evidence, PromptEvidence, PromptOutcome};
use crate::real_model::RealModel;

/// An answer, and the request without a template that must have the same one.
struct Comparison<'a> {
    line: usize,
    variant: ModelVariant,
    request: ChatRequest,
    /// The client profile that the response states.
    profile: Option<Arc<ClientProfile>>,
    text: &'a str,
    is_identical: &'a mut bool,
}

/// Sets `is_identical` of every answered prompt. It stays false if the response states no
/// existing version of the selected template, or of its client profile.
pub async fn compare_answers(evidence: &mut Evidence) -> Result<()> {
    let requests: Vec<_> = evidence
        .prompts
        .iter()
        .map(|prompt| {
            Some((
                expand_template(evidence, prompt)?,
                find_profile(evidence, prompt)?,
            ))
        })
        .collect();
    let mut comparisons = Vec::new();
    for (prompt, request) in evidence.prompts.iter_mut().zip(requests) {
        if let PromptOutcome::Answered {
            text, is_identical, ..
        } = &mut prompt.outcome
            && let Some((request, profile)) = request
        {
            comparisons.push(Comparison {
                line: prompt.line,
                variant: prompt.variant,
                request,
                profile,
                text,
                is_identical,
            });
        }
    }
    match &evidence.real_model {
        Some(model) => {
            // The nodes have ended, so the memory of as many engines is free.
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            let engine_count = core_count.min(evidence.node_ids.len());
            compare_real_answers(model, &mut comparisons, engine_count).await
        }
        None => compare_stand_in_answers(&mut comparisons).await,
    }
}

/// Inserts the version that the response states, as docs/clients.md specifies it.
fn expand_template(evidence: &Evidence, prompt: &PromptEvidence) -> Option<ChatRequest> {
    let mut request = prompt.request.clone();
    if request.template_name.take().is_some() {
        let template_text = &evidence.get_stated_version(prompt)?.text;
        request.system_text = match &*request.system_text {
            "" => template_text.clone(),
            own_text => format!("{template_text}\n{own_text}").into(),
        };
    }
    Some(request)
}

/// Returns `None` if the response states a profile that was not published.
fn find_profile(
    evidence: &Evidence,
    prompt: &PromptEvidence,
) -> Option<Option<Arc<ClientProfile>>> {
    let Some(name) = &prompt.template.client_profile else {
        return Some(None);
    };
    let index = prompt.template.client_profile_version?.checked_sub(1)?;
    Some(Some(
        evidence
            .profile_versions
            .get(name)?
            .get(index as usize)?
            .clone(),
    ))
}

/// Orders `request` as docs/clients.md specifies it, without the product's code.
fn arrange_request(request: &ChatRequest, profile: &ClientProfile) -> Prompt {
    let (mut messages, mut tools) = (request.to_messages(), request.get_tools().to_vec());
    let client_text = request
        .client
        .as_ref()
        .map_or("", |client| &client.system_text);
    let paragraphs: Vec<_> = client_text.split("\n\n").collect();
    let public_count = (paragraphs.iter().zip(&profile.paragraphs))
        .take_while(|(actual, expected)| *actual == expected)
        .count();
    let (public_paragraphs, private_paragraphs) = paragraphs.split_at(public_count);
    if !tools.is_empty() && !client_text.is_empty() && !private_paragraphs.is_empty() {
        messages[0].content = request.system_text.to_string();
        if public_count > 0 {
            messages[0].content += &format!("\n{}", public_paragraphs.join("\n\n"));
        }
        messages.insert(
            1,
            Message::new(Role::System, private_paragraphs.join("\n\n")),
        );
    }
    tools.sort_by_cached_key(|tool| {
        profile
            .tools
            .iter()
            .position(|other| other == tool)
            .unwrap_or(usize::MAX)
    });
    Prompt::Chat { messages, tools }
}

async fn compare_stand_in_answers(comparisons: &mut [Comparison<'_>]) -> Result<()> {
    let mut models = BTreeMap::new();
    for comparison in comparisons {
        let model = models.entry(comparison.variant).or_insert_with(|| {
            load_model(StandInConfig {
                is_compact: true,
                ..comparison.variant.to_stand_in_config().without_delay()
            })
        });
        compare_answer(model, comparison).await?;
    }
    Ok(())
}

/// Uses up to `engine_count` engines at once.
async fn compare_real_answers(
    real_model: &RealModel,
    comparisons: &mut [Comparison<'_>],
    engine_count: usize,
) -> Result<()> {
    let share_length = comparisons.len().div_ceil(engine_count).max(1);
    let compare_share = async |share: &mut [Comparison]| {
        let config = real_model.config.clone();
        let load_model = move || kvmesh::load_model(&config);
        let mut model = tokio::task::spawn_blocking(load_model).await??;
        for comparison in share {
            compare_answer(&mut model, comparison).await?;
        }
        anyhow::Ok(())
    };
    try_join_all(comparisons.chunks_mut(share_length).map(compare_share)).await?;
    Ok(())
}

async fn compare_answer(model: &mut Model, comparison: &mut Comparison<'_>) -> Result<()> {
    let Comparison {
        line,
        request,
        profile,
        ..
    } = &*comparison;
    let encoded = match profile {
        Some(profile) => model
            .tokenizer
            .encode_prompt(&arrange_request(request, profile)),
        // The tools follow the template.
        None => (model.tokenizer)
            .encode_with_tool_offset(&request.to_prompt(), request.system_text.len()),
    };
    let expected = generate_from_tokens(model, &encoded?.tokens, request.max_tokens)
        .await
        .with_context(|| format!("cannot compute the reference answer of line {line}"))?;
    *comparison.is_identical = comparison.text == expected;
    Ok(())
}

#[cfg(test)]
mod tests {
    use kvmesh_engine::generate_uncached;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn answer_is_identical_only_for_its_own_prompt_and_model() {
        let create_request = |system_text: &str| ChatRequest {
            template_name: None,
            system_text: system_text.into(),
            shared_prefix_bytes: 0,
            client: None,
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
        let prompts = cases.map(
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
                template: Default::default(),
                outcome: PromptOutcome::Answered {
                    text: text.clone(),
                    ttft_s: 0.5,
                    sources: Default::default(),
                    is_identical: false,
                },
            },
        );
        let mut evidence = Evidence {
            prompts: prompts.into(),
            ..Evidence::default()
        };
        compare_answers(&mut evidence).await.unwrap();
        let results = evidence.prompts.iter().map(|prompt| {
            matches!(
                prompt.outcome,
                PromptOutcome::Answered {
                    is_identical: true,
                    ..
                }
            )
        });
        assert_eq!(results.collect::<Vec<_>>(), [true, false, false, false]);
    }
}
