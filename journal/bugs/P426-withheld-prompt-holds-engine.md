# P426: Later prompts queued behind one whose answer was withheld

**Found by** `fuzz --clients`, seed 52039, with a delay of 15 s. [X310](X310-client-fuzz-failures.md) only changed the checker.

**Cause.** A request that waits for a quorum read runs ahead with the text that the box has, and the scheduler treated it like any other.

**Fix.** Until its wait ends, it runs only while no other prompt can, and any other interrupts it. X310 had rejected that because most waits last one round trip, and the prompt would lose its turn to a long one.
So afterwards it may interrupt a long prefill that arrived later.

**Cost.** A short request that waits for the quorum no longer runs ahead of a running prompt, so its prefill begins after the wait.

**Test.** `prompt_whose_answer_is_withheld_yields_the_engine_until_its_wait_ends`. The checker still has its allowance.
