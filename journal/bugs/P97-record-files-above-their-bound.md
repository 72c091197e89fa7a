# P97: Record files briefly exceed twice their current size

**Open, not tried.** The soak of 40 nodes and 25 days found it on 4a4ab92: on day 13, one node had 376,571 bytes against a limit of 368,766. The files did not grow over the days.

**Likely cause,** not traced. A segment is compacted only by the next save, so records that cease to be current in between can take it past one half. File headers count against the bound too.

**Test.** `tests/known_issues/simulator/soak_record_files.py`.
