# The checker excused a summary to a revoked box whenever any member was down

**Found by** a model that tested the checks of 0.6.0.

**How it showed.** One stopped member anywhere disabled `revoked_contact_after_start` for summaries.

**Cause.** The exemption required a connection to all other members, although one suffices to learn of a revocation.

**Fix.** It applies only if no other member was connected throughout, which is the case of [S27](bug-S27-summary-to-revoked-box.md). The allowance for packets in flight after a box learns of a revocation is unchanged.

**Test.** The seeds of `random_faults`. No injected violation shows the tighter check yet.
