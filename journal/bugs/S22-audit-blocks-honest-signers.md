# A failed audit permanently blocked honest signers

A model found this with the case `privacy/known_17_honest_signers_blocked`: wrong state on top of the house text had the office box blocked.

**Cause.** A partly computed block lists the signers of all its ancestors, and the audit blocked all of them.

**Fix.** Fetched headers are compared first, because each names its own two signers. Without one, the box blocks those who signed a certificate with a wrong digest, or else
those that no correct ancestor has. It blocks all only if that leaves nobody. State that was computed from the wrong block lists the same signers, and is discarded as before.

**Test.** `failed_audit_blocks_no_signer_of_the_correct_base_and_publishes_evidence`. **Cost.** None.
