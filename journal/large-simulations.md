# Simulating 5,000 boxes

**Problem.** The size target is an estate of 5,000 boxes. Ten minutes of its peak, with their history, should simulate in 30 minutes and 48 GB.
The link model had tables of N × N entries, the lab's one invitation admitted 1,500 boxes, and a mesh admits 4,096.

## What is measured

`large-site` with SmolLM2-135M's profile and `--separate-zones`: ten meshes of 500 boxes with the unchanged product, each with its own operator, and with every publication repeated in each.
That is how an operator had to run an estate before [zones](zones.md), which have replaced the option. **No packet crosses the cables in such a run**, so it says nothing about gateways.
Tests cover the cables with hand-calculated cases, and with one small mesh that spans three zones.

One mesh with a raised member limit was not run. Its formation alone would take about 10,000 simulated seconds, extrapolated from 2,539 s for 2,400 boxes, and zones will not work that way.

```sh
python3 -m bench workloads generate runs/workloads --seed 101
target/release/kvmesh-lab simulate runs/workloads/large-site-estate.jsonl --separate-zones \
    --engine-profile bench/profiles/smollm2-135m.json --output-directory runs/large-site
```

## Options

The run has 34 million packets. [Earlier profiles](simulator.md) were flat, so one thread cannot gain much.

| Option | Result |
| --- | --- |
| Routes, interference, the medium and path tables by zone | Kept. Routes take 60 MB instead of 600 MB (calculated) |
| Airtime around a radio is updated only for links that were used | Kept. It allows a sample every 5 s |
| One thread | 786 s for the first 1,820 of 13,700 simulated seconds, at a load average of 30 to 40. Not run to its end |
| Threads that meet every 2 ms, the cable's latency | Not built: such a window has about five packets in all |
| Threads only for separate zones | Not built: it would be useless once zones exchange packets |
| A cable of 200 ms in the history, with threads; 2 ms on one thread afterwards | Chosen. The format allows any method for the history, and the measured period stays exact |
| A work-stealing pool of 32 threads for that | 49 minutes and 35 GB at a load average of 60 to 140, and 91 minutes of CPU time. It got about two cores |
| A fixed thread for each zone | Kept. On an idle 32 vCPU VM, the formation sends 112,000 to 122,000 packets/s, against 17,000 to 22,000 on one thread |
| A snapshot after the history | Not built: it would go stale with every change of the product |

**The memory goal is met. The time goal is probably met on an idle machine, but no complete run shows it.** On that idle VM, two runs were stopped at a limit of 15 minutes.
The second, with the log, had 35 GB and 53 minutes of CPU time. Its history took about 10 minutes, its last progress line was at 768 s, near the end of the peak, and it was in the checks or reports at 885 s.
With the loaded machine's 5.5 minutes for those, it would have taken about 18 minutes.

Of the 49 minutes, the exact period took 5, and the checks, reports and freeing of memory 5.5. Both use one thread, and the latter was not profiled.

## Scans of all members

In 20 s of samples from the history of `large-mesh`, three functions of the periodic comparison visited all 1,200 members.

| Function | Share of samples | Now |
| --- | --- | --- |
| `compute_extended_digest` | 21 % | Constant time, with the same result |
| `list_successors`, for a pass that is rarely due | 5 % | Called only if it is due |
| `list_query_candidates`, with its own list of successors | 14 % | Unchanged |

The last can choose one neighbor first, and list the members only if that one is silent. That keeps the distribution but changes every seed's random draws, so it was left for the redesign of the comparison. Zones bound its cost.
