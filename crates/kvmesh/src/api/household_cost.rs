//! Predicts what a client's usual request costs a household, for the operator's previews.
//! It uses only public figures, and nothing that this box's own household has sent.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use kvmesh_clients::ClientProfile;
use kvmesh_net::operator::ContextGroup;
use kvmesh_node::SamplePrompt;

use super::body::JsonBody;
use super::json_limits::check_count;
use super::records::get_mesh;
use super::{ApiError, Server};
use crate::admin_messages::{
    ExcludedClient, HouseholdCost, PROFILE_PREVIEW_PATH, ProfilePreviewRequest,
};

/// A tool call, its result and a short reply.
const MIN_FREE_TOKENS: usize = 256;
/// Their default prompts without a template, in tokens of the default model. Boxes report no sizes
/// of prompts, which would reveal a flat's devices. See journal/client-profiles.md.
const COMMON_CLIENTS: [(&str, usize); 2] = [("Home Assistant", 4800), ("Open WebUI", 6500)];
/// A further prefix repeats half a block on average, and has its own text after the last tool.
const BRANCH_TOKENS: usize = kvmesh_core::key::BLOCK_TOKENS * 3 / 4;

pub fn create_router() -> Router<Arc<Server>> {
    Router::new().route(PROFILE_PREVIEW_PATH, post(preview_profile))
}

/// Returns a cost for each of the profile's templates that has a text.
async fn preview_profile(
    State(server): State<Arc<Server>>,
    JsonBody(request): JsonBody<ProfilePreviewRequest>,
) -> Result<Json<Vec<HouseholdCost>>, ApiError> {
    let max_bytes = kvmesh_log::client_profiles::MAX_PROFILE_BYTES;
    check_count("the profile", request.text.len(), max_bytes, "bytes")?;
    let profile = ClientProfile::decode(&request.text)
        .map_err(|error| ApiError::bad_request(error.to_string()))?;
    let (mut costs, contexts) = (
        Vec::new(),
        server.list_contexts(request.other_zone_contexts),
    );
    for name in &profile.templates {
        let template = get_mesh(&server)?.log().get_published_template(name);
        if let Some(text) = template.and_then(|template| template.text.or(template.staged_text)) {
            costs.extend(
                server
                    .predict_cost(&request.name, &profile, name, &text, &contexts)
                    .await?,
            );
        }
    }
    Ok(Json(costs))
}

/// Returns the clients that a text of `token_count` tokens leaves no room for on some box, although one of
/// `old_token_count` did.
pub(super) fn list_excluded_clients(
    contexts: &[ContextGroup],
    token_count: usize,
    old_token_count: usize,
) -> Vec<ExcludedClient> {
    let check_client = |(name, client_token_count): (&str, usize)| {
        let own_count = client_token_count + MIN_FREE_TOKENS;
        let sizes = old_token_count + own_count..token_count + own_count;
        ExcludedClient {
            name: name.to_owned(),
            prompt_token_count: token_count + client_token_count,
            small_contexts: (contexts.iter())
                .filter(|group| sizes.contains(&group.context_tokens))
                .collect(),
        }
    };
    (COMMON_CLIENTS.into_iter().map(check_client))
        .filter(|client| client.small_contexts.small_context_box_count > 0)
        .collect()
}

impl Server {
    /// Returns a group for this box, then one for each other box of its zone, then `other_zone_contexts`.
    pub(super) fn list_contexts(
        &self,
        other_zone_contexts: Vec<ContextGroup>,
    ) -> Vec<ContextGroup> {
        let create_group = |context_tokens| ContextGroup {
            context_tokens,
            box_count: 1,
            labels: Vec::new(),
        };
        let mut groups = vec![create_group(self.node.model_info().context_tokens)];
        if let Some(mesh) = self.node.mesh() {
            for (member, context_tokens) in mesh.list_context_sizes() {
                let labels = vec![member.label.to_string()];
                match member.id == mesh.local_id() {
                    true => groups[0].labels = labels,
                    false => groups.push(ContextGroup {
                        labels,
                        ..create_group(context_tokens)
                    }),
                }
            }
        }
        groups.extend(other_zone_contexts);
        groups
    }

    /// Returns a cost for each profile that is prepared on the template `name`, if that had `text`.
    /// A profile whose request this box cannot tokenize must not prevent the edit, and is skipped.
    pub(super) async fn predict_costs_of_edit(
        &self,
        name: &str,
        text: &str,
        contexts: &[ContextGroup],
    ) -> Vec<HouseholdCost> {
        let mut costs = Vec::new();
        for profile in self.node.get_client_profiles() {
            if profile.content.templates.iter().any(|other| other == name) {
                costs.extend(
                    self.predict_cost(&profile.id.name, &profile.content, name, text, contexts)
                        .await
                        .unwrap_or_default(),
                );
            }
        }
        costs
    }

    async fn predict_cost(
        &self,
        profile_name: &str,
        profile: &ClientProfile,
        template_name: &str,
        template_text: &str,
        contexts: &[ContextGroup],
    ) -> Result<Option<HouseholdCost>, ApiError> {
        let Some(prefix) = profile.prefixes.first() else {
            return Ok(None);
        };
        let _permit = self.admission.admit_lookup()?;
        let tokenizer = self.node.tokenizer().clone();
        let arguments = (template_text.to_owned(), profile.clone(), prefix.clone());
        let task = tokio::task::spawn_blocking(move || {
            let (text, profile, prefix) = arguments;
            let sample = SamplePrompt::encode(&*tokenizer, &text, &profile, &prefix)?;
            anyhow::Ok((sample, tokenizer.encode_template(&text)?.len()))
        });
        let (sample, template_token_count) = (task.await.unwrap_or_else(|error| Err(error.into())))
            .map_err(|error| {
                ApiError::bad_request(format!(
                    "cannot tokenize the usual request of the client profile {profile_name:?}: {error}"
                ))
            })?;
        let public_token_count = sample.public_tokens.len();
        let prepared_token_count = public_token_count.saturating_sub(template_token_count) as f64
            * profile.compute_plan_size_ratio()
            + ((profile.prefixes.len() - 1) * BRANCH_TOKENS) as f64;
        Ok(Some(HouseholdCost {
            profile_name: profile_name.to_owned(),
            template_name: template_name.to_owned(),
            prompt_token_count: sample.token_count,
            private_token_count: sample.token_count - public_token_count,
            prepared_token_count: prepared_token_count as usize,
            prefill_tokens_per_s: self.node.get_status().prefill_tokens_per_s,
            state_bytes_per_token: self.node.model_info().state_bytes_per_token,
            small_contexts: (contexts.iter())
                .filter(|group| sample.token_count + MIN_FREE_TOKENS > group.context_tokens)
                .collect(),
        }))
    }
}
