# P64: Verified blocks waited for the publication interval after a restart

**Found by** the fuzzer: in seeds 2026 and 11898, a catalog was 0.7 and 0.5 s late after a restart on flash that takes 170 to 200 ms per operation.

**Cause.** The 6 s between two publications assume that a block's 30 s have just begun. After a start, they have run since that start. In seed 2026, the store announced its second batch
after 23.5 s, a moment after another block's publication, and the batch waited until 29.5 s.

**Fix.** From 15 to 30 s after a start, a change waits only for the debounce of 1.5 s.

**Cost.** Up to ten deltas instead of three in that period, on a box that verifies or saves blocks one by one.

**Tests.** `blocks_that_are_verified_within_26_s_of_a_restart_are_advertised_in_time` and the saved case `verified-blocks-just-miss-a-publication`. Both failed without the fix.

## Two more waits

Seed 11898 was late again after another change had moved its timing.

- A block that was verified just after the second batch waited for the last shared block. If at most 64 remain, they are now announced every second.
  `last_blocks_of_a_small_cache_do_not_wait_for_each_other_after_a_restart` had 64 of 100 blocks in time without this, and has 94.
- Blocks without their signatures, which have no deadline, were verified before signed ones. They now follow them. Only the seed shows this: 31.5 s without it, and 29.5 s with it.

That seed stays marginal, and is not saved: its card performs 150 operations in 30 s, and is busy throughout.

## Background jobs

The saved case was late again after another change had moved its timing. Background jobs were replacing and saving blocks on the slow card from the 9th second on, and the last block was verified after 30.1 s.
They now wait for the verification, for at most 30 s after the start.
