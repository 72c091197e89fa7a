# P102: A fetch reaches 5 of 8 Mbps on a link that reorders packets

**Open.** Found when `link_estimate_is_within_25_percent_under_aggregation_delay_and_jitter` began to fail with an estimate of 5.19 Mbps.

**Cause.** That figure is no transfer's: it is the probe of the neighbor that served nothing, taken before the test changes the link, and the test reads the best neighbor.
The transfers delivered 4.8 to 5.2 Mbps in 32 runs with different start times, at 1.51 to 1.56 times the TTFT's limit. [0.7.0](../link-estimates.md) had the same ratio of 1.5, so its estimate of 6.2 Mbps was probably such a probe too.
Why the probe changed was not traced. The window of 21 packets does not cover the jitter, and QUIC sends the late packets again.

| Change, three runs of each of two cases | Delivered (Mbps) | TTFT over its limit |
| --- | --- | --- |
| None | 4.8 to 5.2 | 1.51 to 1.55 |
| A packet threshold of 21 | 5.0 to 5.3 | 1.51 to 1.54 |
| The same, and a time threshold of 1.5 | Up to 5.4 | 1.46 to 1.48 |
| A window of 30 packets | 5.7 to 6.0 | 1.37 to 1.38 |
| All three | 6.5 to 6.9 | 1.20 to 1.24 |
| Twice the window after an acknowledgement out of order | 5.0 to 6.0 | 1.49 to 1.53 |

The last would leave ordered paths unchanged, but rarely applies, probably because a late packet is declared lost before it is acknowledged.
All three together pass the test. They also change every other transfer: three windows no longer fit a link's queue, and real losses are repaired later. They need a measurement on the reference workloads first.

**Tried on the workloads, and reverted** (the commit "Try a larger block window and later loss detection"). Both thresholds, and a window of up to 31 packets while the round trip is under 80 ms, gave estimates of 6.7 and 7.0 Mbps and passed the test.
But the p99 TTFT of `peak` went from 6.48 and 6.57 s to 6.45 and 6.78 s (seeds 101 and 102), and the p95 of `stampede` from 9.8 to 10.4 s. Those are single runs, and may be noise. 802.11 delivers a link's frames in order, so the workloads count more.
