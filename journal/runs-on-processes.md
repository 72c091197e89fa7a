# Full caches on real processes

**Problem.** With 1 GB of cache, 600 processes need 360 GB of flash, and 5,000 need 3 TB. So the main workload had never run outside the simulator.

**Decision.** `kvmesh-lab run --compact-blocks` gives the processes the simulator's compact blocks. They keep their full size on the links, in flash reads and in the budgets. Real writes of full blocks are not exercised, so it is an option.
600 processes then take 3.1 GB of tmpfs, 5.6 MB of anonymous memory each, and 1.4 cores in their first minute, and the lab 4.4 GB. 5,000 take about 95 GB.

## First runs

`default-cache` with seed 121 and a measured period of 420 s (588 prompts), each with its own profile of SmolLM2-135M, on two to four cores of a loaded machine. Every answer was right, and the emulator kept up.
0.7.0's lab got the same option by changing three lines. Its flash reads are then charged only at the compact size, which favors it. Its lab also pastes templates instead of selecting them.

| Build, in the order of the runs | p99 excess | TTFT p50 / p95 / p99 | Late catalog entries | Domain at the peak |
| --- | --- | --- | --- | --- |
| `d3afbfa3`, with [buffers too large for 512 MB](staged-files.md) | 0.98 | 0.55 / 1.05 / 1.57 | **11,328** | 2.8 % |
| 0.7.0 | 5.34 | 1.12 / 4.39 / 7.93 | 0 | Not reported |
| `255c4bf8` | 0.97 | 0.63 / 1.12 / 1.57 | **190** | 2.8 % |

The processes start together, as after a power cut, four to six minutes before the measured period. The late entries that the reports list are from that start. Both new builds precede the fix of P171, which may be their cause.
The control traffic at the peak is 205 to 214 packets/s, and the domain's share is three times the simulator's, where no box restarts. That is not traced.

## Both were effects of the lab's restart

- **The airtime.** The simulator gives 2.6 % too, if all boxes restart three minutes before that peak.
- **The median.** `cc81a242` on eight vCPUs had no late entry, but a TTFT p50 of 0.66 s against the simulator's 0.46: few boxes had the house text in their engine.
  I suspected a race between the preload and the loading of texts, but 4 and 12 processes preloaded it. A start costs 0.7 s of CPU time, and 600 at once had raised the load average to 200.
  The lab now starts as many at a time as it has CPUs, and the median is the simulator's. Why a starved box skips the preload was not traced.

## Alternated with 0.7.0

**Question.** Does the gain hold on real processes? That needs idle CPUs for two hours, so each seed had a machine with eight vCPUs. Seed 122 ran `3629c297` first, and the others 0.7.0. No run had a violation, and the emulator's longest delay was 58 ms.

| Seed | 0.7.0: p99 excess | TTFT p50 / p95 / p99 | `3629c297`: p99 excess | TTFT p50 / p95 / p99 |
| --- | --- | --- | --- | --- |
| 121 | 5.19 | 1.02 / 4.12 / 8.03 | 0.81 | 0.44 / 1.02 / 1.58 |
| 122 | 5.41 | 1.00 / 4.58 / 6.64 | 0.91 | 0.43 / 1.02 / 1.27 |
| 123 | 4.61 | 1.17 / 4.34 / 5.62 | 0.83 | 0.47 / 1.08 / 1.46 |

## 5,000 processes

`large-site-faults` with seed 201, once, on 32 vCPUs beside other work: 52 minutes, of which the history took 19, and the lab's three passes over all blocks' signatures about 15. 1,000 processes failed, and 495 returned.
All 6,035 answers were right, and no promise was violated. The emulator's longest delay was 38 ms.

| | p99 excess | TTFT p50 / p90 / p99 / last | Mean of the slowest 1 % | Domain (%) |
| --- | --- | --- | --- | --- |
| Processes, `3629c297` | 1.05 | 0.44 / 0.92 / 1.47 / 21.6 | 6.71 | 3.2; 4.1 |
| Simulator, `587caf96` | 0.92 | 0.44 / 0.88 / 1.40 / 21.6 | 6.69 | 2.2; 4.4 |

Only the processes restart before the peak. Their slowest 1 % decode for 0.33 s instead of 0.25, probably because a restart forgets which marked texts a household uses.
An earlier trial with ten minutes of history had no violation either, and a p99 excess of 13.8 s.
