# One-off prompts and a lower budget evicted popular blocks

**Found.** A model that tested release 0.6.0 found it with `storage/one_off_eviction` and `box/lowered_budget_deletes_popular`.

**Cause.** An interrupted answer counted its system message twice. Without sharing, eviction had no protection. Usage was first saved after half an
hour. A start under a lower budget kept blocks by position.

**Fix.** A prompt counts each block once. The protection applies under every policy. Usage is saved when a block becomes popular. The store indexes
all files, and the evictor enforces a lower budget.

**Tests.** The four `popular_blocks_stay_*` tests in `caching.rs`.

**Cost and limits.** One more small write for each newly popular text. The lab's baselines get the protection too.

The stricter check of removals then found a needless eviction in the saved case `summary-lacks-a-credential-after-a-power-cut`. The protection selects victims
in two passes, and the second could refuse the block for which the first had made room. Evictions that the final selection does not need are dropped
(`offer_that_a_one_off_block_displaces_evicts_nothing`).

An independent model that tested the fix found that a lowered budget gave all popular blocks one value. They keep their order
(`lowered_budget_keeps_the_most_used_of_the_popular_blocks`).
