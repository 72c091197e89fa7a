# X22: The delay check did not allow for a read that a suspension discards

**Found by** the fuzzer, in seed 91277: a prompt without a fetch seemed 0.52 s late, on a card with 190 ms per operation.

**Cause.** A log of the disk operations showed that each of the prompt's two runs waited 0.19 s for an operation in flight, and that its suspension discarded 0.15 s of a read.
A local cache alone would discard that read too, but the check allowed only one read per block.

**Fix.** A prompt with cached blocks is allowed one more read for each suspension before it began to compute. The waits for operations in flight still count.

**Test.** `suspension-discards-a-slow-read.case.jsonl` failed before. `slow_flash_excuses_only_the_reads_of_cached_blocks` has the new cases.
