//! Marked templates as the mesh knows them, and the choice of their rendezvous boxes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::codec::encode;
use crate::digest::{Digest, Fingerprint};
use crate::identity::NodeId;
use crate::key::{BLOCK_TOKENS, KeyHash};

/// A longer marked text is shared as state, but its text does not spread.
pub const MAX_TEMPLATE_TEXT_BYTES: usize = 60_000;
/// Allows contexts of 32,768 tokens.
pub const MAX_TEMPLATE_BLOCKS: usize = 128;

pub type TemplateId = Digest;

/// A marked text, relative to the published template that it extends. An edit of that template
/// therefore changes neither the ID nor the rendezvous box, and the demand carries over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TemplateText {
    pub base_name: Option<String>,
    pub suffix: String,
}

impl TemplateText {
    pub fn derive_id(&self, fingerprint: &Fingerprint) -> TemplateId {
        Digest::compute(&encode(&("kvmesh template 1", fingerprint, self)))
    }
}

/// What a box needs to decide whether to hold a template: 3 % of the size of its text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Advertisement {
    pub template_id: TemplateId,
    /// Decays with time. 0 withdraws the advertisement.
    pub use_count: f32,
    pub published_token_count: u32,
    pub token_count: u32,
    /// Of the blocks that end after `published_token_count`.
    pub key_hashes: Vec<KeyHash>,
    /// Present while demand is rising fast: every box then computes the template at once.
    pub trending_text: Option<TemplateText>,
}

impl Advertisement {
    pub fn is_well_formed(&self) -> bool {
        let (start, end) = (
            self.published_token_count as usize,
            self.token_count as usize,
        );
        self.use_count.is_finite()
            && self.use_count > 0.0
            && start < end
            && end <= MAX_TEMPLATE_BLOCKS * BLOCK_TOKENS
            && self.key_hashes.len() == end.div_ceil(BLOCK_TOKENS) - start / BLOCK_TOKENS
    }

    pub fn is_within(&self, blocks: &BTreeSet<KeyHash>) -> bool {
        self.key_hashes
            .iter()
            .all(|key_hash| blocks.contains(key_hash))
    }

    /// Yields each block's hash, the tokens that a prompt needs from it, and the tokens it stores.
    pub fn iter_blocks(&self) -> impl Iterator<Item = (KeyHash, usize, usize)> {
        let (published, total) = (
            self.published_token_count as usize,
            self.token_count as usize,
        );
        (self.key_hashes.iter().zip(published / BLOCK_TOKENS..)).map(move |(key_hash, index)| {
            let (start, end) = (index * BLOCK_TOKENS, total.min((index + 1) * BLOCK_TOKENS));
            (*key_hash, end - start.max(published), end - start)
        })
    }
}

/// Orders boxes differently for each template (rendezvous hashing). The lowest comes first.
pub fn compute_rank(template_id: &TemplateId, node: &NodeId) -> [u8; 32] {
    blake3::keyed_hash(&template_id.0, &node.0).into()
}
