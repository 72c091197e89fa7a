//! How much of a token sequence the local cache covers.

use std::ops::Range;

use kvmesh_core::key::{BLOCK_TOKENS, BlockId};
use kvmesh_core::layout::Layout;

use super::BlockCache;
use crate::prompt::prefill::SimilarBlock;
use crate::scheduling::sequence::ReusablePrefix;

impl BlockCache {
    /// The first position from `start` on that no cached block contains.
    pub fn find_cached_end(&self, layout: &Layout, start: usize) -> usize {
        (self.iter_cached_blocks(layout, start).last()).map_or(start, |id| id.token_range().end)
    }

    /// Finds the cached private block of `candidates` that has the most tokens in common with `layout`.
    pub fn find_similar_block<'a>(
        &self,
        layout: &Layout,
        candidates: impl Iterator<Item = &'a Layout>,
    ) -> Option<SimilarBlock> {
        let shared_count = layout.boundaries().count_shared_tokens();
        let cached_end = self.find_cached_end(layout, shared_count);
        let find_block = |other: &Layout| {
            let prefix = ReusablePrefix {
                tokens: other.tokens(),
                boundaries: other.boundaries(),
            };
            let common_count = prefix.count_reusable_tokens(layout);
            (common_count > cached_end).then_some(())?;
            let id = self.find_cached_block(other, cached_end)?;
            let common_end = common_count.min(id.token_range().end);
            Some((id, self.env.key_space.align_down(common_end)))
        };
        let ((id, common_end), other) = candidates
            .filter_map(|other| Some((find_block(other)?, other)))
            .max_by_key(|((_, common_end), _)| *common_end)?;
        Some(SimilarBlock {
            id,
            tokens: other.tokens().to_vec(),
            common_end,
        })
    }

    /// The number of leading tokens whose blocks are on flash.
    pub fn count_stored_tokens(&self, layout: &Layout) -> usize {
        let ids = self.iter_cached_blocks(layout, 0);
        (ids.take_while(|id| self.env.store.get(&id.key).is_some())
            .last())
        .map_or(0, |id| id.token_range().end)
    }

    /// The number of `positions` that no cached block contains.
    pub fn count_missing_tokens(&self, layout: &Layout, positions: Range<usize>) -> usize {
        let (mut position, mut missing_count) = (positions.start, 0);
        while position < positions.end {
            let gap_start = self.find_cached_end(layout, position).min(positions.end);
            position = (gap_start + 1)
                .next_multiple_of(BLOCK_TOKENS)
                .min(positions.end);
            missing_count += position - gap_start;
        }
        missing_count
    }

    /// The cached blocks that cover the positions from `start` on without a gap.
    pub fn iter_cached_blocks(
        &self,
        layout: &Layout,
        start: usize,
    ) -> impl Iterator<Item = BlockId> {
        let find_block = move |position| {
            (position < layout.tokens().len()).then(|| self.find_cached_block(layout, position))?
        };
        std::iter::successors(find_block(start), move |id| {
            find_block(id.token_range().end)
        })
    }
}
