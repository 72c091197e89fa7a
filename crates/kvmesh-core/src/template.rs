//! Templates as the mesh knows them, and the choice of their rendezvous boxes.

use serde::{Deserialize, Serialize};

use crate::attestation::Attestation;
use crate::codec::encode;
use crate::digest::{Digest, Fingerprint};
use crate::identity::NodeId;
use crate::key::{BLOCK_TOKENS, KeyHash, MAX_TEMPLATE_BLOCKS};
use crate::layout::Layout;

/// No verifier can pull a longer marked text, so its state stays on the box that computed it.
pub const MAX_TEMPLATE_TEXT_BYTES: usize = 60_000;
/// A rendezvous box's count cannot be checked, so the weight of one template is limited, and so is
/// what all templates of one box add to the total.
pub const MAX_USE_COUNT: f32 = 4096.0;

pub type TemplateId = Digest;

/// A text, relative to the published template that it extends. An edit of that template therefore
/// keeps the ID, and the demand carries over. A published template is its name with an empty suffix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TemplateText {
    pub base_name: Option<String>,
    pub suffix: String,
}

impl TemplateText {
    pub fn from_name(published_name: String) -> Self {
        Self {
            base_name: Some(published_name),
            suffix: String::new(),
        }
    }

    pub fn derive_id(&self, fingerprint: &Fingerprint) -> TemplateId {
        Digest::compute(&encode(&("kvmesh template 1", fingerprint, self)))
    }
}

/// A template on one text of its base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TemplateVersion {
    pub id: TemplateId,
    /// See [`Layout::get_anchor`].
    pub anchor: KeyHash,
}

/// What a box needs to decide whether to hold a template, and to serve it afterwards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Advertisement {
    pub version: TemplateVersion,
    /// The anchor of the published text that the template is or extends.
    pub base: Option<KeyHash>,
    /// Decays with time. 0 withdraws the advertisement.
    pub use_count: f32,
    /// The only box that has used a marked template so far. Copies count against its share.
    pub sponsor: Option<NodeId>,
    /// 0 for a published template.
    pub published_token_count: u32,
    pub token_count: u32,
    /// Of the blocks that end after `published_token_count`.
    pub key_hashes: Vec<KeyHash>,
    /// The verifier's, and for a published template also the trusted box's.
    pub attestations: Vec<Attestation>,
    /// Present while demand is rising fast: every box then computes the template at once.
    pub trending_text: Option<TemplateText>,
}

impl Advertisement {
    /// Describes the template with `layout`, with one use and no signature.
    pub fn new(version: TemplateVersion, base: Option<KeyHash>, layout: &Layout) -> Self {
        let (published_token_count, blocks) = (
            layout.boundaries().count_base_tokens(),
            layout.list_template_blocks(),
        );
        Self {
            version,
            base,
            use_count: 1.0,
            sponsor: None,
            published_token_count: published_token_count as u32,
            token_count: layout.tokens().len() as u32,
            key_hashes: blocks.iter().map(|id| id.key.to_key_hash()).collect(),
            attestations: Vec::new(),
            trending_text: None,
        }
    }

    pub fn is_marked(&self) -> bool {
        self.base != Some(self.version.anchor)
    }

    pub fn is_well_formed(&self) -> bool {
        let (start, end) = (
            self.published_token_count as usize,
            self.token_count as usize,
        );
        self.use_count.is_finite()
            && self.use_count > 0.0
            && self.attestations.len() <= 2
            && start < end
            && end <= MAX_TEMPLATE_BLOCKS * BLOCK_TOKENS
            && self.key_hashes.len() == end.div_ceil(BLOCK_TOKENS) - start / BLOCK_TOKENS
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

/// Removes a byte order mark, and converts line endings to LF.
pub fn normalize_text(text: &str) -> String {
    text.trim_start_matches('\u{feff}')
        .replace("\r\n", "\n")
        .replace('\r', "\n")
}
