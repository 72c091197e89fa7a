# Neighbor discovery

**Problem.** 600 boxes must each find their 24 nearest peers and the goodput to them, without the
topology and without 180,000 pairwise measurements. All of them may do so at the same time.

All figures come from `crates/kvmesh-node/tests/catalog/scale.rs`, one seed, which compares the
result with the simulator's true path airtimes.

| Version | Topology | 8 nearest found | Median goodput / true | Median position / true | Silent after |
| --- | --- | --- | --- | --- | --- |
| 04799e0: search whenever the member list pauses for a moment | `flat` | 4 boxes had no neighbor, median 10 | | | never |
| fb5cfb8: fixed pacing, trains of 6, landmarks probed directly | `building` | 77 % | 0.13 | 0.02 | 7 min |
| 1034ff2: adaptive pacing, trains of 3, Bellman-Ford positions | `building` | 95 % | 1.01 | 1.09 | 18 min |
| Further rounds while the nearest peers still change | `building` | 99 % | 1.01 | 1.10 | 18 min |

The rows differ in more than one setting: the first started all boxes at once on uniform 8 Mbps
links, and the second one per 250 ms, each joining through its predecessor.

## What failed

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

## Not tried

Vivaldi coordinates need continuous samples, which an idle mesh does not have. Neighbor counts other
than 24 were not compared here.
