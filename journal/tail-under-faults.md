# The tail under failures

Simulator, stand-in engine, `faults-building`. "p99" is p99 excess TTFT in seconds, pooled over 8 seeds of about 9,300 prompts. It moves by about 0.5 with
any change of timing, so the tables also have the root mean square (RMS) and the number of prompts above 15 s. The target allows 93 of those.

## Problem

0.5.0 had a p99 of 18.1 on seeds 1 to 8, and 19.6 on seeds 9 to 16, against a target of 15. With 1 GB (`faults-default-cache`) it had 9.1, against 8.

## The slowest 1 %, and an oracle

A temporary build logged every lookup and transfer. For each prompt, an oracle took the blocks that were on any live and reachable box at that moment,
and fetched each from its best holder at the idle rate of that path. It ignores contention, attestation and undetected damage, and lets a degraded link
deliver 19 tokens/s instead of about 11, so it is a lower bound.

| Situation of the prompt, first match | Prompts | Slowest 1 % in 0.5.0 | Above 15 s: 0.5.0 | Now | Oracle |
| --- | --- | --- | --- | --- | --- |
| Its box changed model or tokenizer | 167 | 2 | 4 | 5 | 4 |
| Its box's links are degraded | 343 | 30 | 48 | 39 | 23 |
| Its box was wiped | 293 | 4 | 14 | 6 | 1 |
| Its box has damaged blocks | 851 | 14 | 32 | 13 | 0 |
| At most one other box used the template | 126 | 0 | 3 | 3 | 0 |
| During the partition | 1,291 | 14 | 34 | 10 | 0 |
| While 120 to 160 boxes are down | 1,807 | 12 | 23 | 10 | 0 |
| After other boxes' links degraded | 2,768 | 14 | 45 | 13 | 0 |
| Other | 1,655 | 3 | 7 | 1 | 0 |

The oracle's p99 is 10.2, and 12.0 with neighbors only. So the copies existed, and the fetch failed to get them. About 60 logs from the tail showed five causes:

1. **One slow holder paused the fetch for 8 s.** It counted as three failures, and the [backoff against full queues](slow-transfers.md) applied to all holders.
   Two dead ones cost 4 s more. A dead holder was even retried before a live one at 60 % of its rate.
2. **A degraded link slows its whole neighborhood.** Radios take turns by frames, and a frame at 0.5 Mbps takes 24 ms. Transfers beside it got 10 to 20 % of their
   rate, and then excluded their own healthy holder as slow. A neighbor's estimate still showed its old rate, so it was often the first choice.
3. **Dead holders used up the three contacts,** of every block in the planned request.
4. **A verifier that changed its fingerprint no longer qualified,** so all holders of its templates answered that they lacked the blocks. 20 of 600 boxes change, which
   hits about 7 of 200 templates for the rest of the run.
5. **A damaged block was found only when the engine reached it,** after the fetch had ended, and each was computed. With 1 GB, such boxes had 67 of the slowest 93.

I had expected neighbor sets that are not refilled to matter. They did only for wiped boxes in the first seconds after their start.

## Changes

Seeds 1 to 8. Each row builds on the one above, and on other work that landed meanwhile.

| Change | p99 | RMS | Above 15 s |
| --- | --- | --- | --- |
| 0.5.0 | 18.1 | 5.19 | 210 |
| The next holder at once; a signature outlasts its signer's change of model; early reads of cached blocks | 17.3 | 4.98 | 155 |
| A predicted distant rate is at least a fifth of a typical neighbor's | 17.7 | 4.90 | 150 |
| Lost: cancel a transfer whose first 250 ms are slow, and connect within 0.5 s (`21f1613`) | 17.4 | 5.00 | 150 |
| **Instead, check the link before the transfer** | **15.4** | **4.70** | **100** |

- **Sampling the first packets** found a degraded holder in 0.5 s, but the holder had queued its window by then. The next transfers, from healthy holders, looked slow
  for one or two seconds, and were cancelled too. In a mesh of four boxes, one degraded holder cost 2.7 s.
- **The link check** sends one large probe before the first transfer from a neighbor, unless no other holder is known. If two are slow, it sends small ones: contention
  and latency delay both alike, and a low rate only the large. A degraded holder now costs 0.1 s, and a dead one 0.3 s. A silent holder gets a plain attempt in the next round,
  so a busy box loses no fetch for good. The checks add 2 control packets/s at the peak.
- **Contacts.** An attempt that sends no request counts for the first block only. The lookups of the other blocks then avoid that holder, and have not contacted it.
- **Backoff** begins with the third failed transfer in a row, or the second slow one. Link checks do not count.
- **Early reads.** If a prompt has a gap, its cached blocks behind the gap are read at once. A scrub of the whole store was not built: most boxes with 1 GB never upload, so
  the prompt itself is the first to find the damage.
- **The floor on distant rates** follows from the [measured paths](tail-roofline.md#what-a-transfer-costs): 21 to 26 tokens/s where 9 to 16 were predicted. Its gain is within the noise.

| Workload | 0.5.0 | Now |
| --- | --- | --- |
| `faults-building`, seeds 9 to 16, first run | 19.6 | 17.6 |
| `faults-default-cache-building`, before the link check | 9.1 | 4.6 |
| `peak-building` | 11.1 | 11.0 |
| `peak-building`, `no-replication` | 21.8 | 21.8 |

On the held-out seeds 101 to 116, at `bcbd64f`, no run had a violation:

| Workload | p99 (range of the seeds) | Target | Control packets/s (range) |
| --- | --- | --- | --- |
| `faults-building` | 16.4 (14.0 to 20.0), from 20.3 | 15 | 247 (229 to 265) |
| `faults-default-cache-building` | 4.2 (3.4 to 4.8) | 8 | 249 (194 to 295) |
| `peak-building` | 11.6 (9.6 to 13.3), from 11.8 | 10 | 55 |

## What remains

The target of 15 is missed. 105 of the slowest 185 prompts of seeds 1 to 16 are on a degraded box, and even the oracle has 62 prompts of such boxes above 15 s. Such a box could fetch
about 11 tokens/s, which would shorten its wait by a fifth and slow every transfer around it tenfold. That was not tried. Only its own copies can help it more, and its
planner still counts on its neighbors, because nothing measures an idle link again. Most other slow prompts share the channel with another transfer, as at the peak.
