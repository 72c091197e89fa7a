# P990: An import through eight boxes exceeds the packet limit

**Open.** The simulator showed it after the fix of [H639](H639-import-floods-the-mesh.md), and an independent test repeated it.

**How it shows.** The first 50 templates of `library-import`, among 600 boxes without faults. The busiest five minutes of the seeds 12, 13 and 14 have 257, 258 and 270 control packets/s, against the promised 250. Their means are 216 to 220.

**Cause.** Not traced, and no fix was tried. [The design](../publication-pacing.md#what-remains) has a guess.

**Test.** `tests/known_issues/simulator/import_packet_limit.py` runs seed 14.
