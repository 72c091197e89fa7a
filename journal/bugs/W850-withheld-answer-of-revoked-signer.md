# W850: An answer computed during a template wait outlived the trust in its state

**Found** by an independent reading of the code, and reproduced only in the simulator.

**Cause.** The signers are checked for each generated token. The tokens of a waiting request stay in its completion for up to a minute, and were released without another check.

**Fix.** The prompt's monitor records the provenance of each state from which tokens were generated. `submit_selection` discards the completion if one is no longer trusted, and submits the request again.

**Cost.** One set of signers per prompt, and a second run after such a revocation.

**Test.** `withheld_answer_is_computed_again_after_the_revocation_of_a_signer` failed without the fix.
