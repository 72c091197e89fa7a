# P621: A fetch that found nothing made a real model's prefill a third slower

**Found by** an independent test, with `scheduling/open_fetch_slows_prefill`.

**Cause.** While a fetch was open, the engine computed 32 tokens at a time, where its batches have 128. The stand-in had one rate for every batch, so no checker saw that.

**Fix.** Steps begin at 32 tokens, and double up to a batch. Once slices arrive, a step covers half of the way to where the engine will meet them.
So the cost is that of the first few steps, whatever the text's length. With a profile, the stand-in now [charges short batches](../preemption.md#what-the-stand-in-charges), and `slow_fallback` reports the old steps.

**Rejected by reasoning.** Full batches from the start: a fetch over a fast link ends within the first step, and would wait 2.3 s for it on the reference box instead of 0.6.

**Cost.** A transfer that begins late can wait for one batch.

**Test.** `fetch_that_finds_nothing_keeps_the_batches_full`, in which 55 s took 62 before.
