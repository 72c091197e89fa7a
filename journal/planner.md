# One planner for all templates

Figures are from the simulator with 600 boxes on `building` and the stand-in, unless stated. "p99" is p99 excess TTFT in
seconds. Tuning used seeds 1 to 6; docs/performance.md uses seeds from 101. With four seeds, differences under about 0.7 s
are noise. Waits also cluster at whole blocks: 12.07 s is two computed blocks.

## Problem

With the default 1 GB, every box has room for the whole library (170,000 tokens), and 4,000 s of idle time compute it. Yet p99
was 11 s, as with 48 MB, because a box looked at a template only when its advertisement arrived. Published templates had no
counts, hints or values, and waited 32 s.

## The roofline is packets

A box must get 190 texts and save 700 MB within the three hours of the history. One delta is 48 packets.

| Design | Packets per box | Packets/s in the mesh |
| --- | --- | --- |
| One delta per template, two packets per text chunk | 10,400 | 540 |
| One delta per 28 MiB | 2,500 | 130 |
| That, and one request per text | 2,000 | 105 |

So copies wait in memory, where they already serve their own box, and one token bucket per box paces texts and deltas.

## Steps

Each row adds to the one above. Seeds 1 to 4; control packets/s at the peak in parentheses.

| Change | `default-cache` | `peak` | `published` |
| --- | --- | --- | --- |
| Attestation, which advertises at the first use | 9.8 (173) | about 12.4 (63) | 22.8 (24) |
| The planner, groups, larger bursts of compute and writes, one path for published templates | 0.36 (147) | 12.5 (44) | 12.1 (26; 3 seeds) |
| A text's chunks follow one request; cost `wait^3`; distant rate halved | 0.28 (101) | 12.1 (47) | |

The parts of the second row were not measured one by one. In the third, only the first part can matter with 1 GB.

The budget is near a cliff. With 100 packets/s instead of 125, the caches are not full at the peak, and `default-cache` has 3.3
(3 seeds). That would have brought `peak`'s busiest five minutes from 265 to 242 packets/s. We chose the p99.

## The cost of a wait, with 48 MB

Each row is one change from `wait^3`, on `peak`.

| Change | p99 |
| --- | --- |
| None | 12.1 |
| `wait^5` (chosen: it has no scale to fit) | 11.5 |
| A logistic step at 12 s; at 10 s | 11.3; 14.0, with a seed at 30, because hopeless templates are given up |
| Neighbors' rates to an existing holder spread by -50 and +25 % | 14.0 |
| Less hysteresis (1.7 and 1.3 instead of 2.5 and 2), smaller copies | 12.1, at 57 packets/s instead of 47 |
| Counts advertised at 4.5 times instead of 2.4, with a larger prior | 12.1 |

I expected the spread to help, since it is the truer model. It makes second copies look useful, and flash only suffices for first
ones. That suggested the opposite: assuming that a holder is as near to the neighbors as to this box gave 11.3 against 11.9
for 0.85 of that rate (6 seeds), so the factor was removed. Shorter or longer stages changed nothing.

[tail-roofline.md](tail-roofline.md) puts perfect knowledge at 9.9. What remains is 2,000-token templates from a middling
neighbor, contention, and rare templates of which a neighborhood holds only the last block.
[first-copies.md](first-copies.md) has placement by hash rank, stripes and erasure codes, and the later packet budget.

## A regression on `flat`, and a wrong diagnosis

`peak-flat` went from 8.1 to 13.9. I blamed the rule by which transfers yield, because the tail stood at exactly 12.07 s. It was two
blocks that nobody held: every neighborhood kept the back of a rare template, and counted on a distant holder for the rest.

| Change | `peak-flat` | `peak-building` |
| --- | --- | --- |
| None | 13.9 | 11.9 |
| Name holders of the back half | 12.1 | 11.3 |
| Instead, a user keeps its whole copy of a rare template, valued by `1 / count^2` | 9.5 | 12.1 |
| By `1 / count`, and distant holders at their full rate | 8.3 | 12.1 |
| That at 0.4 times the value, and holders of the last 72 % are named (chosen) | 8.3 | 11.0 |
| The same at 0.12 times the value | 9.0 | 11.7 |

## Edits of a base

Pacing the advertisements ([record-broadcast.md](record-broadcast.md)) raised `house-update` to about 23, because copies waited for the
advertisements of the new keys. A box that has a template's text now derives that advertisement itself, and asks the verifier for
the signature afterwards: 14.1, with 307 packets/s in the busiest five minutes instead of 644 without pacing.
A burst of one more delta gave 14.3 at 411, and nothing on `cold-start` (21.3 against 20.6), so the bucket has none.

`cold-start` did not improve with shorter stages either (20.3 against 21.3). The likely cause is a template's second user, who comes
before its neighborhood has a copy: about 130 templates appear in 15 minutes, and a box may save four times in that period.

## Other findings

- A failed copy was planned and charged again at every review, which used up its advertiser's share. Attempts now back off.
- Reviewing 2,000 templates every few minutes made `long-tail` take 37 minutes to simulate. A review now samples 256.
- The constants that encoded the stand-in's size or a target are gone, but the planner has dimensionless ones of its own, from the sweeps above.

## Against 0.4.0, on untuned seeds

Seeds 101 to 116, or 101 to 108 for 0.4.0 where marked. The profile of 0.4.0 has `f16` state.

| Workload | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| `default-cache`; with the profile | 10.95; 31.6 | 0.28; 2.72 |
| `peak`; with the profile | 13.0; 44.9 | 11.8; 9.7 |
| `peak` with `no-replication` | 23.2 (8 seeds) | 23.7 |
| `peak-flat` | 9.1 (8) | 8.5 |
| `published` | 31.9 (8) | 12.1 |
| `scale` | 18.1 (8) | 16.6 |
| `house-update` | 13.6 (8) | 13.8 |
| `faults` | 20.6 (8) | 20.3 |
| `cold-start` | 19.8 (8) | **23.3** |

Real processes of 0.4.0 and of a build with the planner also ran alternately on one 8 vCPU VM: 60 boxes with 1 GB, 60 templates and 107 prompts.

| Run | 0.4.0: TTFT p50 / p95 / p99 | p99 excess | Planner: TTFT p50 / p95 / p99 | p99 excess |
| --- | --- | --- | --- | --- |
| 1 | 0.7 / 15.2 / 21.0 | 8.2 | 0.7 / 2.5 / 23.6 | 0.29 |
| 2 | 0.7 / 15.2 / 21.0 | 9.8 | 0.7 / 2.4 / 23.7 | 0.28 |
| 3 | 0.7 / 15.2 / 21.0 | 10.3 | 0.7 / 2.5 / 23.8 | 0.27 |

The raw p99 is the second slowest prompt, and is 2.6 s worse. We did not trace why.

## Real processes

Version 0.5.0. These figures are from `kvmesh-lab run` with 600 processes, the stand-in and seed 101, on a 32 vCPU AMD EPYC VM under other load. No promise was violated.

| Workload | TTFT p50 / p95 / p99 | Simulated | p99 excess | Simulated | Control packets/s | Simulated | Peak RSS |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 0.9 / 10.7 / 14.6 | 0.9 / 9.7 / 14.4 | 13.2 | 12.7 | 107 | 62 | 68 MB |
| `published` | 0.8 / 8.4 / 11.6 | 0.8 / 8.3 / 11.8 | 10.9 | 11.1 | 118 | 14 | 73 MB |

Restarting all simulated boxes just before the peak, as `run` does, [explains most of the extra packets](control-plane.md) on `peak`, and half on `published`.

## Real processes of 0.6.0

`f12f75b` replayed seed 101 of `published` on 600 processes, on the same kind of VM, beside 18 simulations. All 1,236 answers were right, and no promise was violated.
The relay's delay was at most 21 ms, and a node's peak RSS was 64 MB.

| | TTFT p50 / p95 / p99 | p99 excess | Control packets/s |
| --- | --- | --- | --- |
| Real processes | 0.8 / 9.0 / 12.7 | 12.1 | 58 |
| Simulated | 0.8 / 9.3 / 12.7 | 12.1 | 17 |

`c481463` (0.4.0) and `f12f75b` also ran alternately on an otherwise idle 32 vCPU VM, each under its own lab. The workload has 100 boxes with 1 GB, 50 templates,
16 prompts of history per box, and 110 prompts in 180 s (seed 11). No run had a violation.

| Three runs each | TTFT p50 / p95 / p99 | p99 excess | Control packets/s | Airtime (s/s) | Peak RSS (MB) |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 0.62 / 1.40 / 2.66 | 0.28, 0.28, 0.25 | 50, 46, 53 | 0.060, 0.057, 0.065 | 28, 29, 28 |
| 0.6.0 | 0.60 / 1.34 / 1.67 | 0.12, 0.12, 0.12 | 14, 11, 11 | 0.012, 0.010, 0.011 | **43, 37, 36** |

With only 50 templates, this case is easy for both releases, and its p99 is the second slowest prompt. It shows the lower traffic, but says little about the tail.
