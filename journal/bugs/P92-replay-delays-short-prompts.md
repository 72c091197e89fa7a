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
