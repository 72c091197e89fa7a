# H44: Under 802.11s, boxes that boot over 30 s can block the channel for minutes

**Open.** A model found it in the simulator, while it measured the [quorum read](../quorum-reads.md). 0.7.0 has it too. [H20](H20-power-cut-under-hwmp.md) was checked only with starts within 8 s.

**How it shows.** 597 of 600 boxes start at uniform times within 30 s. From the 9th second on, their first contacts ask for 80 to 150 floods a second, of the 70 that fill the channel.
In most runs the backlog is gone 35 to 55 s after the power returns. In the others, nothing is delivered from about 25 s on, and the floods rise above 250 a second after 45 s.

| Code | Runs | Collapsed |
| --- | --- | --- |
| 0.7.0, whole nodes, no prompts | 1 | 1. A simultaneous start had no violation |
| With the log, no requests | 6 | 1 |
| With the log and requests; reads unpaced, behind a fast response, and paced | 7, 3 and 5 | 2, 1 and 0 |

**Likely cause,** not traced. A first contact with a neighbor that has yet to boot floods twice, and teaches nobody a path to it. A box that starts into the resulting backlog hears nobody for 13 s, takes that for a partition, and [asks all members](H33-late-radios-under-hwmp.md).
The rise begins 13 to 25 s after the last starts, which fits.

**Tried.** Making quorum reads wait for a fast response of a direct peer: one of three runs still collapsed. The reads are not the cause, but these few runs do not exclude that unpaced ones make it likelier.

**Not tried.** A longer silence before the search of all members, which would miss the 30 s in which a box behind dead neighbors must catch up. The model's queue of discoveries is unbounded, while that of Linux holds 64, so a real collapse may end after about two minutes.

**Test.** `staggered_power_cut.workload.jsonl` has two late catalogs, but does not collapse.
