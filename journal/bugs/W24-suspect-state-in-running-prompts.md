# A running prompt finished on state whose signer was just revoked or caught

A model found this by reading `trust.md`. In the simulator, two colluders signed wrong state, one was revoked during the victim's prefill, and the
answer was wrong.

**Cause.** Trust was checked only when state entered the engine, and at a resumption only if two signers were lost. That kept the 0.5 s bound at the price of an answer.

**Fix.** A prompt checks the engine's signers before each prefill step, before it sends a token, and before it reports its end. If one is lost, it starts again.
Tokens that the client already has are generated again and compared. The answer continues if they are equal, which is the usual case
when a household moves out, and otherwise ends with an error. Failing every such answer was simpler, but a revocation would then have left honest prompts unanswered.

**Tests.** `running_prefill_starts_again_when_a_signer_is_revoked`, `answer_on_wrong_state_fails_when_a_signer_is_revoked`,
`answer_on_correct_state_continues_after_its_recomputation` and `suspended_prefill_starts_again_if_a_signer_is_lost`.

**Cost.** Such a prompt loses the time that it had spent, and cannot be interrupted while it generates the sent tokens again.

The fuzzer's seed 82 then reported a slow fallback, although the node had computed 0.11 s after abandoning its fetch. A revocation restarted the prompt 7 s later, and the checker took the discarded
work for idle time. It measures the client's wait from the restart; the case is saved as `revocation-restarts-a-prompt-after-a-fallback`.
