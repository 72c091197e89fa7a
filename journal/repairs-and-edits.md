# The tail after the copies: faults, edits and large state

With [the airtime budget](airtime-budget.md), nearly every template is on every box before the peak. These are the next causes. Each figure is one simulation, and "p99" is p99 excess TTFT in seconds.
Tuning used provisional profiles of 80 to 101 tokens/s and 3,301 to 3,566 bytes per token, because the engine and the codec were still changing. [The manual](../docs/performance.md) has the runs with the measured ones.

## Restoring

On `default-cache` (seed 2), 2 of 1,233 prompts fetched, and the p99 was 0.68. With 1,200 boxes (seed 1) it was 0.81. Most of the slowest 1 % restore 1,500 to 2,400 tokens.
So the roofline is the import rate: about 2,100 tokens at 0.3 ms, or 0.63 s. Keeping more prefixes decoded was not built. The slow prompts use rare templates, which no memory of this size would hold.

## Boxes that lost blocks

Of the 24 slowest prompts of `faults-default-cache`, 20 were on corrupted or wiped boxes. A fetch cannot help: 1,400 tokens take 4.2 s even at 8 Mbps while the box computes. So the box must repair itself first.

- It reads one random block a minute, and all blocks after any damage. The planner then reviews its copies at once.
- A box that lacks a quarter of the library, in templates that two thirds of its neighbors hold, is not paced. Few boxes can be in that state at once.

Together they took the p99 from 4.20 to 2.41 (seed 1; 80 and 90 tokens/s), and the busiest domain's control share from 4.1 to 5.0 %. They were not run separately. Wiped boxes now lead the tail.

That run also found a bug of the [stale summaries](bugs/P6-late-catalogs.md): a block that replaced a damaged one counted as already known to the neighbors, and was up to 376 s late.

## Edits

The library takes 580 MB of the 800 MB that copies may write in a day, and an edit of the house text voids 290 MB. So the write budget binds, not the radio or the CPU.
For a day after an edit, copies on that text now get a fifth of the remaining budget at no price, unless the budget covers them twice. Further ones must be worth 2.5 times as much as the last of those.

`day-of-edits` would take over an hour on the loaded machine, and **was not run**. A variant had 200 boxes, 18 hours, and only the prompts with a template other than the house text.

| Variant | p95 | p99 | Prompts that fetched, of 15,427 |
| --- | --- | --- | --- |
| Without the price | 4.61 | 8.12 | 2,943 |
| With it, and the repairs above | 4.44 | 7.87 | 3,020 |

That gain is small, and may be noise. With all prompts counted, the p99 would be about 6 s, so the target of 5 s is missed. Nearly all of the tail follows the fourth edit, probably because the price still lets the first three spend the budget.
Four edits and the library need 1.8 GB. With that budget, only the 15 minutes of computing after each edit would remain; that is calculated, not measured.

[A general price on writes](write-price.md) has since replaced this one, and also traces granite.

A test of this price found that an advertiser's own copy had one signature after an edit, and was in no catalog. It now asks the second verifier.

## granite

Its library takes 920 MB, more than a day's writes, and 4,100 s at 41 tokens/s. After three hours, 29 of 1,251 prompts still fetched, and the p99 was 5.6 against a target of 2.
Which of the write budget, the packets of its 33 deltas and the CPU binds first was not traced. Restoring alone would give about 0.9 s. Copies are now divided among neighbors only once the budget covers less than half of what is missing.

## Small caches

With 48 MB, a box relays texts along the tree while few advertisements are sent. That lowered the busiest domain of `peak` from 2.2 to 1.5 %. Its worst five minutes stay at 9.4 %, when the first templates arrive.
