# P68: A resumed prefill waited for the save of its preemptor

**Found by** the fuzzer, in seed 2887: a prompt was 0.55 s late on flash with 181 ms per operation.

**Cause.** A short prompt interrupted it during its first read. When that prompt ended, its save reached the card in the instant before the resumed prompt could defer it.

**Fix.** A finishing prompt defers the disk's queues on behalf of the suspended prefills, before it requests its save.

**Tests.** `resumed_prefill_does_not_wait_for_the_save_of_its_preemptor` and the case `resumed-prefill-waits-for-a-save`. Both failed before.

**Cost.** The save follows the resumed prompt's reads, so it is up to 3 s later per operation.
