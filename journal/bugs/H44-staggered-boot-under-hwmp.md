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

**Backpressure does not change this.** The channel is full of floods for boxes that have yet to boot, and each box has sent its share before its [backoff](../backpressure.md) exceeds the 12 s between admissions.
A traced request took 3 to 4 s across the building. The wait for the read in `staggered_power_cut`, with a history of 200 s, as p90 / maximum in seconds, one run each:

| Seed | Without the budget | With it | With it, and `WITNESS_COUNT` at 0 |
| --- | --- | --- | --- |
| 1 | 3.4 / 9.8 | 4.1 / 11.1 | 3.5 / 10.1 |
| 2 | 9.6 / 26.5 | 10.2 / 30.4 | 9.6 / 25.7 |
| 3 | 5.6 / 26.3 | 5.7 / 27.5 | 6.2 / 24.6 |
| 4 | 3.2 / 20.3 | 3.4 / 23.1 | 3.6 / 15.7 |

The witnesses cost 0.1 s at the mean of the p90, and 4 s at that of the maximum. Seed 3 had a p90 of 5.4 to 8.0 s on four builds that differed only in the rules of backpressure.
So the rise of 0.5 to 2.2 s [since 0.8.0](../quorum-evidence.md#the-wait-after-a-power-cut) is within the variation between any two builds, and not the witnesses'.

`power-cut` now has a TTFT p50 / p90 / maximum of 0.53 / 1.4 / 16 s with seed 301, and 0.61 / 5.1 / 20 s with 302. Pooled, that is 0.56 / 2.3 / 20 s, against 0.6 / 1.8 / 22 s on three other seeds of 0.8.0.

The script's 2 s cannot be met by its first prompts, which arrive 2 s after the first boot, when no quorum runs. Those after the last boot still wait up to 9 s, which no physical limit forces.

**Tests.** `staggered_boots_with_dead_boxes_cause_few_path_discoveries` has 200 boxes. `staggered_power_cut.py` fails while a prompt waits over 2 s for its quorum read.
