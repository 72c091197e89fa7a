# Failed deletions let the cache exceed its budget

**Found.** A model that tested release 0.6.0 found it with `box/failed_unlink_exceeds_budget`: 125 MB under a budget of 10 MB.

**Cause.** An eviction released the bytes before the deletion.

**Fix.** A file whose deletion failed counts against the budget, and each save first repeats such deletions. A save that then does not fit fails,
which `/status` reports.

**Tests.** `undeleted_files_count_against_the_budget`.

An independent model that tested the fix found that one undeletable file made other saves fail, because the evictor did not count it. It counts such files
up to a quarter of the budget (`few_undeletable_files_do_not_stop_saves`).
