# X18: The scenario `collusion` no longer tested the revocation

**Found by** a model that reviewed the changes of tests.

**Cause.** Since [every fetched template is audited](W25-colluding-signers.md), the victim blocked the colluders after the first round. Its answers were right before the revocation.

**Fix.** The victim starts with an exhausted budget of background work, and so audits nothing. The scenario fails unless six of nine answers are still wrong in the last round before the revocation.
The other three are unmarked, and use no marked state.

**Test.** With the mutant "a revoked signer still counts", 12 of 18 answers after the revocation were wrong. Without it, none was.
