# W404: Former members that returned together inserted a replaced text as current

**Found** by an independent test, `quorum/former_quorum_returns_current`, for about half a second.

**Cause.** A recovery needs no member of the old set, and a read asked only the set.

**Fix.** A member's read also asks two other boxes, and waits for them within its grace period. [The rule](../quorum-evidence.md) shows what no read can detect.

**Cost.** Two requests in the reads of at most 15 boxes, which wait one more round-trip timeout if one of the two is off.

**Tests.** `former_members_that_return_together_learn_of_the_recovery_in_their_first_read`.
