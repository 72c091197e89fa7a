# P280: Staged copies displaced a suspended prefill's block

**Fixed.** The checker found it in `default-cache`, seed 106, as a `slow_fallback` of 2.7 s (line 2271, node 195).

**Cause.** No fetch was involved. A prompt of 3,300 tokens was suspended near its end. Its snapshot holds 1,028 tokens, so five computed blocks, 4.3 MB, went to the memory tier.
[An earlier fix](../staged-files.md#details-and-what-went-wrong) offers such blocks to flash only above half of the tier, as if the tier were empty. It held about 8.6 MB of staged copies, which are evicted last.
So the prefill lost a block, and took 3.3 s to resume, of which 0.7 s were imports. Private blocks of earlier conversations could do the same.

**Options.** Offering every suspended prefill to flash would write one-off text, and fails when flash does not admit it. Instead, a suspended prefill holds a retention, and the tier evicts its blocks last.
The tier's bound is unchanged. A displaced staged copy is computed again while idle. A suspended answer has no retention, because its first token has left.

**Test.** `suspended_prefill_loses_no_block_to_the_earlier_contents_of_the_memory_tier`. Seed 106 has no violation now, but the same build changed the order of copies, so that alone proves little.
