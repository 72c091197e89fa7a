//! Divides a token sequence into shared and private blocks. This is where the privacy rule lives:
//! only blocks that end within a template get a key that another box can derive.

use crate::Token;
use crate::digest::Fingerprint;
use crate::key::{BLOCK_TOKENS, BlockId, BlockKey, KeyHash, PrivateSalt, Scope};

/// What, besides tokens, determines a box's block keys.
#[derive(Clone)]
pub struct KeySpace {
    pub fingerprint: Fingerprint,
    pub salt: PrivateSalt,
    /// Blocks end only at multiples of this, where the engine can resume.
    pub alignment_tokens: usize,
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
        let mut layout = Self {
            key_space: key_space.clone(),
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
        let salt = (end > self.boundaries.count_shared_tokens()).then_some(&self.key_space.salt);
        BlockId::derive(
            self.get_parent(end - 1),
            index,
            &self.tokens[index * BLOCK_TOKENS..end],
            salt,
        )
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
            fingerprint: Fingerprint([1; 32]),
            salt: PrivateSalt([salt; 32]),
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
