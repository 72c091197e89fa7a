# Failed deletions let the cache exceed its budget

**Found.** A model that tested release 0.6.0 found it with `box/failed_unlink_exceeds_budget`: 125 MB under a budget of 10 MB.

**Cause.** An eviction released the bytes before the deletion.

**Fix.** A file whose deletion failed counts against the budget, and each save first repeats such deletions. A save that then does not fit fails,
which `/status` reports.

**Tests.** `undeleted_files_count_against_the_budget`.
