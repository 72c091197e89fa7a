# P267: A rollout delays catalogs on slow and lossy links

**Open.** Found by `kvmesh-lab fuzz --rollout --seeds 80398..80399`.

**How it shows.** 11 of 43 boxes have links of 0.5 Mbps that lose 20 % of the packets, and a rollout may use 50 % of the airtime. After a power cut, some neighbors get no summary of box 1 in the 77 s until the next cut.

| The rollout's file (MB) | 0.01 | 0.02 | 0.05 | 0.1 | 1.5 | 1.9 | 2.0 | 2.5 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The catalogs' deadline | Kept | Kept | Kept | Kept | Missed | Missed | Missed | Missed |

The worst catalog takes 9 to 18 s with the small files.

**Cause.** The miss needs a large file. Which queue delays the summaries was not traced, and no fix was tried. It costs only cache misses.

**Test.** `tests/known_issues/simulator/rollout_on_slow_links.case.jsonl`.
