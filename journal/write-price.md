# A price on the day's flash writes

Simulator with a 512 MB box's buffers. "p99" is p99 excess TTFT in seconds. Each figure is one run of seed 1, unless stated.

## Problem

granite's library takes 1,000 to 1,030 MB, and copies could write 800 MB a day. The price of a copy was 0 until flash was full, so a box wrote whole templates in the order of their appearance, and then nothing.
3 % of the prompts fetched a whole template, and the p99 was 6.9. The engine (3,000 of 5,400 s) and the packets did not bind. A day of edits ended likewise.

## Roofline

A model of 20 lines gave each template the longest gap of whole blocks that keeps its wait under a limit, at 105 fetched and 56 computed tokens/s. It knows all templates in advance, and a fifth of the copies are whole.

| Writes | Lowest limit, in eight libraries |
| --- | --- |
| 800 MB | 1.4 to 2.15, mostly 2.0 |
| 860 MB | 1.0 to 1.85, mostly 1.35 |

The first block of a template on the house text stores 256 tokens for 80 of its own, so it is the cheapest to omit. A second day's writes complete the copies.

## Design

- **Price.** A box ranks all blocks by value, and finds the value at which their expected writes use up the remaining budget. A copy computes and signs every block, but omits those below the price.
  When the price falls, the box adds blocks, which needs no text. So a high forecast costs only engine time.
- **Forecast.** A new template predicts 3 more, halving every 13 minutes. An edit predicts one to four more within a day: one if the budget covers two sets of copies.
- **Designated holders.** Boxes copy a template at the same time, and would all omit the same blocks. So while they can afford 60 % of the bytes, a hash designates a fifth of them for each template. The others count on those.
  Below 60 %, neighbors divide the templates [by elections and summaries](first-copies.md), and an elected copy is exempt from most of the price.
- **False advertisements** of long templates would raise the price for all others. So the plan leaves out a template whose copy has failed, or whose member has spent its share.
- **Waits** now include the time to restore the template, during which the fetch of its back already runs.
- **The budget** is 900 MB instead of 800, of 940 for all background writes. Staged blocks are now charged when they are written, and so need no reserve.

## granite on `default-cache`

| Step | p95 | p99 | Prompts that lack a part of their template |
| --- | --- | --- | --- |
| Before, with 32 MiB buffers and 47.6 tokens/s | 0.99 | 6.90 | 4 % |
| The price, with one more template per new one, halving every hour (55.6 tokens/s from here on) | 2.07 | 4.15 | 9 % |
| 2.5 more, halving every 20 minutes, and 860 MB | 1.86 | 2.55 | 12 % |
| (That, with a prior of 8 uses instead of 1, which flattens the values) | 1.83 | 2.49 | 12 % |
| 900 MB | 1.34 | 2.11 | 10 % |
| The same on seed 2 | 1.27 | 1.99 | 8 % |
| **3 more, halving every 13 minutes** | 1.05 | 1.66 | 8 % |
| The same on seed 2 | 1.08 | 1.51 | 6 % |
| The same on seed 3, which was not tuned on | 0.92 | 1.21 | 4 % |

The last step lags less behind a falling rate of new templates. Its build also had other changes of the mesh. It leaves less for templates that appear later that day, which no workload with granite covers.
The peak's traffic is 101 KB/s, and was 189. Restoring alone would give about 1.1, and the rest is mostly due to the reserve for new templates.
The next step would be gaps of whole slices instead of blocks, by storing a shorter last block: the slowest prompts lack a full block and a short one, and many others nothing.

## A day of edits

`day-of-edits` with its prompts on 200 boxes, and SmolLM2's profile.

| Step | p99 | Prompts above 5 s, of 39,804 |
| --- | --- | --- |
| Before, with 32 MiB buffers and 118.8 tokens/s | 5.32 | 448 |
| The price (112.5 tokens/s from here on) | 4.39 | 260 |
| The later forecast, 860 MB, and the 60 % also for the edited templates alone | 3.96 | 144 |

Both runs with the price had the [false reports of removals](staged-files.md#details-and-what-went-wrong). Seed 2, with 900 MB and the corrected checker, had 3.41 and no violation. The 600 boxes were not run.
On seed 1, nearly all slow prompts follow the fourth edit, when the budget is almost spent: the library and four edits would take 1.9 GB.
The roofline is then that of [a small cache](tail-roofline.md).

## What failed

- **A forecast of 5** per new template left 190 MB unspent at the peak, and was slower on 100 boxes (4.16 against 3.25).
- **Repairs by value.** A box that had lost its blocks copied the most valuable templates first, instead of the most used. `faults-default-cache` went from 1.85 to 2.69, probably because its designated templates outranked the popular ones, and all seemed new to it.
  With the old order, no designation and no forecast, it has 1.47, and 2.82 on seed 2. Wiped boxes in their first minutes remain: they compute 6,700 tokens a minute.

## Zones

In an estate of two zones of 500 boxes (seed 2), the p99 was 0.86. Each of the ten prompts above 1.1 s was its zone's first use of a marked template that the other zone had used. Texts stay in their zone, but the ideal cache spans the site.
Such prompts are about 0.5 % of all, so a run with few prompts or a shorter history can have its p99 among them.
