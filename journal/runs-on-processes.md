# Full caches on real processes

**Problem.** With 1 GB of cache, 600 processes need 360 GB of flash, and 5,000 need 3 TB. So the main workload had never run outside the simulator.

**Decision.** `kvmesh-lab run --compact-blocks` gives the processes the simulator's compact blocks. They keep their full size on the links, in flash reads and in the budgets. Real writes of full blocks are not exercised, so it is an option.
600 processes then take 3.1 GB of tmpfs, 5.6 MB of anonymous memory each, and 1.4 cores in their first minute, and the lab 4.4 GB. That extrapolates to about 100 GB and 12 cores for 5,000, which have not run yet.

## Runs

`default-cache` with seed 121 and a measured period of 420 s (588 prompts), each with its own profile of SmolLM2-135M, on two to four cores of a loaded machine. Every answer was right, and the emulator kept up.
0.7.0's lab got the same option by changing three lines. Its flash reads are then charged only at the compact size, which favors it. Its lab also pastes templates instead of selecting them.

| Build, in the order of the runs | p99 excess | TTFT p50 / p95 / p99 | Late catalog entries | Domain at the peak |
| --- | --- | --- | --- | --- |
| `d3afbfa3`, with [buffers too large for 512 MB](staged-files.md) | 0.98 | 0.55 / 1.05 / 1.57 | **11,328** | 2.8 % |
| 0.7.0 | 5.34 | 1.12 / 4.39 / 7.93 | 0 | Not reported |
| `255c4bf8` | 0.97 | 0.63 / 1.12 / 1.57 | **190** | 2.8 % |

The processes start together, as after a power cut, four to six minutes before the measured period. The late entries that the reports list are from that start. Both new builds precede the fix of P171, which may be their cause.
The control traffic at the peak is 205 to 214 packets/s, and the domain's share is three times the simulator's, where no box restarts. That is not traced.
