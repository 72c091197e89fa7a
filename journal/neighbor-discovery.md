# Neighbor discovery

**Problem.** 600 boxes must each find their 24 nearest peers and the goodput to them, without the
topology and without 180,000 pairwise measurements. All of them may do so at the same time.

## The first design

These figures come from `crates/kvmesh-node/tests/catalog/scale.rs`, one seed, which compares the
result with the simulator's true path airtimes.

| Version | Topology | 8 nearest found | Median goodput / true | Median position / true | Silent after |
| --- | --- | --- | --- | --- | --- |
| 04799e0: search whenever the member list pauses for a moment | `flat` | 4 boxes had no neighbor, median 10 | | | never |
| fb5cfb8: fixed pacing, trains of 6, landmarks probed directly | `building` | 77 % | 0.13 | 0.02 | 7 min |
| 1034ff2: adaptive pacing, trains of 3, Bellman-Ford positions | `building` | 95 % | 1.01 | 1.09 | 18 min |
| Further rounds while the nearest peers still change | `building` | 99 % | 1.01 | 1.10 | 18 min |

The rows differ in more than one setting: the first started all boxes at once on uniform 8 Mbps
links, and the second one per 250 ms, each joining through its predecessor.

### What failed

- **Probes measured each other.** I estimated 12 concurrent frames in the six buildings, and planned
  for 28 % utilization. Traffic leveled off at 2.4 MB/s, about 6 concurrent frames, and the best of 5
  samples is worthless when every sample queues. The estimates were 8 times too low, yet the
  neighbor sets looked plausible. Only the comparison with the true topology showed it.
- **The 5-minute target.** Accurate measurements in `building` need an idle channel, and so more
  time. Pacing now follows the share of sample pairs that disagree. `flat` takes 3 minutes, and
  `building` gives every box neighbors within 10 and is silent after 18. Placement uses the estimates
  for the box's whole life, so accuracy won.
- **Probing landmarks.** Each probe paid for about 8 hops and ended in the queue around a landmark.
  Summing measured neighbor paths needs only small one-hop messages. It also needs no landmark to
  be up once its distances are known.
- **Following lists in `flat`.** With no geometry, lists name the peers that most boxes have already
  measured, so everyone proposed to the same full boxes. A listed peer is now probed only if its
  bound beats a typical random member. In `flat` that is rare, and the search is a random sample.
- **Searching during the join.** The first boxes searched among themselves while join traffic
  saturated the mesh. A search now waits for a stable member list.

## Boxes without neighbors (0.3.0)

**Problem.** `has_neighbors` failed in seeds 1, 7, 21, 34 and 47 of the first 60 with 600 nodes. A temporary patch
listed, every 5 s after the last fault, each box without a neighbor of its model, with its member count
and its number of measured peers. The causes without evidence came from reading the code.
Each test is in `kvmesh-node/tests/catalog/joining.rs` and fails on 9d34288.

| Cause | Evidence | Fix | Test |
| --- | --- | --- | --- |
| Proposals waited for the whole search, and a lone joiner was paced as if all 600 searched | Seed 7: 18 peers measured after 200 s, at 5 to 10 s each | Start at the fastest pace, and slow down when other boxes' probes arrive | `lone_joiner_searches...` |
| The search waited for the whole member list | Seed 1: 31 joiners got 1 to 3 records a second until 160 s after the heal | The fallback link, which waits for nothing but 30 s | `joiner_gets_a_neighbor_while_it_downloads...` |
| A probe times out after 0.7 s, so a congested box measured nobody, and proposed only to measured peers | Seed 1 with a fallback that probed first: 0 or 1 peers measured after 75 s | The fallback uses a placeholder measurement | `...although_every_probe_times_out` |
| A box with a rare model tried each matching member once per process | | The fallback retries after 1/32 of the outage | `...during_a_partition_link_after_it` |
| A matching peer more than 4 times as distant as the others was refused for good | | 3 slots for matching peers at any distance | `few_boxes_with_one_model...` |
| A search that began with under 49 known members had no limit, and followed lists once the rest arrived | 240 to 350 probes and 10 to 15 minutes, in 5 of 600 boxes. That was the tail of every formation | It measures only the members that it began with | `search_that_begins_with_a_partial...` |
| An `Unlink` lost in a partition left a one-sided pair | 32 of 300 small seeds, for up to 1,172 s | It is repeated for 13 minutes | `neighbor_that_is_replaced...` |

My first fallback waited for a stable member list too, to spare a new mesh. Seed 1 showed that this wait was itself
a cause. In a new mesh the fallback now costs 5,000 to 15,000 packets, and gives two thirds of the boxes a neighbor within 2 minutes.
Telling the mesh that such a neighbor is nearby cost another 40,000, so unmeasured neighbors carry no records.

Joiners then still lost their only link now and then, because a joiner with a cheaper path replaced another one although
a reserve slot was free. Filling the reserve first changed the last moment at which a box lacked a matching neighbor, in seconds
after the last fault, from 60, 45, 80, 40 and 85 to 35, 70, 50, 40 and 40 in seeds 1, 7, 21, 24 and 34. On that code, seeds 1, 7 and
20 to 59 all pass `has_neighbors`. The latest is seed 39 with 90 s, of the 200 that the check allows.

Seed 1 also needed [congestion control](summary-retries.md). Without it, 10 and 16 joiners in two runs had no neighbor at
the end, with timeouts of 3 s and 16 s for a proposal. The price of the fallback is that its neighbor can be 16 hops away,
and such a pair's catalog is the first to be late on a saturated channel.

The audit found a pair in a mesh of 12 that stayed unlinked for good, with free slots at both ends: a proposal that times out
counts as a refusal, and only an isolated box searched again. Where every member has a slot, a box now repeats its
search until it has them all, and answers a former neighbor with `RepeatLink`. Both tests named `...small_mesh...` fail without that.
On 5d5250b, which has it, seeds 0 to 19 of 600 nodes pass every check, and the latest box without a matching neighbor is at 40 s.

## The packets of a new mesh (0.3.0)

600 boxes start at once in `building`. A temporary patch counted packets by message type, responses included,
for 20 minutes of `kvmesh-lab simulate`. Seed 1; seeds 2 to 8 of 0.2.0 had 864,000 to 891,000 in total.

| Thousands of packets | 0.2.0 | Now | Minimum | Per pair or box in the minimum |
| --- | --- | --- | --- | --- |
| Small probes: the sample, and handshakes | 58 | 14 | 14 | 12 per box |
| Full-size probes and trains | 216 | 150 | 43 | One probe and one train for each of 7,100 pairs |
| Lists | 67 | 34 | 4 | 3 per box |
| Links and unlinks | 42 | 47 | 14 | One proposal per pair |
| Distances | 109 | 38 | 14 | One in each direction |
| **Discovery** | **492** | **284** | **89** | |
| First summaries | 17 | 21 | 14 | One exchange per pair |
| The member list, which is not discovery | 342 | 345 | 85 | 115 MB in full packets, without requests |

The minimum assumes that a box guesses its neighbors without error and that no sample meets contention. The member
list makes the 1,700 to 1,900 packets/s of the first three minutes. It is pulled 4 records at a time, and 96 of a
record's 320 bytes are the same for all boxes of one invitation. I left it, because old boxes must understand it.

| Seconds from the start | 0.2.0, seeds 1 to 8 | Now, seeds 1 to 3 |
| --- | --- | --- |
| Every box has a neighbor | 719 to 962 | 273 to 289, when the last box has joined |
| Every box has 8 | 828 to 1,402 | 459 to 493 |
| Every box has settled | 1,063 to over 1,500 | 739 to 807 |

Quality is the sum of the true rates to a box's neighbors, as a mean over the boxes: 7.59 to 7.68 before, and 7.56 to
7.59 now. The worst box had 0.3 to 1.9 before, and has 2.1 to 4.3 now. The share of the 8 nearest fell from 98.8 % to 97.4 %.

| p99 excess TTFT (s), with only this module changed | 0.2.0 | Now | Single seeds |
| --- | --- | --- | --- |
| `peak-building`, seeds 1 to 8 | 13.19 | 13.01; 13.20 one version earlier | From 1.1 better to 2.0 worse |
| `peak-flat`, seeds 1 to 4 | 8.70 | 8.32 | From 0.8 better to 0.1 worse |
| `faults-building`, seeds 1 to 4 | 19.19 | 18.45 | From 2.0 better to 1.5 worse |

These differences are within the noise. `faults-building` sent 213 control packets/s instead of 220.

The tables are from before congestion control and the later changes to records. With them, the whole formation takes
711,000 packets instead of 661,000, and as long. On 41 separate machines, discovery took 253,000 packets instead of 490,000,
and fell silent after 7 minutes instead of 23.

Each row below is one run of seed 1 that differs from a common version in one setting, mostly. Runs of equal code differ by
about 15,000 packets, mostly in distances and pushes, so I read each from its own message type.

| Option | Result | Decision |
| --- | --- | --- |
| The first probe fills the handshake | 44,000 fewer small probes | Kept. A slow processor adds its key exchange to that sample, so a peer that refuses is measured again: 7,000 packets, and a quality of 7.59 instead of 7.53 |
| A second sample only above 100 %, 90 % or 75 % of the bound | 75 % costs 24,000 more probes than 90 %, for 7.61 instead of 7.59 | 90 % |
| Read a new peer's list, and tell it the measurement, if it ranks among 48, 24, 12, 6 or 3 | 81, 69, 43, 33 and 27 thousand list packets. Quality was best at 6 | 6. I had expected sharing to save probes for free, but a shared bad sample stops the other end from taking a good one |
| Order candidates by a mix of the lower and the upper bound | No fewer probes; worse quality if used to the end | Dropped |
| Re-read 1 list per round instead of 3; a sample of 6 instead of 12 | Quality 7.41 and 7.40 instead of 7.46 | 2 lists, and 12 |
| Search once the list grows by under 1 % | Searches ran during the downloads: 10,000 more probes | Dropped |
| Pacing 1.7 or 0.65 times as long | Settled 270 s later; or 27,000 more probes, for 20 s | Unchanged |
| Distances to one neighbor at a time, every 1, 1.7 or 4 intervals | 50, 40 and 39 thousand; 4 adds three minutes | 1.7 |
| A threshold of 6 % + 1 ms for distances | The lowest predictions fell from 0.90 to 0.82 of the true rate | 3 % and a third of the nearest hop |

On separate machines, 2 ms of jitter read as contention and pinned 0.2.0 at its slowest pace. Only a gap of over a
quarter of the round trip slows a box down now. With 0 to 4 ms of jitter on every packet, `flat` settles after 422 s
instead of 365 s. Jitter still lowers the goodput estimates, to 0.6 of the true value there.

## Margins over link seeds (0.4.0)

**Problem.** With 24 link seeds, a new mesh of 100 boxes exceeded its 70,000 packets in 8 on 0.3.0. After the
[new join schedule](lossy-joins.md) it did in 2, while a lone joiner missed its 20 s in 7, and a goodput estimate was too low in 8.
Probes were 31,000 of the packets, and nearly half of them repeated a sample. The member list's pulls were at their minimum.
Pacing was proportional to the member count, so 100 boxes probed six times as often as 600 in equally dense radio cells.

Means of 14 seeds. The five options after the first row each change one setting of it. These six rows include the short timeouts
and samples described below, which the later rows restrict.

| Option | Packets | 8 nearest found | Goodput / true, p5 | Settled after |
| --- | --- | --- | --- | --- |
| None | 70,100 | 98.2 % | 0.76 | 189 s |
| Two samples of a probe instead of three | 65,800 | 97.6 % | 0.75 | 181 s |
| A bound for trains that is 10 % longer | 68,000 | 98.2 % | 0.72 | 180 s |
| Three samples of a train instead of six | 68,000 | 98.1 % | 0.71 | 185 s |
| No second sample of a peer that is near enough anyway | 70,200 | 96.8 % | 0.75 | 190 s |
| Distances every 4 intervals | 68,800 | 98.1 % | 0.77 | 242 s |
| Concurrent searches 2.5 times as slow | 62,600 | 98.2 % | 0.85 | 282 s |
| **That, two samples and the longer bound; 24 seeds** | 58,800 | 98.3 % | 0.84 | 248 s |
| 0.3.0; 24 seeds | 69,200 | 98.1 % | 0.76 | 192 s |

The worst seed has 63,500 packets. The slowdown is the square root of 600 over the member count, so 600 boxes keep their pace. In two
seeds they sent 718,000 and 705,000 packets instead of 714,000 and 710,000, and found 98.2 and 97.2 % instead of 97.7 and 97.4 %.

A lone joiner now proposes as soon as its search has arrived among its nearest peers, gives a lost probe 0.15 s, and does not wait for lost
requests in its sample of members. Its worst of 42 seeds takes 17.5 s; it was 30.5 s of 21. The last two changes hurt where many boxes are active: short timeouts
added 1,500 packets to the mesh of 100, and short samples 30,000 to a join of 600. So both apply only to a box that is alone. A mesh of up to 25 takes two
samples of every train, because its first summaries collide with them.

`boxes_that_change_their_model_find_each_other_without_a_search` still fails with 1 of the 24 seeds, and did with 2 before. In the runs that
I looked at, the box had one measurement more than expected, which is no search. I did not trace where it came from.

## Idle traffic

`idle-building` on 0.2.0 sent 1.2 to 5.8 packets/s in seeds 1 to 8, and none was discovery. Digest comparisons took 1.0,
the repairs that they triggered 0.1 to 2.8, and copies that were still being computed after the last prompt up to 2.4.

A mesh on machines once sent 1,800 packets in its 19th minute, after four silent ones. Its workload, generated again
with the default seed, has the second use of a template at 1,130 s, which publishes an advertisement. In the simulator
that minute has 1,746 pushes: more than the usual 1,100 to 1,350, as links that were silent for 15 minutes ask for
acknowledgments. The run's own records were not kept, so this is a match and not a trace.

## Not tried

Vivaldi coordinates need continuous samples, which an idle mesh does not have. Neighbor counts other
than 24 were not compared here. Proposals after each round of a search would give a new mesh its neighbors two minutes
sooner, at about 10 packets for each link that is replaced.
