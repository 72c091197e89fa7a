# H21: A 512 MB box can need more memory than it has

**Open, not tried.** A model calculated 548 MB for `f16` state with all buffers full, before a large mesh's tables and 63 MB of revisions. The child processes for schemas can add 56 MiB.
The worst case was not measured under a real memory limit.

**Test.** `test_known_issue[H21]` adds up the manual's own figures. It is no measurement.
