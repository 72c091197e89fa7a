//! The operator's templates, indexed by their block keys. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, BlockKey, KeyHash};
use kvmesh_core::template::{TemplateId, TemplateVersion};
use kvmesh_core::trace::Event;
use rustc_hash::FxHashMap;

/// The text in effect, or the staged text, of one published template.
pub struct PublishedText {
    pub name: String,
    pub version: u64,
    pub is_staged: bool,
    pub text: Arc<str>,
    /// Not empty.
    pub blocks: Vec<BlockId>,
    pub trusted_boxes: Vec<NodeId>,
    /// Of the text in effect, also if this one is staged.
    pub template_id: TemplateId,
    /// A staged text has an ID of its own, under which it is signed beside the text in effect.
    pub staged_id: Option<TemplateId>,
}

impl PublishedText {
    pub fn get_last_block(&self) -> &BlockId {
        &self.blocks[self.blocks.len() - 1]
    }

    pub fn create_load_event(&self) -> Event {
        Event::PublishedTextLoaded {
            name: self.name.clone(),
            version: self.version,
            token_count: self.get_last_block().token_range().end,
            last_key: self.get_last_block().key,
        }
    }

    pub fn get_version(&self) -> TemplateVersion {
        TemplateVersion {
            id: self.staged_id.unwrap_or(self.template_id),
            anchor: self.get_anchor(),
        }
    }

    pub fn get_anchor(&self) -> KeyHash {
        self.get_last_block().key.to_key_hash()
    }
}

/// Whether the text is staged, and its name.
pub type TextName = (bool, String);

#[derive(Default)]
pub struct PublishedTexts {
    texts: BTreeMap<TextName, Arc<PublishedText>>,
    by_anchor: FxHashMap<KeyHash, Vec<Arc<PublishedText>>>,
    /// The number of texts that have each block, by its parent, token count and key.
    reference_counts: BTreeMap<(KeyHash, u16, BlockKey), u32>,
    /// The number of distinct blocks with each parent.
    child_counts: FxHashMap<KeyHash, usize>,
    /// Of the distinct blocks.
    token_count: usize,
}

fn to_edge(id: &BlockId) -> (KeyHash, u16, BlockKey) {
    (id.parent.to_key_hash(), id.token_count, id.key)
}

impl PublishedTexts {
    /// Texts in effect come first.
    pub fn list_texts(&self) -> Vec<Arc<PublishedText>> {
        self.texts.values().cloned().collect()
    }

    pub fn get(&self, name: &TextName) -> Option<Arc<PublishedText>> {
        self.texts.get(name).cloned()
    }

    pub fn contains_block(&self, id: &BlockId) -> bool {
        self.reference_counts.contains_key(&to_edge(id))
    }

    pub fn count_tokens(&self) -> usize {
        self.token_count
    }

    /// The number of texts that begin with the full blocks of `text` and have a block after them.
    pub fn count_extensions(&self, text: &PublishedText) -> usize {
        let last_block = text.get_last_block();
        let parent = if last_block.is_full() {
            last_block.key
        } else {
            last_block.parent
        }
        .to_key_hash();
        let child_count = self.child_counts.get(&parent).copied();
        child_count
            .filter(|_| last_block.token_range().end >= BLOCK_TOKENS)
            .unwrap_or(0)
    }

    /// The text whose ID stands for `anchor`: of those in effect, or else of the staged ones, the first by name.
    pub fn find_canonical_text(&self, anchor: KeyHash) -> Option<&Arc<PublishedText>> {
        (self.find_by_anchor(anchor).iter()).min_by_key(|text| (text.is_staged, &text.name))
    }

    /// Several names can have the same text.
    pub fn find_by_anchor(&self, anchor: KeyHash) -> &[Arc<PublishedText>] {
        self.by_anchor.get(&anchor).map_or(&[], Vec::as_slice)
    }

    pub fn insert(&mut self, text: PublishedText) {
        let (name, text) = ((text.is_staged, text.name.clone()), Arc::new(text));
        self.remove(&name);
        for id in &text.blocks {
            let count = self.reference_counts.entry(to_edge(id)).or_default();
            *count += 1;
            if *count == 1 {
                *self
                    .child_counts
                    .entry(id.parent.to_key_hash())
                    .or_default() += 1;
                self.token_count += usize::from(id.token_count);
            }
        }
        (self.by_anchor.entry(text.get_anchor()).or_default()).push(text.clone());
        self.texts.insert(name, text);
    }

    pub fn remove(&mut self, name: &TextName) {
        let Some(text) = self.texts.remove(name) else {
            return;
        };
        for edge in text.blocks.iter().map(to_edge) {
            if let Some(count @ 2..) = self.reference_counts.remove(&edge) {
                self.reference_counts.insert(edge, count - 1);
            } else {
                self.token_count -= usize::from(edge.1);
                if let Some(count @ 2..) = self.child_counts.remove(&edge.0) {
                    self.child_counts.insert(edge.0, count - 1);
                }
            }
        }
        let mut others = (self.by_anchor.remove(&text.get_anchor())).unwrap_or_default();
        others.retain(|other| !Arc::ptr_eq(other, &text));
        if !others.is_empty() {
            self.by_anchor.insert(text.get_anchor(), others);
        }
    }

    /// The number of leading `tokens` that are published: a whole template, or its full blocks.
    pub fn count_matching_tokens(&self, fingerprint: &Fingerprint, tokens: &[Token]) -> usize {
        let mut parent = BlockKey::derive_root(fingerprint);
        for (index, chunk) in tokens.chunks(BLOCK_TOKENS).enumerate() {
            let find_block = |token_count: usize| {
                let id = BlockId::derive(parent, index, chunk.get(..token_count)?, None);
                (self.reference_counts.contains_key(&to_edge(&id))).then_some(id)
            };
            if let Some(id) = find_block(BLOCK_TOKENS) {
                parent = id.key;
                continue;
            }
            let create_bound = |token_count| (parent.to_key_hash(), token_count, BlockKey([0; 32]));
            let partial_block = (self.reference_counts)
                .range(create_bound(1)..create_bound(BLOCK_TOKENS as u16))
                .rev()
                .find_map(|((_, token_count, _), _)| find_block(usize::from(*token_count)));
            return partial_block.map_or(index * BLOCK_TOKENS, |id| id.token_range().end);
        }
        tokens.len()
    }

    /// The number of leading `keys` of a chain that are full blocks of published texts.
    pub fn count_matching_blocks(&self, fingerprint: &Fingerprint, keys: &[BlockKey]) -> usize {
        let parents = [BlockKey::derive_root(fingerprint)]
            .into_iter()
            .chain(keys.iter().copied());
        (parents.zip(keys))
            .map(|(parent, key)| (parent.to_key_hash(), BLOCK_TOKENS as u16, *key))
            .take_while(|edge| self.reference_counts.contains_key(edge))
            .count()
    }

    /// The longest text in effect that `text` starts with.
    pub fn find_base(&self, text: &str) -> Option<Arc<PublishedText>> {
        (self.texts.values())
            .filter(|base| !base.is_staged && text.starts_with(&*base.text))
            .max_by_key(|base| base.text.len())
            .cloned()
    }
}
