# P641 and P421: Catalogs were late among 600 boxes with free routes

**Partly fixed.** Found by the fuzz seeds 1098 and 3003 and by four saved large cases, which had catalogs up to 34 s late. A temporary patch logged every frame with its message type, and showed three causes.

## Six attempts after a start (fixed)

A starting box may send to a peer that it has not heard for [2.5 s in every 12 s](../boot-path-discovery.md). That dropped all but six attempts of its first summary before the deadline.
Five of the six late catalogs that were traced in 1098 and `downloads-starve-the-relays-of-a-slow-half` had lost those on lossy paths, while the channel was at most half full.

The packets of one admission share a path discovery, so they now follow each other after 250 ms, up to ten more than one per second would have been.

| Worst catalog (s), one run each | Before | With this fix |
| --- | --- | --- |
| 1098 | 36.7 | 26.9 |
| `downloads-starve-the-relays-of-a-slow-half` | 64.1 | 23.4 |
| 200 boxes that boot over 30 s under `hwmp`, eight orders, from the last boot | 9.0 to 28.8, with 1,710 to 1,981 floods | 6.8 to 12.5, with 1,688 to 1,833 |

The last row includes the [backpressure](../backpressure.md). Before that, `staggered_boots_with_dead_boxes_cause_few_path_discoveries` failed on one build with this fix and on one without it, which was not traced.

**Cost.** A starting box sends about 18 instead of 6 packets to each distant neighbor that is off.

**Test.** `starting_box_gets_the_summary_of_a_neighbor_that_misses_its_first_ten_packets`.

## The breaker in a sparse partition (fixed)

A box whose eight nearest neighbors were all on the other side received nothing, so its [circuit breaker](P58-outage-of-all-radios.md) dropped the summaries to its other neighbors too. One of those was reachable, and got nothing for 35 s.
The breaker now passes summaries, which the backpressure limits instead. That fits P421's late catalogs within a new partition, whose seeds were not run again.

## A heal on slow links (open)

In `sweeps-after-a-heal-fill-slow-links`, a quarter of the boxes have 0.5 Mbps and lose a fifth of the packets. One partition of 250 s ends in the instant in which another begins, 7 s after an edit.
Pings, summaries, quorum reads and the edit's entries then share the channel, a relay sends one or two frames a second, and its queue takes up to 34 s. Two or three catalogs were up to 5.2 s late in each of three builds.

This is no physical limit. A box sent the same ping five times before the first arrived, and a delta waited 26 s for its turn behind the exchanges with neighbors in the other partition.
Serving recently heard neighbors first would help that delta.

## Results

With both fixes, in one run each:

| Case | Worst catalog (s) |
| --- | --- |
| 1098; 3003 | 23.4; 23.7 |
| `downloads-starve-the-relays-of-a-slow-half` | 23.6 |
| `restart-of-a-third-on-slow-and-lossy-links` | 23.7 |
| `records-and-retries-fill-the-relays` | 16.7 |
| `one-relay-serves-many-slow-boxes`; its copy of [P43](P43-late-catalogs-in-saved-cases.md) | 29.8; 18.7 |
| `sweeps-after-a-heal-fill-slow-links` | **33.7** |

Twenty new seeds of 600 boxes ran on three builds during this work, seven of them before the breaker's change. Their worst catalogs took 11.2 to 26.1 s. Seed 98300 had late signatures, on a build without the fixes for those.
With those fixes, 8 further seeds from 98400 on had no violation.
