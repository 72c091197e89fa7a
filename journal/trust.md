# Where unaudited state lives

## Problem

Fetched state of a marked template may be wrong, and so may everything computed on top of it,
private blocks included. A mismatch must discard all of it, also after a restart.

## Options

1. Save it with a list of the fetched blocks that it depends on. The store then needs a second
   class of blocks, a dependency graph that survives crashes, and a rule against serving them. A box
   that signed a block computed on poisoned state would also be blamed for it.
2. Keep it in memory until the audit, and save only what this box computed itself.

We chose 2. Flash then has one invariant, a holder is always the producer, and a restart forgets
unaudited state by itself. The cost is that a fetched template is saved and reported 20 to 50 s
later, and not at all if the box stays busy. journal/fetch-path.md has the measured cost.

Evidence is not acted on by other boxes. Checking it costs a recomputation of the template, and
acting without checking would let one member cut off any other.

A trending template uses the same memory tier, which is why 600 speculative copies cause no deltas.

## Cost of audits

`peak-building` at 2ab7bb2, with and without (`--set audits=false`):

| Seed | p99 TTFT | Control packets/s | Background CPU of the busiest box in the history |
| --- | --- | --- | --- |
| 1 | 14.61; 14.47 s | 100.8; 92.0 | 1.17; 1.04 % |
| 2 | 12.57; 12.38 s | 82.0; 72.1 | 1.21; 1.31 % |
| 3 | 16.67; 15.15 s | 120.4; 106.2 | 1.50; 1.24 % |

Pooled, p50 / p95 / p99 TTFT is 0.83 / 10.06 / 14.19 s against 0.83 / 10.20 / 14.12 s, and p99 excess is
12.26 against 12.63 s. The differences have both signs, so three seeds show no cost in latency.
