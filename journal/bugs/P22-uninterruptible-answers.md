# P22: Short prompts could not interrupt an answer when snapshot memory was full

**Found by** a model, with the cases `engine/snapshot_blocks_preemption`, `clients/second_answer_not_interruptible` and `engine/long_answer_uninterruptible`.

**Cause.** All suspended prompts share 2,730 or 4,096 tokens of snapshot memory, and an answer was interrupted only if all of its generated tokens fitted what was left.

**Fix.** A snapshot keeps the generated tokens that fit. After the resumption, the engine appends the others again one by one, which gives the same bits. That can itself be interrupted.

| Rejected by reasoning | Why |
| --- | --- |
| Memory for a whole context of 8,192 | About 758 MB in all, so a box with 1 GB would lose that context |
| Limit a prefill's snapshot to half | Fixes only the first case |
| Generate the whole answer again | 4,150 tokens stall for 7 minutes at 10 tokens/s, instead of 70 for 7 s |

**Tests.** `command_interrupts_an_answer_that_exceeds_the_free_snapshot_memory` and `replayed_tokens_give_the_logits_of_the_uninterrupted_answer`.

**Cost.** Such an answer pauses for as long as the omitted tokens first took. If commands keep interrupting that, the [growing quantum](H12-prefill-livelock.md) makes one of them wait for it.

The second case passes only with a `max_tokens` added, because the box otherwise [ends its runaway answer](H18-runaway-answer.md) early.
