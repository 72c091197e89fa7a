# H21: A 512 MB box can need more memory than it has

**Open, not reproduced.** A model calculated 548 MB for `f16` state with all buffers full, before a large mesh's tables and 63 MB of revisions. The child processes for schemas can add 56 MiB.

**Test.** `test_known_issue[H21]` runs the stages of `bench/measure_memory.py` with `f16`. Its one run peaked at 424 MB, and so passed. It fetched only a third of its template,
and has neither a large mesh's records, nor several waiting fetches, nor a real memory limit.
