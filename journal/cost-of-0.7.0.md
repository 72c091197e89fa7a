# What the fixes of 0.7.0 cost

**Method.** `bench/run_matrix.py --seeds 101 102 103 104 --policies default`, on 35f3932 and on 45741f2, which lacks S47, W70, L51, P96 and the last repairs of W59, P67 and P82.
The figures are in [another entry](figures-of-0.6.0-and-0.7.0.md). The real processes ran on the same two commits, each under its own lab. The figures below are from seed 101 alone.

**The largest cost** is the p99 excess of `default-cache`. It was 0.3 s at 724ec5c, 1.7 s at 3e421b1, and 5.8 s at 15b8acc. The pacer charges unpaced packets 2.3 times, so the comparisons take more than half of its
205 packets/s. Boxes had saved about half as many blocks by the end of the run.

**A rejected remedy.** The comparisons have no bursts, so we tried charging them less (at 5b5a3b5). Both variants pass the flooding limit of 250 packets/s without any fault.

| Weight of the comparisons | p99 excess (s) | Packets/s in the busiest five minutes |
| --- | --- | --- |
| 2.3 (kept) | 5.8 | 232 |
| 1 | 3.3 | 251 |
| 0 | 2.6 | 255 |

**Later fixes** added to that. Between 15b8acc and 99d6ea5, p99 excess rose from 5.8 to 6.3 s on `default-cache`, from 12.1 to 13.0 s on `peak`, and from 17.0 to 20.0 s on `faults`.
Idle traffic rose from 56 to 75 packets/s. I did not measure those fixes separately, and the simulator's start changed too (X9).

**A search for a defect** counted the messages by type in the first simulated hour of `idle` and `default-cache` (seed 101), and found none. A mesh without prompts sends only 27 comparisons a second and their
responses, as designed. Nearly every request has one response, so retries are rare. While caches fill, the pacer charges about 125 packets/s for the comparisons and about 45 for batches.
That leaves about as much as the summaries and texts took, 30 and 17 packets/s. The 2.6 s with weight 0 remain unexplained.
