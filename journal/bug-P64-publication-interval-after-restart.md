# P64: Verified blocks waited for the publication interval after a restart

**Found by** the fuzzer: in seeds 2026 and 11898, a catalog was 0.7 and 0.5 s late after a restart on flash that takes 170 to 200 ms per operation.

**Cause.** The 6 s between two publications assume that a block's 30 s have just begun. After a start, they have run since that start. In seed 2026, the store announced its second batch
after 23.5 s, a moment after another block's publication, and the batch waited until 29.5 s.

**Fix.** From 15 to 30 s after a start, a change waits only for the debounce of 1.5 s.

**Cost.** Up to ten deltas instead of three in that period, on a box that verifies or saves blocks one by one.

**Tests.** `blocks_that_are_verified_within_26_s_of_a_restart_are_advertised_in_time` and the saved case `verified-blocks-just-miss-a-publication`. Both failed without the fix.
