//! The JSON bodies that operator commands exchange with a box.

use kvmesh_core::identity::PublicKey;
use kvmesh_net::mesh::ViewScope;
use serde::{Deserialize, Serialize};

pub const VIEW_PATH: &str = "/admin/mesh/view";
pub const CHANGE_PATH: &str = "/admin/mesh/changes";
pub const PREVIEW_PATH: &str = "/admin/mesh/preview";

#[derive(Serialize, Deserialize)]
pub struct ViewRequest {
    pub scope: ViewScope,
    /// Whether the box must first compare its records with those of two peers.
    pub requires_catch_up: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ViewResponse {
    pub operator: PublicKey,
    pub view_hex: String,
}

#[derive(Serialize, Deserialize)]
pub struct ChangeRequest {
    pub records_hex: String,
}

#[derive(Serialize, Deserialize)]
pub struct PreviewRequest {
    pub name: Option<String>,
    pub old_text: Option<String>,
    pub new_text: String,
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
}
