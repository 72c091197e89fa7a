//! The blocks in which recent prompts ended. Their keys cover the answers too, so a repeated prompt
//! cannot derive them. No I/O.

use std::collections::VecDeque;

use kvmesh_core::Token;
use kvmesh_core::key::{BLOCK_TOKENS, BlockKey};
use kvmesh_core::layout::{Boundaries, KeySpace, Layout};

/// About a day of a typical flat, in 64 KB.
const MAX_BLOCK_COUNT: usize = 64;

#[derive(PartialEq)]
struct LastBlock {
    parent: BlockKey,
    start: usize,
    tokens: Vec<Token>,
    boundaries: Boundaries,
}

/// Newest first.
#[derive(Default)]
pub struct LastBlocks(VecDeque<LastBlock>);

impl LastBlocks {
    /// `conversation` is a prompt of `prompt_tokens` tokens with its answer.
    pub fn record_conversation(&mut self, conversation: &Layout, prompt_tokens: usize) {
        let (tokens, start) = (
            conversation.tokens(),
            prompt_tokens - prompt_tokens % BLOCK_TOKENS,
        );
        if tokens.len() <= prompt_tokens {
            return;
        }
        let block = LastBlock {
            parent: conversation.get_parent(start),
            start,
            tokens: tokens[start..tokens.len().min(start + BLOCK_TOKENS)].to_vec(),
            boundaries: conversation.boundaries(),
        };
        self.0.retain(|other| *other != block);
        self.0.push_front(block);
        self.0.truncate(MAX_BLOCK_COUNT);
    }

    /// The recorded conversations, up to their last blocks, that may continue the blocks of `layout`
    /// before `position`.
    pub fn list_layouts(
        &self,
        key_space: &KeySpace,
        layout: &Layout,
        position: usize,
    ) -> Vec<Layout> {
        let start = position - position % BLOCK_TOKENS;
        (self.0.iter())
            .filter(|block| block.start == start && block.parent == layout.get_parent(start))
            .filter(|block| block.tokens.get(position - start) == layout.tokens().get(position))
            .map(|block| {
                let tokens = [&layout.tokens()[..start], &block.tokens].concat();
                Layout::new(key_space, tokens, block.boundaries)
            })
            .collect()
    }
}
