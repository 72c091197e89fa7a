# Placement and eviction

[planner.md](planner.md) has the design that replaced this one.

All figures are from the simulator with the stand-in engine. "p99" is p99 excess TTFT in seconds.
Tuning used seeds 1 to 4; docs/performance.md uses seeds 11 to 15. With four seeds, p99 rests on 50
prompts, and differences under about 0.6 s are noise.

## Problem

With the fetch path alone, p99 on `peak-building` is 23 s. The slow prompts use templates whose only
holders are several hops away, where a fetch gives 15 to 30 tokens/s beside the engine's 43. A good
neighbor gives 175. The 200 templates have about 170,000 tokens, and a box with its 24 neighbors has
flash for about 260,000, so a neighborhood can hold everything once, but not twice.

## Options considered and not built

- **Spread every text to every box.** About 18 templates get their second user in a peak run.
  18 x 600 x 4 KB is 48 KB/s, above the whole control budget of 38 KB/s. So only an advertisement
  spreads, and a box pulls the text once it has decided to compute it.
- **Placement by hash alone** (a box holds a template if it ranks first among k neighbors). It needs
  no feedback, but leaves holes and ignores what users already hold. The rank survives as the order
  in which boxes decide.
- **Advertisements riding on summary deltas.** No extra packets, but the wave stops wherever no box
  copies the template, which is the case for the rare templates that make up the tail.
- **Copying a template after its first use.** It would remove the largest cause of the tail, but the
  design lets text spread only once two boxes have used it.

## What was built

A block's value is the template's share of prompts, times the fall in a convex cost of the wait for
this box and its neighbors, per token of flash. The wait comes from a model of fetching while
computing, so the front of a template, which is computed anyway, has no value to neighbors. One
greedy elimination decides admission, eviction and whether a copy is worth computing.

## First version: worse than no replication on `flat`

Cost `wait + (wait - 3)^2`, share = count / (total + 100).

| | `peak-building` (1 seed) | `peak-flat` (3 seeds) | Control packets/s |
| --- | --- | --- | --- |
| `no-replication` | 31.7 (3 seeds) | 12.3 | 73; 63 |
| `default` | 16.3 | 13.4 | 166; 103 |

These `building` figures also suffered from wrong path estimates (journal/neighbor-discovery.md).
Three mistakes:

1. Early in the history the total count is small, so every template looked popular. Boxes filled
   up, and then swapped for hours at about 500 packets/s. A prior of two uses per member makes values
   rise with time instead of fall.
2. Those inflated copies evicted the only copy of templates with one user. A user's copy of a rare
   template now has a value of its own, which fades as the count grows.
3. The model assumed that a block without a nearby holder cannot be fetched. On `flat` any holder is
   one hop away. The model now has a distant rate, from the median distance to the landmarks.

Together with the fetch changes of journal/fetch-path.md: `peak-building` 14.2, `peak-flat` 8.3.
These three were not measured one by one, except that removing the third gives 15.1 on `building`.

## Sweeps on `peak-building`, one change at a time

Cost `a * wait + x + q * x^2`, where `x = max(0, wait - t)`. Round 1 starts from a = 0.1, t = 6,
q = 0.05, reserve price 5e-5, replacement factor 2, neighbor rate factor 0.85, smallest copy 200
tokens and 4 extra reviews.

| Change | Seeds | p99 | Control packets/s | Control KB/s |
| --- | --- | --- | --- | --- |
| none | 4 | 14.2 | 187 | 51.5 |
| a 0.02 | 4 | 14.1 | 176 | 49.0 |
| distant rate factor 0 | 4 | 14.4 | 184 | 49.8 |
| extra reviews 0 | 4 | 14.4 | 159 | 44.0 |
| extra reviews 10 | 4 | 14.3 | 184 | 51.1 |
| neighbor rate factor 0.65 | 4 | 14.1 | 151 | 43.4 |
| neighbor rate factor 1.1 | 4 | 15.1 | 169 | 47.0 |
| prior per member 6 | 4 | 14.7 | 143 | 40.9 |
| q 0 | 4 | 13.9 | 148 | 41.7 |
| q 0.3 | 4 | 14.3 | 196 | 54.1 |
| replacement factor 1.3 | 4 | 14.3 | 248 | 66.0 |
| replacement factor 3.5 | 4 | 14.3 | 132 | 38.7 |
| reserve price 1e-5 | 4 | 14.3 | 195 | 52.8 |
| reserve price 2e-4 | 4 | 15.3 | 106 | 32.9 |
| reserve price 6e-4 | 4 | 19.8 | 79 | 26.1 |
| shortest wait for a slow path 10 | 4 | 14.3 | 173 | 47.8 |
| smallest copy 400 | 4 | 14.6 | 115 | 33.3 |
| sole-copy exponent 1 | 4 | 14.7 | 183 | 48.8 |
| sole-copy factor 1 | 4 | 14.3 | 175 | 49.3 |
| stage length factor 0.5 | 4 | 14.0 | 192 | 56.5 |
| t 3 | 4 | 14.7 | 163 | 44.3 |
| t 8 | 4 | 14.7 | 151 | 43.1 |

Round 2 starts from a = 0.05, q = 0, price 2e-5, replacement factor 2.5, rate factor 0.65, smallest
copy 400 tokens, 2 extra reviews, and yielding fetches below 9 s.

| Change | Seeds | p99 | Control packets/s | Control KB/s |
| --- | --- | --- | --- | --- |
| none | 4 | 14.7 | 87 | 27.7 |
| contention threshold 0.85 | 4 | 14.7 | 92 | 28.7 |
| contention threshold 0.85, yield below 11, shortest wait for a slow path 10 | 4 | 14.7 | 89 | 28.2 |
| count update factor 4 | 4 | 14.3 | 114 | 30.5 |
| distant rate factor 1.0 | 4 | 14.3 | 84 | 26.5 |
| extra reviews 8 | 4 | 14.3 | 85 | 26.9 |
| lowest rate factor 0.4 | 4 | 15.1 | 93 | 30.2 |
| neighbor rate factor 0.45 | 4 | 16.9 | 86 | 27.1 |
| neighbor rate factor 0.85 | 4 | 13.9 | 114 | 33.9 |
| occupancy exponent 2, reserve price 6e-5 | 4 | 14.3 | 80 | 25.8 |
| replacement factor 1.5 | 4 | 14.7 | 125 | 36.7 |
| replacement factor 5 | 4 | 14.9 | 73 | 24.1 |
| reserve price 5e-6 | 4 | 14.1 | 93 | 28.7 |
| reserve price 6e-5 | 4 | 14.7 | 80 | 25.6 |
| smallest copy 260 | 4 | 14.7 | 91 | 28.1 |
| smallest copy 600 | 4 | 14.0 | 90 | 28.2 |
| sole-copy factor 0.5 | 4 | 14.3 | 81 | 26.9 |
| stage length factor 1.4 | 4 | 14.3 | 87 | 26.7 |
| switch threshold 0.3 | 4 | 14.3 | 92 | 28.8 |
| t 4 | 4 | 14.9 | 88 | 27.6 |
| t 8 | 4 | 14.8 | 101 | 31.1 |
| yield below 0 | 4 | 14.9 | 93 | 29.2 |
| yield below 12 | 4 | 14.0 | 95 | 30.2 |

Chosen: round 2 with rate factor 0.85, q = 0.02, smallest copy 500 and yielding below 11 s. With the
job limit it gives 13.8 and 109 packets/s on `building`, and 9.1 and 95 on `flat`. Round 1's setting
gave 8.3 on `flat`, but 187 packets/s on `building`, over the budget of 125. That is the trade:
0.8 s on `flat` for 40 % less control traffic.

## Why it stops at 14 s

No parameter moves p99 below 13.8. Of the 100 slowest of 5,000 prompts (over 11.6 s), 28 used a
template that one other box had used, which may not be copied. They take more than half of the 50
places above the 99th percentile at any threshold near 11 s. The rest are long templates from one
neighbor (2,000 tokens at 43 + 130 tokens/s is 11.6 s), transfers that contend, and mid-sized
templates that lost the competition for flash. We expected the price and the cost function to matter
most; they decide only the control traffic.

Not tried: copies striped over several near neighbors, knowledge of the links between neighbors, and
a link-layer priority for long waits.

## Fewer copies, for the control budget under faults

After the changes of journal/tail-roofline.md, `faults-building` had 308 control packets/s, against a
budget of 250. Wiped and changed boxes refill their flash, and each copy is a delta to 24 neighbors.
Simulator, seeds 1 to 8 (6 or 7 in some rows), starting from a copy threshold of 2.5 times the evicted
value, 3 copies at once and one per 100 s, and 6 extra reviews.

| Change | `faults-building` packets/s | Its p99 | `peak-building` p99 |
| --- | --- | --- | --- |
| none | 308 | 19.0 | 12.8 |
| Count the copies on unreachable neighbors | 307 | 18.5 | |
| That, and 2 extra reviews | 298 | 19.2 | |
| That, and one copy per 250 s | 292 | 18.9 | |
| That, and 1 at once, one per 250 s, 3 reviews | 272 | 18.1 | 12.8 |
| That, and a threshold of 4 | 264 | 18.5 | 13.0 |
| Threshold 4, 2 at once, one per 250 s, 4 reviews | 246 | 18.4 | 13.0 |
| Threshold 4, 2 at once, one per 200 s, whole copies of 700 tokens or more | 224 | 19.6 | |
| Threshold 5, 2 at once, one per 200 s | 236 | 19.2 | 13.2 |
| Threshold 4, 1 at once, one per 250 s | 237 | 19.6 | 13.2 |
| **Threshold 4, 2 at once, one per 330 s, 3 reviews** | 235 | 18.1 | 12.8 |

I expected the copies that replace those of unreachable neighbors to be the cause. They are not. The last
five rows include other savings of control traffic, of a few packets/s.

The price is a slower start: with the row of 246, `cold-start-building` went from 19.6 to 21.0 s and
from 434 to 307 packets/s, and `peak-flat` from 8.0 to 8.3 s. A cache of 1 GB could not fill in a day at
one copy per 330 s, so the rate grows with the square root of the budget, up to the earlier one.

## A price that follows churn

More and smaller copies, or more neighbors, each seemed to gain over half a second on 0.2.0, but broke a control
budget. Simulator, seeds 1 to 8. The second p99 column has the [early fetch](queued-prompts.md) as well.

| Change | `peak-building` p99 | With the early fetch | Its packets/s | `faults-building` packets/s |
| --- | --- | --- | --- | --- |
| none | 13.2 | 12.6 | 77 | 231 |
| 32 neighbors | 12.4 | 12.6 | 97 | 288 |
| 40 neighbors | | 12.4 | 114 | |
| Copies of 200 tokens at a threshold of 3, one per 170 s | 12.8 | | 102 | |
| Copies of 200 tokens at 2.5, one per 100 s, replacement factor 1.6, 6 reviews, t 8, a 0.15 | 12.4 | | 131 | |
| t 9, a 0.15 | 13.2 | | 78 | |

The second column shows that the 13.2 was an unlucky draw, and most of those gains noise. I saw that only after I had
built the next step: let a quiet mesh make the small copies, and a busy one only the large ones. In commit `e1e86ef`, a copy
must gain `p * exp(d / c)` tokens of the least valuable flash, where `d` is the rate of deltas per neighbor over the last
5 minutes. That replaces the smallest size and the threshold. p99 and packets/s, with up to one copy per 100 s:

| Rule | `peak-building` | `peak-flat` | `faults-building` | `cold-start-building` | `house-update-building` |
| --- | --- | --- | --- | --- | --- |
| Fixed price (kept) | 12.6, 76 | 8.3, 65 | 18.8, 231 | 20.8, 279 | 14.4, 371 |
| p 150, c 0.0004 | 13.2, 77 | 7.9, 67 | 18.5, 195 | 20.7, 209 | 21.5, 230 |
| p 100, c 0.0005, replacement factor 2, 6 reviews | 12.8, 83 | 7.9, 72 | 18.9, 219 | 20.3, 232 | 19.9, 255 |
| p 150, c 0.001, replacement factor 1.6, 6 reviews (6 or 7 seeds) | 12.4, 98 | | 18.9, 258 | | |

It saves packets at an equal p99, except where it matters most. An edit of the house text makes every box save at once, so
the price is highest just when all templates on that text need new copies, and the tail grows by 5 to 7 s. It was reverted, and [a bounded form](#a-bounded-churn-factor) kept.

On machines, boxes that had spent their bursts on the same event resumed copying together, with 400 packets/s for two minutes.
Each copy is now charged a random 0.5 to 1.5 jobs. I did not measure that change by itself.

## A sweep on 16 seeds

The earlier sweeps had 4 to 8 seeds, and could have missed gains of half a second. On seeds 21 to 36 of `peak-building`, from a
p99 of 13.2 at 76 packets/s, none of these single changes is outside the noise. All parameters stayed.

| Change | p99 | Packets/s |
| --- | --- | --- |
| Copy threshold 2.8 | 13.2 | 88 |
| Smallest copy 300 | 13.4 | 78 |
| 10 extra reviews | 13.2 | 76 |
| q 0.08 | 13.0 | 82 |
| t 8.5, a 0.25 | 13.2 | 76 |
| Neighbor rate factor 0.7 | 13.6 | 63 |
| Sole-copy factor 1.5 | 13.4 | 74 |
| Contention threshold 0.8 | 13.2 | 77 |

## A bounded churn factor

With the fixed price, `faults-building` averaged 232 packets/s on seeds 1 to 8, but three of them exceeded the budget of 250.
The [price above](#a-price-that-follows-churn) had failed only because it had no bound. So the copy threshold of 4 is now multiplied by
`(d / c)^2`, between 1 and a maximum. After an edit the old blocks are worthless and flash is cheap, so the copies that it needs
pass even the highest threshold.

| Maximum, c | `faults-building` packets/s, worst seed | Its p99 | `house-update-building` p99 | `peak-building` p99, packets/s |
| --- | --- | --- | --- | --- |
| No factor | 232, 261 | 18.1 | 14.9 | 12.8, 77 |
| **3, 0.0015** | 201, 222 | 18.4 | 15.0 | |
| 8, 0.0015 | 204, 231 | 19.0 | 15.1 | 12.5, 74 |
| 4, 0.001 | 192, 208 | 19.0 | 14.6 | 12.6, 71 |

The mildest setting that leaves a margin was kept. Two changes followed, which were not measured separately. A test with six boxes
failed, because one publication made them skip a copy; `d` now counts the deltas of the whole mesh, which is the same at 600 boxes.
And on machines, a power cut had granted every box a new burst of copies, with up to 870 packets/s for 140 s; a box that starts
with blocks on its flash now has no burst.
