# P268: A queued prompt missed its 0.5 s on slow flash

**Found by** the fuzzer: with `hwmp`, seed 90519 delayed a prompt by 0.53 s, on flash with 168 ms per operation.

**Cause.** A prompt's save began at its end, and so before the first read of the next prompt, which waited for one operation. Only a suspended prefill deferred the disk at that moment.

**Fix.** Every waiting prompt does. The exception is an answer whose blocks exceed the write queue, for whose save the next prompt waits 0.2 s anyway.

**Test.** `queued_prompt_does_not_wait_for_the_save_of_its_predecessor`, which loses one operation's 0.4 s without the fix.
Other changes had already moved the seed's delay to 0.4 s, so that test replaces its case.
