# P92: A long answer that replays its tokens delays short prompts

**Found by** a model that tested the real programs with 512 MB. During an answer of 1,300 tokens, short prompts at intervals of 3 s waited 2.8, 8.1 and 18.7 s.

**Cause.** Since [H21](H21-memory-with-f16.md), a snapshot on such a box holds about 550 tokens, and the answer generates the others again after each interruption.
An interrupted replay is discarded, so [the next run lasts longer](H12-prefill-livelock.md) before it may be interrupted. A single interruption is still immediate.

**Failed attempt.** I let streamed prompts interrupt an unread answer whatever it had discarded. With a snapshot of 256 tokens and an answer of 500, a burst of 20 commands then waited at most 0.3 s instead of 3.2.
But if the commands continued, the answer took 3,402 s instead of 269, and a command still waited 3.3 s. That trades a delay for starvation, so it was undone.

**Why no order of prompts helps.** The answer gains a token only in a run that is longer than its replay. If prompts arrive more often than that, either one of them waits or the answer never ends.
A fix needs more memory, which H21 lacks, or a smaller form of the state.

**Fix.** With kvmesh's own backend, an answer's state equals a prefill's. So a suspension treats the prompt and its answer as one conversation: the blocks that the snapshot omits go to the
memory tier in coded form, and are imported again, or else computed in batches. A model that the backend rejects still replays its tokens, because its generated state is not reproducible in a batch.

**Test.** `commands_interrupt_an_unread_answer_that_exceeds_a_snapshot`. With the same engine profile and without the change, a command waits 3.4 s.

## The remainder

**Found by** an independent test, with `scheduling/long_answer_recomputed_after_interruption`. With the default model and 512 MB, the waits doubled up to 6 s, which are 90 s on a box. On llama.cpp's backend, the replay had remained.

**Cause.** The snapshot and the memory tier held 1,600 tokens of 3,400, and an answer offered none of the others to flash. An interruption discarded their recomputation.

**Fix.** [One rule](../preemption.md#an-interruption-is-never-refused) for prefills and answers on both backends. The argument above overlooked that a short prompt leaves most of the context's memory unused.

**Cost and limit.** llama.cpp's backend reads the omitted blocks from the cache at each resumption, and writes a long answer's blocks to flash, where no later prompt uses them.
Commands that follow each other faster than that import wait for it, or for a replay if the cache refuses the blocks.

**Tests.** `long_prompt_and_its_answer_finish_between_frequent_commands` (64 s before), `generated_state_that_exceeds_a_snapshot_is_imported_instead_of_replayed` (17 s before) and
`imported_generated_state_gives_the_logits_of_the_uninterrupted_answer`.
