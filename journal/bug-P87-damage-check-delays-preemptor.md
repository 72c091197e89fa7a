# P87: A suspended prompt's read delayed its preemptor

**Found by** the fuzzer, in seed 25144. On a card with 189 ms per operation, a prompt that interrupted another was 0.55 s late.

**Cause.** Queued disk operations resumed between the end of the interrupted prompt's reads and the start of the preemptor's. The first prompt's search for damaged blocks put a read into that gap, behind two operations in flight.
An upload or a write could do the same.

**Fix.** The preemptor defers queued operations from the moment of the preemption, as a prompt that interrupts a background job already does.

**Cost.** Queued operations also wait for the snapshot of the suspended prompt.

**Test.** `damage-check-of-a-suspended-prompt-delays-its-preemptor.case.jsonl` failed before.

**A similar failure that remains.** Seed 91277 has 0.52 s on such a card, without a fetch. A log of its disk operations shows that each of the prompt's two runs waited 0.19 s for an operation in flight,
and that its suspension discarded 0.15 s of a read. A local cache alone would discard that read too, but the check allows only one read per block. The check was left as it is.
