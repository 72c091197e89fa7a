# H264: Under 802.11s, a power cut soon after many first joins collapses the channel

**Open. Found by** the fuzzer with 600 boxes and `--routing hwmp`, in seed 63010. With free routes, the seed passes.

**How it shows.** 58 boxes first join, in part during a partition, and 62 lose a fifth of their packets. All boxes restart together 145 s after the joins.
320 s later, and 200 s after the last fault, boxes still lack neighbors, members, a revocation and edits. Without the joins there is no violation, nor with the joins and the power cut alone.

**Cause.** A log of the requests to boxes out of range counted each pair at most once in 3 s. About 70 floods a second fill the channel.

| About this many seconds after the start | 1 | 5 | 10 | 20 | 50 |
| --- | --- | --- | --- | --- | --- |
| The searches of the 58 boxes, per second | 80 | 340 | 1,370 | 1,770 | 590 |
| Those of the others | 22 | 49 | 68 | 2,260 | 12,400 |

The new boxes have no stored neighbors, so neither the [local period](H20-power-cut-under-hwmp.md) nor the pacing of first contacts applies to them, and their searches double at once.
Each radio then sends a flood a second for minutes. The other boxes take the flooded channel for a partition, and ask all members too. Boxes with sharing off have no neighbors either; many of those were not tried.

**Tried.** A box without neighbors got the local period too, in which it repeated its first four requests and added a member every 4.5 s. All mesh tests passed.
Their rate stayed between 44 and 450 a second for 12 s. But 23 of them had then heard nobody, so they asked all members, and the channel collapsed as before. It was not kept.
The searches that follow a loss of links have no local period either, and the circuit breaker is off for the first minute. A fix probably needs one limit on new destinations for all of these, which costs the deadlines in sparse partitions.

Seeds 63011 and 63012 have catalogs that are 2 to 36 s late after mass resumptions and power cuts, like [H44](H44-staggered-boot-under-hwmp.md).

**Test.** `test_known_issue[H264]`, which is that seed's first 370 s.
