//! A node's counters, for metrics, `status` and the dashboard. They contain no prompt text.

use serde::{Deserialize, Serialize};

use crate::prompt::request::TokenSources;

/// Totals count from the start of the process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub prompt_count: u64,
    pub queued_prompt_count: usize,
    pub token_sources: TokenSources,
    /// Cached tokens at the measured prefill rate, less the time spent waiting for them.
    pub saved_time_s: f64,
    /// Of the latest prompts, oldest first. The HTTP server fills it, because a wait begins there.
    pub recent_ttfts_s: Vec<f32>,
    pub prefill_tokens_per_s: f64,
    pub cache_budget_bytes: u64,
    pub shared_block_count: usize,
    pub shared_bytes: u64,
    pub private_block_count: usize,
    pub private_bytes: u64,
    pub flash_written_bytes: u64,
    pub failed_save_count: u64,
    pub fetched_bytes: u64,
    pub failed_fetch_count: u64,
    pub uploaded_bytes: u64,
    pub refused_upload_count: u64,
    pub background_compute_s: f64,
    pub audited_block_count: u64,
    pub failed_audit_count: u64,
    pub published_templates: Vec<TemplateStatus>,
    #[serde(default)]
    pub client_profiles: Vec<ProfileStatus>,
}

/// How much of a client profile's prefixes this box has prepared.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProfileStatus {
    pub name: String,
    pub version: u64,
    /// Of the blocks that fit the cache. 0 until the box has tokenized them.
    pub token_count: usize,
    pub saved_token_count: usize,
}

/// How much of a published template's state this box has saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TemplateStatus {
    pub name: String,
    pub version: u64,
    pub is_staged: bool,
    /// This text is in effect, and `version` is that of a later, staged one.
    #[serde(default)]
    pub has_staged_edit: bool,
    pub token_count: usize,
    pub saved_token_count: usize,
}
