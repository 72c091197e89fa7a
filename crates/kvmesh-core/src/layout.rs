//! Divides a token sequence into shared and private blocks. This is where the privacy rule lives:
//! only blocks that end within a template get a key that another box can derive.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use crate::Token;
use crate::digest::Fingerprint;
use crate::identity::KeyPair;
use crate::key::{BLOCK_TOKENS, BlockId, BlockKey, CacheSalt, KeyHash, PrivateSalt, Scope};

/// What, besides tokens, determines a box's block keys.
#[derive(Clone)]
pub struct KeySpace {
    pub fingerprint: Fingerprint,
    /// Empty while the key file is unreadable. Private blocks then get provisional IDs.
    pub salt: Arc<OnceLock<PrivateSalt>>,
    pub legacy_keys: Option<Arc<LegacyKeys>>,
    /// Blocks end only at multiples of this, where the engine can resume.
    pub alignment_tokens: usize,
}

/// Keeps the private blocks of releases up to 0.4.0 usable. Their salt survives a reset, so it is
/// used only for a block whose key is among `saved_keys`.
pub struct LegacyKeys {
    salt: PrivateSalt,
    saved_keys: BTreeSet<BlockKey>,
}

impl LegacyKeys {
    /// Returns `None` if none of `saved_ids` is private.
    pub fn new(key_pair: &KeyPair, saved_ids: impl Iterator<Item = BlockId>) -> Option<Self> {
        // An evicted parent must get its old key again, or its children would be unreachable.
        let saved_keys: BTreeSet<_> = saved_ids
            .filter(|id| id.scope == Scope::Private)
            .flat_map(|id| [id.key, id.parent])
            .collect();
        let salt = PrivateSalt(key_pair.derive_secret("kvmesh private block salt 1"));
        (!saved_keys.is_empty()).then_some(Self { salt, saved_keys })
    }
}

impl KeySpace {
    pub fn align_down(&self, position: usize) -> usize {
        position - position % self.alignment_tokens
    }
}

/// Token counts from position 0. Each ends a prefix that later prompts are likely to repeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Boundaries {
    pub published: usize,
    /// Ignored unless it exceeds `published`.
    pub marked: usize,
    pub preamble: usize,
    /// Separates the state after the shared tokens from that of prompts with another value.
    pub cache_salt: Option<CacheSalt>,
}

impl Boundaries {
    pub fn count_shared_tokens(&self) -> usize {
        self.published.max(self.marked)
    }

    /// The published tokens before a marked template. A published template has no base.
    pub fn count_base_tokens(&self) -> usize {
        if self.is_marked() { self.published } else { 0 }
    }

    pub fn is_marked(&self) -> bool {
        self.marked > self.published
    }
}

#[derive(Clone)]
pub struct Layout {
    key_space: KeySpace,
    tokens: Vec<Token>,
    boundaries: Boundaries,
    full_blocks: Vec<BlockId>,
}

impl Layout {
    pub fn new(key_space: &KeySpace, tokens: Vec<Token>, boundaries: Boundaries) -> Self {
        let mut key_space = key_space.clone();
        if key_space.salt.get().is_none() {
            // A later salt must not change this layout's IDs.
            key_space.salt = Arc::default();
        }
        let mut layout = Self {
            key_space,
            tokens,
            boundaries,
            full_blocks: Vec::new(),
        };
        for end in (BLOCK_TOKENS..=layout.tokens.len()).step_by(BLOCK_TOKENS) {
            layout.full_blocks.push(layout.derive_block(end));
        }
        layout
    }

    pub fn tokens(&self) -> &[Token] {
        &self.tokens
    }

    pub fn boundaries(&self) -> Boundaries {
        self.boundaries
    }

    /// The parent of the blocks that contain `position`.
    pub fn get_parent(&self, position: usize) -> BlockKey {
        match (position / BLOCK_TOKENS).checked_sub(1) {
            Some(index) => self.full_blocks[index].key,
            None => BlockKey::derive_root(&self.key_space.fingerprint),
        }
    }

    /// The block whose last token is at `end - 1`.
    pub fn derive_block(&self, end: usize) -> BlockId {
        let index = (end - 1) / BLOCK_TOKENS;
        if let Some(id) = self.full_blocks.get(index)
            && id.token_range().end == end
        {
            return *id;
        }
        let (parent, tokens) = (
            self.get_parent(end - 1),
            &self.tokens[index * BLOCK_TOKENS..end],
        );
        let derive_id = |salt| BlockId::derive(parent, index, tokens, salt);
        if end <= self.boundaries.count_shared_tokens() {
            return derive_id(None);
        }
        if let Some(legacy_keys) = &self.key_space.legacy_keys
            && self.boundaries.cache_salt.is_none()
            && let id = derive_id(Some(&legacy_keys.salt))
            && legacy_keys.saved_keys.contains(&id.key)
        {
            return id;
        }
        let id = match self.key_space.salt.get() {
            None => BlockId::derive_provisional(parent, index, tokens),
            salt => derive_id(salt),
        };
        match self.boundaries.cache_salt {
            Some(salt) => id.with_cache_salt(salt),
            None => id,
        }
    }

    /// The blocks worth caching, in order of their ends: all full blocks, and a partial block at
    /// each boundary and at the end of the tokens.
    pub fn list_blocks(&self) -> Vec<BlockId> {
        let Boundaries {
            published,
            preamble,
            ..
        } = self.boundaries;
        let shared = self.boundaries.count_shared_tokens();
        // The markers that close a wholly shared system message are not worth a private block.
        let preamble = if preamble >= shared + MIN_PRIVATE_PREAMBLE_TOKENS {
            preamble
        } else {
            0
        };
        let partial_blocks = [published, shared, preamble, self.tokens.len()]
            .map(|end| self.key_space.align_down(end.min(self.tokens.len())))
            .into_iter()
            .filter(|end| !end.is_multiple_of(BLOCK_TOKENS))
            .map(|end| self.derive_block(end));
        let mut blocks: Vec<_> = (self.full_blocks.iter().copied())
            .filter(|id| {
                id.token_range()
                    .end
                    .is_multiple_of(self.key_space.alignment_tokens)
            })
            .chain(partial_blocks)
            .collect();
        blocks.sort_by_key(|id| id.token_range().end);
        blocks.dedup();
        blocks
    }

    /// One block per index, which together cover all tokens.
    pub fn list_chain(&self) -> Vec<BlockId> {
        let token_count = self.tokens.len();
        (1..=token_count.div_ceil(BLOCK_TOKENS))
            .map(|block_count| self.derive_block(token_count.min(block_count * BLOCK_TOKENS)))
            .collect()
    }

    pub fn list_shared_blocks(&self) -> Vec<BlockId> {
        self.list_blocks()
            .into_iter()
            .filter(|id| id.scope == Scope::Shared)
            .collect()
    }

    /// Selects the verifiers of the template: its first marked block, or the last block of a
    /// published one. All marked templates that have a block in common have the same anchor.
    pub fn get_anchor(&self) -> Option<KeyHash> {
        let first_end = (self.boundaries.published + 1).next_multiple_of(BLOCK_TOKENS);
        let end = self.boundaries.count_shared_tokens().min(first_end);
        (end > 0).then(|| self.derive_block(end).key.to_key_hash())
    }

    /// The shared blocks that a box with the base still needs, one per index.
    pub fn list_template_blocks(&self) -> Vec<BlockId> {
        let published = self.boundaries.count_base_tokens();
        self.list_shared_blocks()
            .into_iter()
            .filter(|id| id.token_range().end > published)
            .collect()
    }
}

/// A shorter private preamble takes under 0.4 s to compute, but its block can take 1 MB of flash.
pub const MIN_PRIVATE_PREAMBLE_TOKENS: usize = 16;

/// The length of the common prefix.
pub fn count_common_tokens(left: &[Token], right: &[Token]) -> usize {
    left.iter()
        .zip(right)
        .take_while(|(left, right)| left == right)
        .count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::derive_shared_chain;

    fn create_layout(salt: u8, alignment_tokens: usize, boundaries: Boundaries) -> Layout {
        let key_space = KeySpace {
            legacy_keys: None,
            fingerprint: Fingerprint([1; 32]),
            salt: PrivateSalt([salt; 32]).into(),
            alignment_tokens,
        };
        Layout::new(&key_space, (0..900).collect(), boundaries)
    }

    fn list_ends(layout: &Layout) -> Vec<(usize, Scope)> {
        layout
            .list_blocks()
            .iter()
            .map(|id| (id.token_range().end, id.scope))
            .collect()
    }

    const BOUNDARIES: Boundaries = Boundaries {
        published: 300,
        marked: 520,
        preamble: 800,
        cache_salt: None,
    };

    #[test]
    fn blocks_end_at_boundaries_and_are_private_after_the_template() {
        use Scope::{Private, Shared};
        let expected = [
            (256, Shared),
            (300, Shared),
            (512, Shared),
            (520, Shared),
            (768, Private),
            (800, Private),
            (900, Private),
        ];
        assert_eq!(list_ends(&create_layout(1, 1, BOUNDARIES)), expected);
    }

    #[test]
    fn only_saved_blocks_and_their_parents_keep_the_legacy_salt() {
        let key_pair = KeyPair::from_seed([1; 32]);
        let list_blocks = |key_space: &KeySpace| {
            Layout::new(key_space, (0..700).collect(), Boundaries::default()).list_blocks()
        };
        let mut key_space = create_layout(1, 1, BOUNDARIES).key_space;
        let legacy_ids = list_blocks(&KeySpace {
            salt: PrivateSalt(key_pair.derive_secret("kvmesh private block salt 1")).into(),
            ..key_space.clone()
        });
        key_space.legacy_keys =
            LegacyKeys::new(&key_pair, [legacy_ids[1]].into_iter()).map(Arc::new);
        let ids = list_blocks(&key_space);
        assert_eq!(ids[..2], legacy_ids[..2]);
        assert_ne!(ids[2], legacy_ids[2]);
    }

    #[test]
    fn boxes_agree_on_shared_keys_only() {
        let (left, right) = (
            create_layout(1, 1, BOUNDARIES),
            create_layout(2, 1, BOUNDARIES),
        );
        for (left, right) in left.list_blocks().iter().zip(right.list_blocks()) {
            assert_eq!(left.key == right.key, left.scope == Scope::Shared);
        }
        let chain = derive_shared_chain(&Fingerprint([1; 32]), &left.tokens()[..520]);
        assert_eq!(left.list_template_blocks(), chain[1..]);
    }

    #[test]
    fn cache_salt_changes_exactly_the_private_keys() {
        let list_blocks = |text: Option<&str>| {
            let cache_salt = text.map(CacheSalt::derive);
            create_layout(
                1,
                1,
                Boundaries {
                    cache_salt,
                    ..BOUNDARIES
                },
            )
            .list_blocks()
        };
        assert_eq!(list_blocks(Some("a")), list_blocks(Some("a")));
        for other_text in [None, Some("b")] {
            for (left, right) in list_blocks(Some("a")).iter().zip(list_blocks(other_text)) {
                assert_eq!(left.key == right.key, left.scope == Scope::Shared);
            }
        }
        let id = BlockId::derive_provisional(BlockKey([1; 32]), 0, &[1]);
        assert!(id.with_cache_salt(CacheSalt::derive("a")).is_provisional());
    }

    #[test]
    fn unmarked_prompt_has_no_shared_block() {
        assert_eq!(
            create_layout(1, 1, Boundaries::default()).list_shared_blocks(),
            []
        );
    }

    #[test]
    fn blocks_end_where_the_engine_can_resume() {
        let ends: Vec<_> = list_ends(&create_layout(1, 64, BOUNDARIES))
            .iter()
            .map(|(end, _)| *end)
            .collect();
        assert_eq!(ends, [256, 512, 768, 896]);
        assert_eq!(list_ends(&create_layout(1, usize::MAX, BOUNDARIES)), []);
    }
}
