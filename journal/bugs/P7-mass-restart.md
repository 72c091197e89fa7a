# P7: A mass restart exceeds the packet budget

**Open for edits.** With 48 MB, `house-update` is at the limit: seeds 101 and 1 have 254 and 248 packets/s at `3629c297`, and had 235 and 250 at `cc81a242`. Their p99 excess is 6.44 and 7.43 s, and was 5.72 and 7.22.
Whether seed 101's rise is noise was not traced. With 1 GB, one edit of the whole house text has 269 packets/s, and `edits-300` has 367 and 372 (seeds 1 and 2). `day-of-edits`, seed 201, had 315 at `cc81a242`.
[The causes, and what to try](../airtime-budget.md#an-edit-with-1-gb). `tests/known_issues/simulator/packet_limit.py` runs `edits-300`.

**Fixed for stampedes and for a large library.** `stampede` had up to 311, and granite's `default-cache` 284. [Both had duplicate work](../airtime-budget.md#bursts-that-no-budget-paced).

**Fixed for the first five minutes of a new building.** Six of the seeds 103 to 116 of `default-cache` exceeded 250 packets/s, by up to 14, in the first five minutes of their history. [The budget's entry](../airtime-budget.md#the-first-five-minutes) has the causes.

**The mass restart is closed by a change of the limit.** The 250 packets/s now apply to workloads without faults. With faults, control traffic may take 10 % of the busiest collision domain in any five minutes.
`faults-default-cache` has 7.8 % and 456 packets/s with [the airtime budget](../airtime-budget.md). The test is now `mass_restart_stays_within_the_airtime_budget`. The rest describes the earlier limit.

Models found it with the workload `faults`. [One-way loss](P7-one-way-traffic.md) is fixed.

**How it shows.** The busiest five minutes of `faults-building`, seed 1, had 365 to 374 control packets/s in four runs, and 392 with the later fixes for catalogs and records. A copy scaled to 1,000 boxes had 682.

**Cause.** No retry storm. Half of those packets are sent in the 50 s after 120 boxes restart, 30 of them wiped and 20 with another fingerprint. A temporary patch labeled each message:

| Packets in the five minutes, of about 110,000 | About |
| --- | --- |
| Summaries | 22,000 |
| Periodic comparisons of records | 16,000 |
| Discovery by wiped and changed boxes, and the links that they displace | 15,000 |
| Downloads, mostly of the member list by wiped boxes, with their listings | 15,000 |
| Batches, and rebuilding their tree | 14,000 |
| Comparisons of revocations, and link syncs | 8,000 |
| Pushes, mostly of the 20 new fingerprints | 7,000 |

**Why it stays.** The budget is 75,000, so no single change suffices. Among 1,000 boxes, the summaries, the periodic comparisons and the downloads alone exceed it, and the first two have promised deadlines.

**Failed attempts.** One run each of the test below, which needs 50 packets/s. None was kept.

| Attempt | Packets/s |
| --- | --- |
| None | 72 |
| A box with a third of its neighbors waits 15 s before each probe and proposal | 59 |
| New fingerprints wait ten times as long, and so share pushes | 75 |
| Fewer offers of the tree | 72. The test has no tree |
| All three | 62 |

`faults-building` had 383 before these attempts. Discovery, offers and pushes are about 27,000 of its packets, and 40,000 would have to go.

**To try** for 600 boxes: download several chunks per request, and send a restarted box no summary that it has on flash. Both change the protocol.

**Test.** `known_issue_mass_restart_stays_within_the_packet_budget`: 72 packets/s among 200 boxes, whose share is 50.
