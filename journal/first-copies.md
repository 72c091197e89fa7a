# First copies, and one budget for all control traffic

Figures are from the simulator with 600 boxes on `building` and the stand-in. "p99" is p99 excess TTFT in seconds, pooled over seeds 1 to 8;
a second figure after a semicolon is for seeds 11 to 18. "Maximum" is the control packets/s of any seed's busiest five minutes. Any change of
timing moves `peak`'s p99 by about 0.4: three builds with the planner of 0.5.0 gave 11.1, 11.8 and 12.1.

## Problem

`cold-start` had a p99 of 20.3; 26.0, and its tail was the second to eighth users of a template, who fetched half of it from a distant box.
A neighborhood learned of a copy only by a delta, which costs 48 packets, so a box could afford one every 230 s. New templates
appeared faster than that. The maximum was also above its budget of 250 in every workload, because only deltas and texts were paced.

## An elected copy, announced to the rendezvous box

A box makes the first copy if it has the lowest hash rank among its nearest neighbors. That needs no messages, so it starts at once.
It reports the copy to the rendezvous box in two packets, and serves it from memory until its group is saved. The other boxes wait half a delta
interval longer than before. The planner's values still decide whether the copy is worth making, and what stays.

| `cold-start`, with the pacing of 0.5.0 | p99 | Maximum |
| --- | --- | --- |
| No election | 20.3 | 308 |
| Among 12 neighbors | 16.6 | 322 |
| Among 24, and the others do not wait | 16.9 | 325 |
| Among 16 for the median length, and fewer for longer texts | 16.6 | 310 |

With the pacing below, 8, 12 and 20 competitors all gave 17.0, and 24 for every length gave 18.1. We chose 20, scaled by length.
`peak` and `house-update` did not change: their templates are old, or only their earlier holders know the new version.

## Signatures before trending templates

On seeds 11 to 18, `cold-start` still had 22.2. One trace showed holders answering "missing" 150 s after a template's first use.
In a new mesh, the most popular templates are all trending. Each occupied every box for up to 45 s, and interrupted the verifiers of all other
templates. A trending copy serves one box and a signature serves all, so signatures now go first: 16.2; 20.7. That pair of runs also
had a slightly higher packet budget. After a hinted holder lacks a block, a prompt no longer asks it for each earlier one.

What remains is the pipeline for a long template: 45 s for the verifier, up to minutes for the advertisement's batch, and 45 s for the copy.
Advertising before the signature would overlap the two computations. It was not built, because the signature would need a second advertisement.

## The budget

A box now also charges the control packets that nothing paces (records, lookups, reports), as its transport counts them.

| Rate, weight of unpaced packets, jitter in delta intervals | `cold-start` | `house-update` | `default-cache` |
| --- | --- | --- | --- |
| 125, 0, none (0.5.0) | 20.3 at 300 | 14.1 at 338 | 0.28 at 293 |
| 180, 1, none | 17.1 at 324 | 14.0 at 351 | 0.26 at 306 |
| 160, 1, 1 | 16.9 at 276 | 14.3 at 280 | 0.27 at 235 |
| 160, 1, 2 | 16.0 at 252 | 13.3 at 260 | **2.41** at 220 |
| 160, 1.6, 2 only for a box at rest | 16.9 at 236 | 13.5 at 243 | **2.32; 2.44** at 212 |
| 175, 1.6, the same | 16.2 at 234 (with signatures first) | 13.8 at 252 | 0.28; 1.32 at 217 |
| 190, 2, the same | 16.2 at 246 | 13.6 at 245 | 0.28; 0.80 at 222 |
| 200, 2, the same, with signatures first | 21.1 at 253 (seeds 11 to 18) | 13.9 at 257 | 0.28 at 220 (seeds 11 to 18) |

Each cell is the p99 and the maximum. We chose 205 and 2.3, which leaves a filling cache the packets of the last row and a burst fewer; docs/performance.md has its figures.

- I expected the charge alone to bound the maximum. It did nothing: in a quiet mesh every box has no debt, so all spend one delta at once,
  which is 96 packets/s over five minutes. The jitter removes that, and costs no latency now that first copies do not wait for deltas.
- Jitter before every delta slowed the filling of large caches, which is near a cliff. It now grows with the time since the last delta.
- Making elected copies wait for the budget too lowered the maximum by 7 and changed no p99. It was not kept.
- Still above 250: ten edits in an hour (317), bursts of publications (306 to 354) and `faults` (377). Their excess is records, reports and retries, which no planner delays.
- `idle` has 10 to 14 packets/s against 5. It starts a minute after the last prompt, while staged groups are still being saved.

## The advertiser keeps a complete copy

Neighborhoods keep only the back of a rare template, and count on a distant holder for the front. Nothing ensured that one exists: with other timing, a test of 16 boxes
lost all but the last block of a published text. The advertiser now values a complete copy five times as much as a user does. `peak` went from 11.6; 10.8 to 11.3; 10.6, which is within the noise.
Lowering the users' factor from 0.2 to 0.05 then gave 11.3; 10.9, and 8.3 instead of 8.1 on `flat`, so it stayed.

## One cost of a wait

Placement charged a wait its fifth power, and fetching its square. With the fifth power in both, a contended transfer yields below about 7 s instead of 3 s.

| | Square | Fifth power |
| --- | --- | --- |
| `peak`, two builds | 11.8; 12.1 and 11.0 | 11.0; 11.6 and 10.8 |
| `cold-start` | 16.9 | 16.2 |
| `scale` | 17.3 | 17.1 |

Each difference is near the noise, but all have one sign, and `peak`'s airtime fell by about 7 %. A threshold 1.3 or 1.6 times as high gave 11.9 and 12.1, because it drops distant transfers that
save two blocks. A share of the idle rate above 0.75 now counts as no contention; otherwise an error of the link estimate would end short fetches.

## What did not help `peak`

Each row is one change from 11.0 to 11.5.

| Change | p99 |
| --- | --- |
| Distant holders valued at a half, or an eighth, of their rate | 12.1, 11.9 (`flat`, with the eighth power too: 9.6 instead of 8.0) |
| The eighth power | 11.7 |
| Neighbors modeled in groups of 3 instead of 8 | 11.3 |
| Less hysteresis and smaller copies | 11.1, at 66 packets/s instead of 43 |
| 32 neighbors | 10.6, at 61 packets/s. Not kept: every delta, retry and catch-up costs a third more, and `faults` is over its budget |

## The roofline with small caches

A throwaway model of 70 lines had the building's links, the workload's distributions, 10,000 tokens of flash per box, and transfers that share the air
with those in range. Each box in turn chose the best run of blocks of every template. Four seeds, 12,000 template prompts each.

| Placement and sharing in the model | p99 without contention | p99 | Saves per box |
| --- | --- | --- | --- |
| The product's knowledge and hysteresis | 9.2 | 11.3 | 47 |
| The same, but a copy must end with the template's last block | 9.8 | 11.7 | 34 |
| Every holder and link known | 9.1 | 10.8 | 52 |
| Stripes of blocks by random hash, without feedback | 11.6 | 13.8 | 42 |
| Stripes by a phase that is evenly spread among neighbors, without feedback | 9.9 | 11.7 | 43 |
| Backs of templates by that phase | 10.3 | 11.9 | 15 |
| The first row, with blocks of 128 tokens and yielding below 9 s | 9.1 | 10.5 (10.6 with 256) | 80 |
| The first row, with the air shared by each transfer's predicted wait | 9.2 | 10.4 | 47 |
| **Every holder and link known, that sharing, and yielding** | 9.1 | **10.1** | 52 |
| `scale`'s flash and load: the first row; all known, and that sharing | 11.6; 11.2 | 16.9; 13.9 | 32 |

The first row matches the simulator on `peak` and on `scale`. So the targets of 10 and 14 are at the limit of a design with perfect knowledge and an ideal scheduler of the air.
About half of the remaining gap is contention, which needs a signal between transfers that no box has. The rest is knowledge of the neighbors' neighbors.

Placement by hash loses to feedback, even with evenly spread phases, so it serves only for the first copy. Erasure codes were not built: a prompt takes from one holder at a time, and a coded piece is of no use to its own box or before the others arrive,
whereas a plain block is. A logistic cost at the target gave up the longest templates, and had a p99 of 21 to 24.

## On untuned seeds

Seeds 101 to 116, 0.5.0 and then 0.6.0 with all its changes. The profile's decoder also became faster.

| Workload | Stand-in | Profile | Maximum |
| --- | --- | --- | --- |
| `default-cache` | 0.28, 0.28 | 2.7, 2.0 | 328, 245 |
| `peak` | 11.8, 11.8 | 9.7, 9.1 | 278, 232 |
| `published` | 12.1, 12.2 | 9.3, **9.7** | 451, 420 |
| `long-tail` (5 seeds, with the budget of 200 and 2) | 9.8, **11.1** | 9.4, 7.8 | 335, 248 |
| `scale` | 16.6, **17.1** | 12.8, 12.3 | 381, 301 |
| `house-update` | 13.8, 12.6 | 12.8, 11.2 | 331, 272 |
| `cold-start` | 23.3, 17.6 | 21.9, 16.4 | 347, 258 |
| `faults` | 20.3, 16.2 | 19.6, 14.4 | 506, 393 |

The gain of the fifth power on `peak` did not carry over, so it was probably noise. We did not trace the three figures that got worse.

The release's final code, `f12f75b`, also has the [dropped copies after an edit](edits-and-staged-copies.md) and the last changes of the control plane. In the order of the table above:

| | `default-cache` | `peak` | `published` | `long-tail` | `scale` | `house-update` | `cold-start` | `faults` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Stand-in | 0.28 | 11.1 | 12.5 | 10.9 | 17.0 | 12.5 | 17.4 | 15.7 |
| Profile | 2.0 | 8.7 | 9.7 | 8.2 | 11.9 | 10.9 | 15.7 | 14.1 |
| Maximum | 247 | 221 | 191 | 251 | 281 | 255 | 257 | 376 |

On `published`, many prompts have an excess of 12.1 s: they compute two leading blocks, although they have hints of holders and no error occurs.
Either the distant transfer is judged not worth its airtime, or the hinted rate is too low; we did not find out which. A flat reserve for the advertiser left the p99 at 12.07.
