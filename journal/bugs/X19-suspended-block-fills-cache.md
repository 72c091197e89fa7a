# X19: The durability check did not count a suspended block

**Found by** the fuzzer, in seed 74119: node 2 seemed to remove an intact block while its cache had room.

**Cause.** A read error had suspended another block at 317 s, which the trace reports as a removal. Its file stayed, and the retries after 1, 64 and 128 s resumed it at 511 s.
With it, the save at 439 s exceeded the budget of 10 MB, so the eviction was right. No data was lost.

**Fix.** A block that left the trace during injected read errors counts toward a full cache until 256 s after that fault, the longest delay of a retry.

**Cost.** For that long, the check also counts a block that was really evicted during the fault.

**Test.** `a_suspended_block_fills_the_cache_until_its_last_retry` failed before. Its second case requires the violation after the last retry.

A review found that the first version also counted blocks under write errors, which suspend nothing. The third case requires the violation there.
