# L46: A failed deletion evicted intact blocks after the disk had recovered

**Found by** the fuzzer, in seeds 1252 and 3908. A node evicted saved blocks although all would have fitted its budget. The first guess, recorded under X2, blamed the checker, which was right.

**Cause.** Undeleted files count against the budget ([P20](P20-failed-deletions.md)), and each save repeats their deletion. But the eviction was planned before the save.
So the first save after a read-only period evicted up to a quarter of the cache for files that it deleted a moment later.

**Fix.** Both callers of `plan_admission` repeat the deletions first.

**Tests.** `file_that_became_deletable_displaces_no_block` and the case `deletable-file-displaces-a-block`. Both failed before.

**Cost.** One more failing deletion per group of saves, while the disk refuses them.
