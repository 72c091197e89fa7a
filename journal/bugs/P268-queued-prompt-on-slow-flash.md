# P268: A queued prompt misses its 0.5 s on slow flash

**Open.** The fuzzer found it: with `hwmp`, seed 90519 delays a prompt by 0.53 s, on flash with 168 ms per operation.

**Partial fix.** A prompt's save began at its end, and so before the first read of the next prompt, which waited for one operation. Only a suspended prefill deferred the disk at that moment.
Now every waiting prompt does, except after an answer whose blocks exceed the write queue. `queued_prompt_does_not_wait_for_the_save_of_its_predecessor` loses one operation's 0.4 s without that.

**What remains.** The seed's delay had fallen to 0.4 s through other changes, so its case was removed. An independent test ran it again, and measured 0.53 s both before and after the partial fix.
The prompt gets the engine 0.2 s after its predecessor's end, which is `DEFERRED_BLOCK_GRACE_PERIOD`, so this is the exception above. It then spends 0.66 s in flash reads, of which its own explain 0.34 s.

**Not tried.** Deferring the disk and omitting the grace period there too. Consecutive long prompts would then lose the blocks that fast flash takes within that period.

**Test.** `test_known_issue[P268]`. Unrelated changes move the seed's delay between 0.4 and 0.53 s, so the case has 200 ms per operation, and 0.55 s. With 300 ms it is 0.77 s; 130, 150, 180 and 240 ms pass.
