# P69: A suspended prompt's full buffer blocked every other fetch

**Found by** a model, by reading the fix of [H21](H21-memory-with-f16.md). In the simulator, a template of 240 tokens then fetched nothing, and took 64 s on a slow CPU.

**Cause.** Waiting prompts may fill half of the memory for fetches, and the running one all of it. That one kept everything when it was suspended.

**Fix.** A prompt that gets the engine discards the last fetched slices of waiting ones, until its missing shared tokens fit or it has half of the memory.

**Test.** `full_buffer_of_a_suspended_prompt_blocks_no_other_fetch`, which failed before. It also checks that the suspended prompt fetches the discarded slices again.

**Cost.** Those slices cross the air twice, even if no box had the other prompt's template.
