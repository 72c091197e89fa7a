# P620: One suspended answer made a long prefill uninterruptible

**Found by** an independent test, with `scheduling/full_snapshot_blocks_preemption`. With 512 MB, a short prompt waited for a whole prefill of 3,000 tokens.

**Cause.** An answer of 400 tokens filled the snapshots' memory, and a prefill was interrupted only while 16 tokens of that were free.

**Fix.** No interruption depends on free memory. The snapshot then has at most one slice, and [the rest stays in the unused context](../preemption.md#an-interruption-is-never-refused).

**Cost.** On llama.cpp's backend, five further snapshots can exceed their memory by 32 tokens each.

**Test.** `command_interrupts_a_prefill_while_an_answer_fills_the_snapshot_memory`.
