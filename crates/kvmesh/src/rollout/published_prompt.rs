//! The prompts that the operator's templates and client profiles lead to. A model or a
//! context that refused one would pass every other check.

use std::sync::Arc;

use anyhow::{Context, ensure};
use kvmesh_clients::ClientProfile;
use kvmesh_engine::{Model, Tokenizer};
use kvmesh_log::rollouts::FailureCause;
use kvmesh_node::{Node, SamplePrompt};
use serde::{Deserialize, Serialize};

use super::state::Failure;
use crate::api::MIN_CHAT_TOKENS;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublishedPrompt {
    description: String,
    template_text: Arc<str>,
    /// Adds the usual request of this client.
    profile_text: Option<Arc<str>>,
}

impl PublishedPrompt {
    /// Returns all that `node` accepts now, because another tokenizer ranks them differently.
    /// Blocks while it tokenizes them.
    pub fn list_accepted(node: &Node) -> Vec<Self> {
        let (profiles, mut prompts) = (node.get_client_profiles(), Vec::new());
        let templates = node.mesh().map(|mesh| mesh.get_published_templates());
        let texts = templates.iter().flatten().flat_map(|template| {
            let texts = template.text.iter().chain(&template.staged_text);
            texts.map(move |text| (template, text.clone()))
        });
        for (template, template_text) in texts {
            let profiles = (profiles.iter())
                .filter(|profile| profile.content.templates.contains(&template.name));
            prompts.extend(profiles.map(|profile| Self {
                description: format!(
                    "the usual request of the client profile {:?}",
                    profile.id.name
                ),
                template_text: template_text.clone(),
                profile_text: Some(profile.content.encode().into()),
            }));
            prompts.push(Self {
                description: format!("the template {:?}", template.name),
                template_text,
                profile_text: None,
            });
        }
        let (tokenizer, context_tokens) = (&**node.tokenizer(), node.model_info().context_tokens);
        prompts.retain(|prompt| prompt.count_tokens(tokenizer, context_tokens).is_ok());
        prompts
    }

    pub fn check_model(&self, model: &Model) -> Result<(), Failure> {
        (self.count_tokens(&*model.tokenizer, model.info.context_tokens))
            .map(drop)
            .with_context(|| format!("{} would be refused", self.description))
            .map_err(|error| Failure::new(FailureCause::UnusableTemplate, error))
    }

    /// Fails unless the prompt leaves room for a chat in `context_tokens`.
    fn count_tokens(
        &self,
        tokenizer: &dyn Tokenizer,
        context_tokens: usize,
    ) -> anyhow::Result<usize> {
        let token_count = match &self.profile_text {
            Some(text) => {
                let profile = ClientProfile::decode(text)?;
                let mut max_count = 0;
                for prefix in &profile.prefixes {
                    let sample =
                        SamplePrompt::encode(tokenizer, &self.template_text, &profile, prefix)?;
                    max_count = max_count.max(sample.token_count);
                }
                max_count
            }
            None => tokenizer.encode_template(&self.template_text)?.len(),
        };
        ensure!(
            token_count + MIN_CHAT_TOKENS <= context_tokens,
            "it has {token_count} tokens, and the context {context_tokens}"
        );
        Ok(token_count)
    }
}
