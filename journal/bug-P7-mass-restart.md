# P7: A mass restart exceeds the packet budget

**Open.** Models found it with the workload `faults`. [One-way loss](bug-P7-one-way-traffic.md) is fixed.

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

**No fix was built.** The budget is 75,000, so no single change suffices. Among 1,000 boxes, the summaries, the periodic comparisons and the downloads alone exceed it, and the first two have promised deadlines.

**To try** for 600 boxes: postpone discovery once a box has a third of its neighbors, download several chunks per request, send new fingerprints in batches, and offer the tree only to a box without one.

**Test.** `known_issue_mass_restart_stays_within_the_packet_budget`: 72 packets/s among 200 boxes, whose share is 50.
