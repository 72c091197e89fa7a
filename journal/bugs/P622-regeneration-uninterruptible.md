# P622: After a signer's revocation, a restarted answer could not be interrupted

**Found by** an independent test, with `scheduling/regeneration_uninterruptible`. Short prompts waited up to 7.5 s, which are 80 s on a box.

**Cause.** A loop of its own generated the sent tokens again, and never looked at the queue. The restarted prefill's progress did not count either, so each interruption doubled its quantum.

**Fix.** The one loop of an answer also generates those tokens, and compares them instead of sending them. Progress is the engine's position, which a restart resets.

**Test.** `commands_interrupt_an_answer_that_restarts_after_a_revocation`, in which a command waited 46 s before.
