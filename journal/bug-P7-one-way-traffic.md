# One-way loss caused a storm of retries (partly fixed)

**Found by** a model that tested 0.6.0: `network/one_way_traffic`.

**How it showed.** With all packets of 12 of 60 boxes dropped, the mesh sent about 340 packets/s.

**Cause.** Each ping of a neighbor counted as its recovery, and started another 24 s of a summary's retries.

**Fix.** A box that has had no response for a minute repeats a summary every 15 s. The case fell from 347 to 218 packets/s (one run each).

**Test.** `boxes_that_nobody_hears_repeat_their_summaries_slowly`.

**Open.** That simulated test, in which every box saves a block at once, fell from 415 to 286 packets/s, which is still above 250: `known_issue_one_way_loss_stays_within_the_packet_budget`. Suspending the sweeps of an isolated box and slowing its pings gave 267, and was not kept. The traffic of the workload `faults` was not addressed.

Two fixes of 0.7.0 made this worse. The periodic comparison of records [adds 50 packets/s](cost-of-0.7.0.md) among 600 boxes. And publications are not paced any more:
1,000 texts a second apart take up to 1,692 packets per box in five minutes, against 114 before and a limit of 125.
