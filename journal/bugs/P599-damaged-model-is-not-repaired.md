# P599: A box did not repair its model during a later rollout or a pause

**Found by** an independent test (`rollouts/damaged_model_never_repaired`). It ran its own model indefinitely.

**Cause.** Only the target of a running rollout had an airtime share.

**Fix.** The box's selection is always a required file with a share. A complete download replaces a missing or damaged link.

**Cost.** A box on which two later models have failed keeps one more file's proofs; the model itself was linked already.

**Tests.** `damaged_model_is_downloaded_again_during_a_pause`.
