# P902: a revocation warned of 0.7.0 in a mesh with 0.8.0

**Found** by an independent test of a mixed site, with `zones/false_old_release_warning`. `revoke` said that it deletes names that only boxes of 0.7.0 have, although no box had run that release.

**Cause.** The warning compared each member's protocol version with the newest, which the receipts then raised to 3.

**Fix.** It compares with the oldest supported version, like the other warning of 0.7.0. No other code made that comparison. It costs nothing.

**Test.** The case, which needs the program of 0.8.0. It fails without the fix.
