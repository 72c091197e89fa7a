# The fetch path, and what each mechanism gains

Simulator, stand-in engine, `peak-building`, seeds 11 to 15, commit `6d532e5`. Times in seconds.

## Problem

`textbook` has a p99 excess TTFT of 38.4 s against 41.6 s for a local cache, and a worse median: it
recomputes the last 176 tokens of the house text for every prompt.

## One step at a time

| Configuration | p99 excess | TTFT p50 / p95 / p99 | Airtime (s/s) | Control packets/s | Control KB/s | Background CPU (%) | Flash (MB/h per box) | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `textbook` | 38.4 | 5.0 / 24.5 / 39.1 | 1.49 | 21 | 2.0 | 0.0 | 9.4 | 0 |
| + partial blocks | 36.0 | 0.8 / 22.4 / 37.0 | 1.60 | 28 | 2.7 | 0.0 | 16.1 | 0 |
| + fetching while computing | 35.4 | 0.8 / 21.2 / 36.1 | 1.19 | 28 | 2.7 | 0.0 | 16.1 | 0 |
| + rendezvous hints | 21.1 | 0.8 / 14.5 / 22.8 | 3.04 | 59 | 17.5 | 0.0 | 16.3 | 0 |
| + eviction by value (`no-replication`) | 21.1 | 0.8 / 14.2 / 22.2 | 3.02 | 48 | 16.4 | 0.0 | 7.0 | 0 |
| + published templates in advance, audits | 20.9 | 0.8 / 14.0 / 21.9 | 2.98 | 59 | 17.5 | 0.8 | 6.9 | 0 |
| + replication (`default`) | 12.8 | 0.8 / 10.1 / 14.6 | 2.32 | 84 | 24.7 | 3.7 | 13.0 | 0 |

## One mechanism removed at a time

| Configuration | p99 excess | TTFT p50 / p95 / p99 | Airtime (s/s) | Control packets/s | Control KB/s | Background CPU (%) | Flash (MB/h per box) | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `default` | 12.8 | 0.8 / 10.1 / 14.6 | 2.32 | 84 | 24.7 | 3.7 | 13.0 | 0 |
| without audits | 12.8 | 0.8 / 10.0 / 14.4 | 2.33 | 77 | 24.2 | 2.9 | 13.1 | 0 |
| with LRU eviction | 18.8 | 0.8 / 11.9 / 20.2 | 2.66 | 153 | 32.5 | 11.0 | 24.9 | 0 |
| without replication | 20.9 | 0.8 / 14.0 / 21.9 | 2.98 | 59 | 17.5 | 0.8 | 6.9 | 0 |
| without rendezvous boxes, hence without replication | 35.0 | 0.8 / 20.7 / 36.0 | 1.13 | 27 | 2.6 | 0.6 | 9.1 | 0 |
| without fetching | 35.6 | 0.8 / 22.2 / 36.3 | 0.14 | 64 | 21.5 | 1.0 | 7.1 | 0 |

- Partial blocks fix the median and hardly move the tail.
- Fetching while computing gains only 0.6 s at p99 by itself, which surprised us: the slowest prompts
  have no holder among the neighbors at all. It saves a quarter of the airtime, and it makes the next
  step possible, because a path slower than the engine is useless to a sequential fetch.
- Rendezvous hints are the largest gain, and multi-hop fetches more than double the airtime.
  Replication gives back a quarter of it.
- Eviction by value gains nothing without replication at this flash size, but more than halves the
  flash writes. With replication, LRU loses 6 s and doubles the churn.
- Audits cost no TTFT, 0.8 % of the CPU and 7 control packets/s.
- Computing published templates in advance gains nothing at the peak, where every box has the house
  text already. It is for `house-update` and `cold-start`.

## Slices of 16 tokens

A block takes 1.2 to 4.5 s on one link and 6 s to compute, so meeting at block granularity would
waste up to a block. A slice takes 0.08 to 0.3 s. Its digest is in the signed header (16 x 36 bytes),
so no Merkle tree is needed. Other sizes were not measured.

## What the first version got wrong

Seeds 1 to 3, `no-replication`: 31.7 on `building` and 12.3 on `flat`. The slowest prompts showed:

1. One stall of 1 s removed the only holder, although a retry costs neither time nor a contact.
   A holder now gets three tries.
2. A holder was named once in 3 s, so the second of two simultaneous users got no hint and computed
   for 52 s. The limit is now a token bucket, and the lookup repeats every 4 s. That also finds a
   holder that was still computing at the first lookup.
3. A prompt stayed with a slow holder while a faster one was known. It now switches below 60 % of the
   other's expected rate.

These went in together with better path estimates (journal/neighbor-discovery.md), giving 22.9 and
10.9 on seeds 1 to 4, so their separate gains are unknown. journal/placement.md has sweeps of the
switch threshold, of yielding under contention (15.2 without, 14.7 below 9 s, 14.0 below 12 s) and of
skipping slow paths, all within or near the noise.
