# P617: A box that restarted with sharing off stayed in its neighbors' catalogs

**Found** by an independent test, `catalogs/sharing_off_stays_advertised`. After 180 s, all five catalogs still listed its blocks.

**Cause.** Such a box runs no neighbor service, so it sends neither `Unlink` nor an empty summary. Its neighbors saw its new member record, but only ranked it lower.

**Fix.** A box forgets a peer whose record says that it does not share, and searches omit such members. Their silence also no longer makes a small mesh repeat its search.
In case the record is outdated, a former neighbor gets one `RepeatLink`.

**Not covered.** A box that waits for its model file runs no neighbor service either, but keeps its fingerprint. By the code, its last summary causes misses until it has the model.

**Cost.** One packet per neighbor.

**Test.** `box_with_sharing_off_leaves_the_catalogs_until_it_shares_again`.
