//! The JSON bodies that operator commands exchange with a box.

use kvmesh_core::identity::PublicKey;
use kvmesh_net::mesh::ViewScope;
use serde::{Deserialize, Serialize};

pub const VIEW_PATH: &str = "/admin/mesh/view";
pub const COMMAND_PATH: &str = "/admin/mesh/command";
pub const PREVIEW_PATH: &str = "/admin/mesh/preview";
/// Starts the message of a refused change that cannot take effect later.
pub const UNCHANGED_PREFIX: &str = "nothing was changed";

#[derive(Serialize, Deserialize)]
pub struct ViewRequest {
    pub scope: ViewScope,
    /// Whether the box must first compare its records with those of a quorum.
    pub requires_catch_up: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ViewResponse {
    pub operator: PublicKey,
    /// False for a box before 0.5.0, which discards the revision that an edit supersedes.
    #[serde(default)]
    pub retains_revisions: bool,
    pub view_hex: String,
}

#[derive(Serialize, Deserialize)]
pub struct CommandMessage {
    /// An encoded [`kvmesh_net::operator::Request`], or its result.
    pub message_hex: String,
}

#[derive(Serialize, Deserialize)]
pub struct TemplateVersion {
    pub name: String,
    pub version: u64,
}

impl TemplateVersion {
    /// Fails unless `actual_version` is this version.
    pub fn check_current(&self, actual_version: u64) -> anyhow::Result<()> {
        let Self { name, version } = self;
        anyhow::ensure!(
            actual_version == *version,
            "{UNCHANGED_PREFIX}: another command has changed {name:?} from version {version} to {actual_version}; \
             check `kvmesh template show {name}`, and repeat this command if it still applies"
        );
        Ok(())
    }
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
}
