# H44: Under 802.11s, boxes that boot over 30 s can block the channel for minutes

**Partly fixed.** A model found it in the simulator, while it measured the [quorum read](../quorum-reads.md). 0.7.0 has it too. [H20](H20-power-cut-under-hwmp.md) was checked only with starts within 8 s.

**How it shows.** 597 of 600 boxes start at uniform times within 30 s. From the 9th second on, their first contacts ask for 80 to 150 floods a second, of the 70 that fill the channel.
In most runs the backlog is gone 35 to 55 s after the power returns. In the others, nothing is delivered from about 25 s on, and the floods rise above 250 a second after 45 s.

| Code | Runs | Collapsed |
| --- | --- | --- |
| 0.7.0, whole nodes, no prompts | 1 | 1. A simultaneous start had no violation |
| With the log, no requests | 6 | 1 |
| With the log and requests; reads unpaced, behind a fast response, and paced | 7, 3 and 5 | 2, 1 and 0 |

**Cause.** Retries and pings to neighbors that are out of radio range and off. [The journal entry](../boot-path-discovery.md) has the trace, the fix and its figures.

**Wrong guess.** That boxes took the backlog for a partition, and asked all members. That only follows in the worst runs.

**Open.** The channel is nearly full from 15 to 40 s after the power returns. With a fifth of the boxes off, the mean of the two minutes is 70 floods a second, but requests no longer wait after the first minute.
One run each, with SmolLM2's profile; none had a violation:

| Workload under `hwmp` | TTFT p50 / p90 / max in the first two minutes (s) |
| --- | --- |
| `power-cut`, seed 101 | 0.61 / 2.7 / 14 |
| `staggered_power_cut`, whose prompts all select a published template, with 3 boxes off | 0.47 / 5.8 / 18 |
| The same with 120 off | 0.39 / 4.7 / 23 |

**Tests.** `staggered_boots_with_dead_boxes_cause_few_path_discoveries` has 200 boxes. `staggered_power_cut.py` fails while a prompt waits over 2 s for its quorum read.
