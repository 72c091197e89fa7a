# S575: Tokenizing a large prompt counted as a pause

**Found by** two independent tests. In `access/large_prompt_starts_quorum_read`, a box with sharing off contacted the quorum after each private prompt of 380 KB.
In `quorum/large_prompt_counts_as_pause`, a refused prompt raised the next template wait from 2 s to 60 s.

**Cause.** Prompts, next turns, recurring prefixes and published texts were tokenized on the only async thread, whose stall of 750 ms counts as a pause.

**Fix.** All four use `Environment::run_blocking`. One thread serves the prompts of up to 32 KiB and one the larger ones, which bounds their memory.

A text can now be withdrawn while its prompt is tokenized. Such a prompt keeps its tokens, but loses its mark, so that it cannot share the text again.

**Not changed.** Registering a text, and background work on a published or marked text that is not among the last 16, still tokenize it on that thread. Those texts have at most 64 KiB.

**Tests.** Those cases, `prompts_are_tokenized_on_other_threads_and_a_small_one_waits_for_no_large_one`, and `text_that_is_withdrawn_while_its_prompt_is_tokenized_stays_withdrawn`.
