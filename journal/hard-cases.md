# The hard cases, and a limit that counts links and engine

**Problem.** The [earlier limit](where-the-time-goes.md) assumes free transfers and unlimited flash. It puts a wiped box at 7.5 times its limit, but does not say how much of that any design could remove.

## The limit

`bench/workloads/link_limit.py` gives each box a policy that no real box can beat by much:

- It knows every text's popularity in advance, but learns of a marked text only at its first use in the zone, and of a published one at the command.
- While idle, it computes the most popular missing tokens that fit its flash, without any budget. A wipe or an edit restarts that work. It keeps whatever its own prompts have used.
- A prompt computes and receives the remaining tokens at once, alone on the scenario's fastest link, from a holder that always exists. It never ends before the zone's first copy could.

It has no queue, no lookup, no signatures and no quorum read, so it is too low for a busy box and after a power cut. It omits transfers in the background, because about 25 boxes share a channel.
It is not a bound for every prompt: a box that holds other texts than the most popular ones is faster for those. The tables compare the slowest prompts with their own limits.

## Before the changes

One simulation each of `6e0bb47a`, with seed 201 and that commit's profile of SmolLM2. No run had a violation. Times are in seconds, and the limit with links and engine is in brackets.

| Workload | p50 | p90 | p99 | Last | Fastest 90 % | Slowest 1 % | Times the limit; the earlier limit | Where the slowest 1 % wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `edit-and-republish` | 0.46 (0.33) | 4.3 (0.7) | 11.0 (7.4) | 16.7 | 0.60 (0.40) | 13.1 (5.4) | **2.4**; 2.6 | 10.1 s computing a text at its first use, and 1.5 s without a signed copy |
| `rolling-failures` | 0.41 (0.33) | 4.5 (1.8) | 7.6 (4.4) | 21.6 | 1.07 (0.44) | 9.6 (5.2) | 1.9; 3.8 | 4.0 s receiving, 1.8 s behind another prompt, and 1.8 s of first uses |
| `newcomers` | 0.40 (0.34) | 1.7 (0.8) | 5.6 (4.3) | 13.0 | 0.54 (0.38) | 9.1 (5.8) | 1.6; 1.7 | 4.7 s of first uses, and 3.3 s receiving |
| `wipes-90` | 0.65 (0.35) | 4.9 (0.9) | 10.8 (4.3) | 23.8 | 1.06 (0.42) | 15.4 (5.6) | **2.7**; 7.5 | 4.9 s without a usable holder, 2.9 s without a signed copy, 2.7 s receiving, and 3.0 s in lookups and timeouts |
| `staged-power-return` | 0.44 (0.35) | 0.8 (0.7) | 4.0 (1.1) | 14.1 | 0.45 (0.35) | 7.0 (3.1) | **2.2**; 2.2 | 3.2 s of quorum reads, and 2.9 s of first uses |

In that seed of `staged-power-return`, the first third of the boxes reached a quorum by itself, so it is the easy variant. [P642](bugs/P642-staged-return-of-power.md) measures the other.
In `rolling-failures` and `newcomers`, first uses are at their limit and lower the ratio. Without them, the slowest prompts take 2.3 and 4.7 times their limit.

## After the changes

Seeds 201 / 202 / 203, with `909d215b` and `576a0c0e` on one idle machine, and 0.8.0's profile for both. No run had a violation. The last two columns are control traffic in the worst five minutes, for the busiest collision domain and for the mesh.

| Workload | Code | p90 | p99 | Slowest 1 % | Times the limit | Channel (%) | Packets/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `default-cache` | 0.8.0 | 0.8 / 0.8 / 0.8 | 1.3 / 1.3 / 1.3 | 3.9 / 4.7 / 3.0 | 1.1 / 1.0 / 1.1 | 3 / 2 / 3 | 217 / 220 / 221 |
| | New | 0.8 / 0.8 / 0.8 | 1.3 / 1.2 / 1.3 | 3.9 / 4.7 / 3.0 | 1.1 / 1.0 / 1.1 | 2 / 2 / 2 | 219 / 225 / 212 |
| `faults-default-cache` | 0.8.0 | 0.9 / 0.9 / 1.0 | 7.4 / 4.8 / 6.6 | 11.8 / 10.9 / 8.7 | 1.0 / 1.2 / 1.1 | 7 / 7 / 12 | 429 / 460 / 455 |
| | New | 0.9 / 0.9 / 1.0 | 7.4 / 4.9 / 6.6 | 12.1 / 11.1 / 8.7 | 1.0 / 1.2 / 1.1 | 7 / 7 / 10 | 435 / 475 / 475 |
| `newcomers` | 0.8.0 | 1.8 / 2.1 / 1.9 | 5.9 / 5.4 / 5.5 | 9.4 / 9.7 / 7.0 | 1.5 / 1.4 / 1.7 | 5 / 5 / 4 | 274 / 318 / 332 |
| | New | 1.9 / 2.2 / 2.2 | 5.4 / 5.9 / 5.5 | 9.1 / 9.2 / 7.0 | 1.5 / 1.3 / 1.8 | 4 / 4 / 4 | 283 / 328 / 315 |
| `rolling-failures` | 0.8.0 | 4.6 / 5.0 / 5.3 | 7.6 / 7.7 / 8.2 | 9.5 / 9.6 / 10.4 | 2.0 / 2.9 / 3.2 | 4 / 4 / 4 | 397 / 378 / 378 |
| | New | 4.5 / 5.1 / 5.4 | 7.6 / 7.8 / 8.3 | 9.5 / 9.5 / 10.6 | 1.9 / 2.7 / 3.3 | 5 / 6 / 4 | 423 / 397 / 379 |
| `wipes-90` | 0.8.0 | 4.9 / 4.5 / 4.9 | 11.7 / 10.3 / 11.0 | 15.0 / 13.3 / 13.3 | 2.8 / 2.2 / 3.6 | 32 / 32 / 33 | 1,282 / 1,284 / 1,301 |
| | New | 3.2 / 2.8 / 2.9 | 11.0 / 9.4 / 9.0 | 15.1 / 12.6 / 11.0 | 2.7 / 1.9 / 2.5 | 42 / 39 / 48 | 1,557 / 1,546 / 1,560 |

**Only `wipes-90` has gained,** mostly below its p99, and it pays with airtime. It and `rolling-failures` remain above twice their limit in at least two seeds.
The profile now also charges short and discarded batches. With it, seed 201 of `default-cache` has a p99 excess of 0.88 s instead of 0.85 s.

The changes, with the gain of each and what stands in the way, are in [the order of copies](order-of-copies.md), [preemption](preemption.md), [queued prompts](queued-prompts.md), [the signatures' deadline](signature-deadline.md) and [the pacing of publications](publication-pacing.md).

## Method

```sh
python3 -m bench workloads matrix --output-directory runs --seeds 201 --workloads newcomers-building \
    --engine-profile bench/profiles/smollm2-135m.json
python3 -m bench workloads breakdown runs/newcomers-building/default/201
```

## Questions for a separate machine

A simulation of 5,000 boxes needs up to 44 GB, and idle cores for half an hour or more. The smallest machine for that has 16 vCPUs and 64 GB.

- Does a paced import through ten zones fail a command, or fill a channel, at full size (H639)?
- Does `large-site-faults` keep a p99 excess under 1 s?
