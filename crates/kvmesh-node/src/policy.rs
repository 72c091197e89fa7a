//! Which mechanisms a node uses. The lab's policies are combinations of these switches.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchMode {
    Disabled,
    /// Fetch whole blocks from the front, and then compute the rest.
    Sequential,
    /// Fetch from the back while computing from the front.
    Overlapped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Policy {
    /// Discover neighbors, exchange summaries and serve blocks. Operator records travel regardless.
    pub uses_peers: bool,
    pub fetch_mode: FetchMode,
    /// Cache the partial block where a template or a reusable prefix ends.
    pub uses_partial_blocks: bool,
    /// Report use to a template's rendezvous box, and ask it for distant holders.
    pub uses_rendezvous: bool,
    /// Evict by expected saving instead of by recency.
    pub evicts_by_value: bool,
    pub precomputes_published: bool,
    /// Compute popular marked templates while idle.
    pub replicates: bool,
    /// Use fetched state only with two signatures. Off only in the lab's baselines, which trust everyone.
    pub attests: bool,
    /// Order prompts by their remaining work, and let short ones interrupt long ones.
    pub preempts: bool,
    /// Compute the household's recurring private prefixes while idle.
    pub rebuilds_prefixes: bool,
    /// Prefill the last answers while idle.
    pub prepares_next_turn: bool,
    /// Leave the most likely prefix in an idle engine.
    pub preloads_prefix: bool,
    /// Keep the most likely blocks decoded, in the memory that snapshots leave free.
    pub keeps_decoded_blocks: bool,
    /// Let unmarked text import the shared blocks that this box holds, which saves the prefill of its
    /// first use. Off, because a member can then confirm a guess of that text by timing. Turn it on
    /// if no other box exists or all members are trusted. See journal/pasted-templates.md.
    pub reuses_pasted_templates: bool,
    /// Keep the saved blocks of other fingerprints. On only while a box runs a temporary fallback for
    /// its selected model, because they take a part of the budget. See journal/bugs/L250-*.md.
    pub retains_other_models: bool,
    /// Evict no block that was saved at the start. On only while a box cannot read its rolled-out
    /// budget, because a full cache then takes no new block. See journal/bugs/L515-*.md.
    pub suspends_eviction: bool,
}

impl Default for Policy {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl Policy {
    pub const LOCAL_ONLY: Self = Self {
        uses_peers: false,
        fetch_mode: FetchMode::Disabled,
        uses_partial_blocks: true,
        uses_rendezvous: false,
        evicts_by_value: false,
        precomputes_published: false,
        replicates: false,
        attests: false,
        preempts: true,
        rebuilds_prefixes: false,
        prepares_next_turn: true,
        preloads_prefix: true,
        keeps_decoded_blocks: true,
        reuses_pasted_templates: false,
        retains_other_models: false,
        suspends_eviction: false,
    };
    pub const LOCAL_PRECOMPUTE: Self = Self {
        precomputes_published: true,
        rebuilds_prefixes: true,
        ..Self::LOCAL_ONLY
    };
    pub const TEXTBOOK: Self = Self {
        uses_peers: true,
        fetch_mode: FetchMode::Sequential,
        uses_partial_blocks: false,
        ..Self::LOCAL_ONLY
    };
    pub const DEFAULT: Self = Self {
        uses_peers: true,
        fetch_mode: FetchMode::Overlapped,
        uses_partial_blocks: true,
        uses_rendezvous: true,
        evicts_by_value: true,
        precomputes_published: true,
        replicates: true,
        attests: true,
        preempts: true,
        rebuilds_prefixes: true,
        prepares_next_turn: true,
        preloads_prefix: true,
        keeps_decoded_blocks: true,
        reuses_pasted_templates: false,
        retains_other_models: false,
        suspends_eviction: false,
    };
    pub const NO_REPLICATION: Self = Self {
        precomputes_published: false,
        replicates: false,
        ..Self::DEFAULT
    };
    pub const NO_FETCH: Self = Self {
        fetch_mode: FetchMode::Disabled,
        ..Self::DEFAULT
    };
}
