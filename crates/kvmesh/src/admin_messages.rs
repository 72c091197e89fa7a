//! The paths and JSON bodies that operator commands share with a box.

use serde::{Deserialize, Serialize};

pub const BUILDING_PATH: &str = "/admin/building";
pub const GRANT_PATH: &str = "/admin/grant";
pub const COMMAND_PATH: &str = "/admin/mesh/command";
pub const PREVIEW_PATH: &str = "/admin/mesh/preview";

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
}
