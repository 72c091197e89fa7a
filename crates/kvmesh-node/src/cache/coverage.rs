//! How much of a token sequence the local cache covers.

use std::ops::Range;

use kvmesh_core::key::{BLOCK_TOKENS, BlockId};
use kvmesh_core::layout::Layout;

use super::BlockCache;

impl BlockCache {
    /// The first position from `start` on that no cached block contains.
    pub fn find_cached_end(&self, layout: &Layout, start: usize) -> usize {
        (self.iter_cached_blocks(layout, start).last()).map_or(start, |id| id.token_range().end)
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
