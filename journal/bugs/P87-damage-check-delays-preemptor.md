# P87: A suspended prompt's read delayed its preemptor

**Found by** the fuzzer, in seed 25144. On a card with 189 ms per operation, a prompt that interrupted another was 0.55 s late.

**Cause.** Queued disk operations resumed between the end of the interrupted prompt's reads and the start of the preemptor's. The first prompt's search for damaged blocks put a read into that gap, behind two operations in flight.
An upload or a write could do the same.

**Fix.** The preemptor defers queued operations from the moment of the preemption, as a prompt that interrupts a background job already does.

**Cost.** Queued operations also wait for the snapshot of the suspended prompt.

**Test.** `damage-check-of-a-suspended-prompt-delays-its-preemptor.case.jsonl` failed before.
