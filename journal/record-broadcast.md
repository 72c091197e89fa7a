# Broadcasting records within a packet budget

## Problem

Every template is advertised at its first use, and [gossip](control-traffic.md#gossip) spent 1,340 packets on each in a
mesh of 600, and more in a burst. A 7 KB publication took 10,700. `cold-start` sent 161,000 record packets in 15 minutes,
and 60 publications 772,000. The goal was 80 record packets/s in any five minutes, which is 40 packets per box.

A box must receive each byte once. 40 packets hold 54 KB: 200 advertisements of 270 bytes, or 11 compressed texts.
So the budget is a limit on the rate of records, and some have to wait.

All figures are from the simulator with the stand-in engine, on `building`.

## Options

| Option | Result |
| --- | --- |
| Longer push delays under load | Not built. A record crosses dozens of links, and would wait on each |
| Announce, then pull | Exists for large records. The announcements alone cost 6 packets per box |
| Each origin paces itself | Not built. Records of different origins would share no packet: 20 per five minutes |
| A tree derived from the member list | Not built. Each edge would cross the building |
| A tree that prunes duplicates and grafts | Not built. It needs steady announcements on all other links |
| One batcher, and a tree from one flood (chosen) | A record waits once, and then needs about a second |

The batcher and the tree are only optimizations. A record that arrives in any other way is pushed as before, which covers
boxes of 0.4.0, partitions and repairs. Meshes under 200 boxes do not use batches.

## Results

Seeds 1 to 3. Each pair is one binary, with batches disabled by a temporary patch and enabled. The planner changed
between rows, so only the pairs are comparable. The busiest five minutes include all control traffic and the history.

| Workload | Record packets/s | Busiest five minutes | p99 excess TTFT (s) |
| --- | --- | --- | --- |
| `cold-start` | 179 → 53 | 549 → 300 | 20.5 → 21.1 |
| `house-update`, earlier planner without priorities | 192 → 57 | 644 → 337 | 18.8 → 23.3 |
| `house-update` | 192 → 55 | 642 → 313 | 13.8 → 14.3 |
| `stampede` | 93 → 44 | 422 → 279 | 28.2 → 28.2 |
| `repeated-edits` | 297 → 79 | 617 → 319 | 27.5 → 23.3 |
| `minute-suffix` | 23 → 16 | 401 → 270 | 15.2 → 15.4 |
| `publication-burst`, fallback pushes charged to paced batches | 858 → 91 | 2,741 → 276 | 24.0 → 27.1 |
| `publication-burst`, not charged (shipped, later planner) | 120 | 332 | 26.9 |

The last row misses the goal. With the charge, the test's 20 publications needed more than its 20 minutes.
Record rates are means over the measured period; their own five-minute maximum was not measured.

A lone advertisement still costs 1,270 packets, because inner boxes acknowledge it. In four traced runs, such a batch
reached 95 % of its boxes within 0.1 to 4.3 s, and about 1 % of boxes only with the next batch or after 120 s.
A 5 KB batch under load took a median of 1.1 to 5.4 s over the tree, and at most 11.9 s; a flood was not traced under load.
After 20 % of the boxes failed, a new tree took 45 s. With those boxes off, an operator's change takes 0.8 to 5.0 s
instead of 0.5 to 2.4 s. With 1 % and 50 % of the boxes patched to ignore batches, `cold-start` had no violation.

## What failed

- **Even pacing after a flooded edit.** The flood took 18 packets, and the advertisements that an edit causes shared the rest
  over five minutes. p99 excess of `house-update` rose from 15.8 to 21.8 s. Sending the edit over the tree, and letting
  full batches use the window at once, gave 19.2 s. Priorities by use count gave 17.7 s, which is within the seeds' spread.
- **Lazy records in full batches.** 42 withdrawals took a whole batch after an edit. They now only fill begun chunks
  while the window is busy.
- **Pacing edits, and relying on the tree for templates.** With batches forced in small meshes, 23 of 300 fuzz seeds failed;
  in those inspected, a box lacked a confirmed change at the end. Edits now never wait, and every box announces a template
  over its other links. None of the 300 seeds then lacks a change.
- **Chunks below the safe MTU.** They avoid probes, but are 16 % smaller, and probes cost about as much.

## Bounding the delay of a confirmed template

With the first version, `fuzz --nodes 600` failed `surviving_change` on 7 of 16 seeds. They passed once edits were never
paced and batched templates were announced on all links. The fuzzer has two template names, so it rarely paces a new
template. Three more faults were found by reading, and reproduced with 200 simulated boxes:

| Fault | Fix | Time to the last box, before | After |
|---|---|---|---|
| Advertisements of priority 2 or more starve a new template | Templates lead at least every second batch | over 330 s | 242 s |
| The batcher acknowledges a template and sends no batch | Holders push it after 8 minutes without a batch that has a new template | over 540 s | 480 s |
| An edit overtakes the first revision, so that other boxes cannot roll back | The edit releases that revision | over 60 s | 0.9 s |

"Before" is the test's timeout; the code's only bound was 2 hours. Two options were rejected without a measurement. A fixed
timeout of minutes would flood the whole backlog of a bulk publication, and strict precedence would let that backlog starve
advertisements.

Simulator, building, seed 1, before and after: the busiest five minutes have 332 and 355 control packets/s in `published`,
and 331 and 335 in `publication-burst`. The p99 TTFT is 12.69 and 12.66 s, and 25.74 s in both.

## A second stampede within the window

A trending text bypassed the pacing only while unpaced broadcasts had taken under 27 packets of the window. In 2 of 15 `stampede`
seeds from 101, the second burst's text then came about 17 s late. These seeds are thus no longer untuned for this workload.

| Limit (packets) | p50 TTFT of `burst-60s` | p99 excess of `burst-no-lead` | Busiest five minutes |
| --- | --- | --- | --- |
| 27 | 5.1 | 6.6 | 286 |
| 32 | 7.1 | 6.1 | 286 |
| 64 (chosen) | 2.2 | 25.1 | 286 |

With 64, one seed's `burst-no-lead` was late instead, so one of 45 bursts rather than three. Its cause was not traced.

Of the large fuzz seeds 1000 to 1159, three miss a deadline with 27 (1098, 1136, 1152) and two with 64 (1027, 1098). More seeds have a
catalog delay above 20 s with 64, so the limit does cost margin.

## Bulk publications

1,000 texts of 7,000 random letters, one a second, with 200 boxes. They compress to 3,250 packets per box, so even the whole
flooding limit of 125 packets per box in five minutes would need 2.2 hours. One run per row.

| Version | Time to the last box | Packets per box in five minutes |
| --- | --- | --- |
| 0.5.0 | 12.7 h | About 38, and up to 362 once holders stopped waiting for a batch |
| Four templates per batch, and twice the budget | Stopped | 100 to 380 |
| The same, evenly paced | Stopped | 63 to 255 |
| The same, with a longer fallback delay | Stopped | 81 to 281 |
| **Evenly paced, and a template that overtakes its batch is pushed lazily** | 6.0 h | About 85, at most 114 |

The spikes were floods. A fallback push takes along whatever is pending on its link, so it announced a batch that had just
arrived, and each box that pulled it pushed it at once, ahead of the batch. The last 75 templates get the normal budget.

The test of 20 overlapping publications had passed by luck: over eight link seeds it took 31 to 71 packets, and seven exceeded its 42.
There the second urgent batch was overtaken. Delaying queued publications by 10 s (45 on the test's seed) and postponing earlier
fallbacks alone (35 to 64) did nothing. Giving a closely following publication the long fallback delay, and pacing templates evenly,
gave 23 to 38.

## Open

- A box that restarts can download a withheld template in its freshness check, and then floods it.
- Syncs after restarts are outside the budget: `faults` still has 79 record packets/s, against 86.
- The large regression `joining-boxes-resume-behind-slow-relays` missed its revocation deadline; the other ten passed. In it and nine
  copies with another start order, that deadline was missed 3 times with batches and once without. Keeping joining boxes out of
  the tree, as is now done, gave no such miss (at most 57.5 s of 60), but two late catalogs.
