//! The paths and JSON bodies that operator commands share with a box.

use kvmesh_net::operator::ContextGroup;
use serde::{Deserialize, Serialize};

use crate::status::site::GatewayTokens;

pub const BUILDING_PATH: &str = "/admin/building";
pub const GRANT_PATH: &str = "/admin/grant";
pub const COMMAND_PATH: &str = "/admin/mesh/command";
/// `POST FILES_PATH/HASH/INDEX` takes one encoded chunk, and returns the index of the next.
pub const FILES_PATH: &str = "/admin/files";
pub const PREVIEW_PATH: &str = "/admin/mesh/preview";
pub const PROFILE_PREVIEW_PATH: &str = "/admin/clients/preview";
pub const RECORDING_PATH: &str = "/admin/clients/recording";
pub const MAX_RECORDING_DURATION_S: u32 = 3600;

#[derive(Serialize, Deserialize)]
pub struct GrantRequest {
    #[serde(default)]
    pub gateway_tokens: GatewayTokens,
}

#[derive(Serialize, Deserialize)]
pub struct CommandMessage {
    /// An encoded [`kvmesh_net::operator::Request`], or its result.
    pub message_hex: String,
}

#[derive(Serialize, Deserialize)]
pub struct PreviewRequest {
    pub name: Option<String>,
    pub old_text: Option<String>,
    pub new_text: String,
    /// Whether the text may exceed the context of other boxes.
    #[serde(default)]
    pub ignores_small_contexts: bool,
    #[serde(default)]
    pub other_zone_contexts: Vec<ContextGroup>,
}

#[derive(Serialize, Deserialize)]
pub struct Preview {
    pub token_count: usize,
    /// Those in the leading blocks that the old and the new text have in common.
    pub reused_token_count: usize,
    /// Those of the old text whose state becomes useless.
    pub invalidated_token_count: usize,
    /// For the tokens that are not reused, at the box's measured rate.
    pub compute_time_s: Option<f64>,
    /// The same for the rest of the box's context.
    pub context_time_s: Option<f64>,
    /// One for each client profile that is prepared on the template.
    #[serde(default)]
    pub household_costs: Vec<HouseholdCost>,
    /// The common clients whose prompts fit a box's context with the old text, but not with the new.
    #[serde(default)]
    pub excluded_clients: Vec<ExcludedClient>,
}

impl Preview {
    /// The time in which an idle box prepares the client profiles on the new text.
    pub fn compute_profile_time_s(&self) -> f64 {
        (self.household_costs.iter())
            .map(|cost| cost.compute_time_s(cost.prepared_token_count))
            .sum()
    }
}

#[derive(Serialize, Deserialize)]
pub struct ExcludedClient {
    pub name: String,
    /// With the new text.
    pub prompt_token_count: usize,
    #[serde(flatten)]
    pub small_contexts: SmallContexts,
}

/// The boxes whose context has no room for an answer after a prompt.
#[derive(Serialize, Deserialize)]
pub struct SmallContexts {
    pub small_context_box_count: usize,
    /// Of those boxes.
    pub min_context_tokens: Option<usize>,
}

impl<'a> FromIterator<&'a ContextGroup> for SmallContexts {
    fn from_iter<T: IntoIterator<Item = &'a ContextGroup>>(groups: T) -> Self {
        let groups = Vec::from_iter(groups);
        Self {
            small_context_box_count: (groups.iter())
                .fold(0, |count, group| group.box_count.saturating_add(count)),
            min_context_tokens: groups.iter().map(|group| group.context_tokens).min(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct ProfilePreviewRequest {
    pub name: String,
    /// The encoded profile.
    pub text: String,
    #[serde(default)]
    pub other_zone_contexts: Vec<ContextGroup>,
}

/// Of the largest recorded request of a client profile, on one text of a template.
#[derive(Serialize, Deserialize)]
pub struct HouseholdCost {
    pub profile_name: String,
    pub template_name: String,
    pub prompt_token_count: usize,
    pub private_token_count: usize,
    /// Of all the profile's prefixes, without the template. An estimate.
    pub prepared_token_count: usize,
    pub prefill_tokens_per_s: f64,
    pub state_bytes_per_token: usize,
    #[serde(flatten)]
    pub small_contexts: SmallContexts,
}

impl HouseholdCost {
    pub fn compute_time_s(&self, token_count: usize) -> f64 {
        token_count as f64 / self.prefill_tokens_per_s
    }
}

/// `id` is random, and tells one command's recording from that of another.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordingRequest {
    Start { id: u64, duration_s: u32 },
    Poll { id: u64 },
    Stop { id: u64 },
}

#[derive(Serialize, Deserialize)]
pub struct RecordingResponse {
    /// Of the requests since the last response.
    pub request_bodies: Vec<String>,
    pub is_active: bool,
}
