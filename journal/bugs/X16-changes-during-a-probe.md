# X16: The check of served blocks missed changes around its request

**Found by** the fuzzer, in seeds 11536, 14206 and 16576. A model traced them.

**Cause.** The check compared a response with the holder's reports at the start and the end of the request. In seed 16576 a block was withheld for 13 ms in between, and in a saved case
an injected read error suspended one for 0.3 s. In the other two seeds, the block was evicted after the check had selected it, and was then rightly served from memory.

**Fix.** Any report during the request counts, and a block must still be saved when its request begins.

**Test.** `only_a_suspension_during_the_probe_excuses_a_refusal`.
