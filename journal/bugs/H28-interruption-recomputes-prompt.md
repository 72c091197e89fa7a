# H28: With a larger model, each interruption discards most of a long prompt

**Found by** a model, with the case `interruption_recomputes_prompt`. With 112 KiB of state per token, short prompts stretched a request from 10 to 53 s, and waited up to 7.3 s themselves.
With 0.6.0, that request had not finished after 90 s.

**Cause.** The snapshot holds 548 tokens and the memory tier one block, and a suspension writes none of the omitted blocks to flash. The [growing quantum](H12-prefill-livelock.md) then covers their recomputation.

**Fix.** A prompt that exceeds a snapshot and the memory tier offers each block to flash once it is computed, instead of after its answer. Saving at the suspension would make the short prompt wait for flash.
The blocks count as used once. A second count, when the prompt ends, would make a one-off prompt's blocks popular.

**Test.** `interrupted_prefill_that_exceeds_all_memory_is_not_repeated`: a prefill of 60 s with two interruptions took 98 s, and now stays within 6 s and the interruptions' own time.

**Cost and limit.** Each resumption reads the omitted blocks from flash. They evict only what a one-off prompt may evict. With a cache that eight recent prompts had filled, it refused some, and the prefill took 75 s.
On a loaded machine whose CPU computes almost as fast as it imports, the case took 41 s instead of 53, and its short prompts waited up to 1.4 s.
