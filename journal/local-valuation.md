# Whose waits a box plans for

"p99" is p99 excess TTFT in seconds with the stand-in. It moves by about 0.3 with any change of timing, so simulator figures also have
the "band": the mean from p98 to p99.7.

## Problem

A box valued a block by its own wait and those of its 24 neighbors, and assumed that they all see the holders that it sees. With 48 MB,
`peak`, `scale` and `faults` missed their targets, and [perfect knowledge](first-copies.md#the-roofline-with-small-caches) promised 0.5 s.

## A model first

A throwaway model had the building's links, the product's valuation, hysteresis and yielding, and transfers that take equal turns per hop.
It ran 48,000 template prompts for `peak` and 15,000 for `scale`. Each row is one change from the first, or from the one that it names.

| Variant | `peak` | `scale` |
| --- | --- | --- |
| The product | 10.7 | 15.8 |
| Every neighbor's holders known | 10.4 | 15.5 |
| The air shared by predicted wait | 10.7 | 14.4 |
| Placement also pays for the airtime of fetches, with three weights | 10.9, 10.9, 11.0 | 15.9, 16.3, 17.4 |
| Links valued at 0.7 of their rate | 10.7 | 15.5 |
| The box's own wait counts 3, 8 or 20 times | 10.4, 10.1, 10.1 | 15.6, 15.5, 15.6 |
| Only its own wait | 10.2 | 15.5 |
| **Its own wait counts as much as its 8 nearest neighbors, and the others not at all** | **10.0** | **15.1** |
| 4 times, with exact use counts | 10.3 | 15.7 |
| 4 times, with less hysteresis and a third more saves | 10.2 | 15.1 |
| 4 times, with 36 neighbors | 9.9 | 14.3 |

I expected the price of airtime to gain most on `scale`, where contention makes most of the tail. It cut the airtime by up to 14 %, but took flash
from the long templates that are the tail. The surprise was that a selfish box beats one that knows its neighbors' holders.

## In the simulator

| p99 / band | `peak`, 8 seeds | `faults`, 4 | `scale`, 2 | `cold-start`, 6 |
| --- | --- | --- | --- | --- |
| Before | 11.0 / 10.9 | 15.9 / 15.7 | 15.7 / 15.8 | 16.6 / 16.6 |
| **The bold row above** | 10.7 / 10.6 | 15.3 / 15.4 | 15.8 / 15.8 | 16.3 / 16.4 |
| That, and a delta's jitter ends when the neighbors are silent (`03d3ca0`) | 10.7 / 10.6 | | | 16.2 / 16.5 |
| That, with own weight 12, a smaller prior and less hysteresis, at 59 packets/s instead of 46 | 10.5 / 10.5 | | | |
| That, and the advertiser's copy does not lose value with more uses (`b5ab504`) | 10.8 / 10.7 | 15.6 / 15.6 | 15.8 / 16.0 | |
| That, and it gains value with them | | 16.2 / 16.0 | 15.6 / 15.4 | |
| The same, with a smaller prior and hints for holders of 40 % of a template | 10.9 / 10.7 | 15.8 / 15.6 | 15.1 / 15.1 | |

"That" is the second row, which alone was kept. It gains half of what the model promised, and needs two wait estimates instead of four.
The last row's first two cells also had the shorter jitter.

A quarter of one `scale` seed's tail had no holder of a template's front at all, which is why the advertiser's copy was tried. It costs the other workloads about what it gains there.
Hints for shorter copies mostly named holders of the blocks that the neighbors had too, and used up contacts.
Backing off after three degraded link checks gave 15.6 / 15.4 on 8 seeds of `faults`, on top of the last row, and was not kept either.

## Budgets that run out

On `long-tail`, the busiest box spent nearly all of its daily compute budget, and the slowest prompts used long templates whose only use was hours old, and which no
neighbor had copied. A box copied whatever beat its worst block until a budget ended, and then nothing. Now, once half of a budget is spent, a copy must
beat a share of the stored blocks that grows to all of them. A cache with free space is not affected.

A first version multiplied the price instead. On 150 boxes with the same library, it left the p99 at 11.6 to 11.7, and lowered the p99.8 from 17.7 to 15.4. One
worthless stored block makes the price 0, which no factor raises.

On seed 1 of `long-tail` itself, this and the valuation above together took the p99 from 10.4 to 10.7, the band from 11.0 to 10.2, and the p99.8 from 23.3 to 15.7.

## Why `idle` misses 5 packets/s

`idle` measures from one to six minutes after the last prompt. Before that, each new use count causes about 25 saves, since a copy evicts blocks that
another box then replaces. In one longer run, saves per two minutes fell from about 80 through 38, 22 and 11 to under 5, and half an hour averaged 4.7 packets/s.
A box cannot tell within a minute that the whole mesh is idle, so meeting the budget sooner means making fewer copies at all times.
