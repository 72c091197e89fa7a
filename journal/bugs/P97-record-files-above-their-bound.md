# P97: Record files briefly exceed twice their current size

**Found** by the soak of 40 nodes and 25 days on 4a4ab92: on day 13, one node had 376,571 bytes against a limit of 368,766.

**Cause.** A segment was compacted only by the next save, up to five minutes later, and only once exactly half of it was outdated. So the bound had no slack for records that shrank meanwhile, or for headers.

**Fix.** A save rewrites a segment at 1.6 times its current records, and is due at once when all files reach 1.8 times.

**Test.** `record_files_stay_within_twice_the_current_records_when_those_shrink` replaces the soak as the reproduction. The 25 days were not repeated.
