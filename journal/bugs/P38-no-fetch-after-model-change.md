# After a change of the model, published templates were not fetched

A model found this with the case `operator/no_fetch_after_model_change`.

**Cause.** That of P2. Here the origin also starts before any verifier has its model.

**Fix.** A change of the members ends the origin's retry delay.

**Test.** `origin_asks_again_when_a_verifier_with_its_model_appears`.
