# P22: Short prompts cannot interrupt an answer when snapshot memory is full

**Open.** Found by a model, with the cases `engine/snapshot_blocks_preemption`, `clients/second_answer_not_interruptible` and `engine/long_answer_uninterruptible`.

**Cause.** All suspended prompts share 2,730 or 4,096 tokens of snapshot memory, and an answer is interrupted only if all of its generated tokens fit what is left.

**Options, none built yet.**

| Option | Assessment |
| --- | --- |
| Memory for a whole context of 8,192 | About 758 MB in all, so a box with 1 GB would lose that context |
| Limit a prefill's snapshot to half | Fixes only the first case |
| Generate the whole answer again, without sending it | 4,150 tokens stall for 7 minutes at 10 tokens/s, and the next command discards that work |
| Keep what fits, and append the other generated tokens again one by one | Costs only the excess. The most promising; it changes `Engine::suspend` |

**Test.** `test_known_issue[P22]`, expected to fail.
