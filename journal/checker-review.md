# Reviewing the checks and the simulator

All results are from the simulator with the stand-in engine.

## Problem

The fuzzer passed 10,000 seeds, but a pass showed no margin, and nobody had read its checks against the promises
since they were written. The generator and the simulator had to stay as they were, because failures of specific
seeds were being fixed at the same time. Refactorings were checked by comparing the whole traces of six seeds.

## Checks that were weaker than their promise

| Check | Gap | Now | Effect on seeds 0..1800 |
| --- | --- | --- | --- |
| `catalog_delay` | It looked at one instant, the deadline, so an update that removed a block later passed | The block must stay | None |
| `catalog_delay` | After a restart it counted from the node's first report of its neighbors, so a slow start was free | From the start | Seed 846, below |
| `fetch_delay` | Only prompts that abandoned a fetch, and none in the 30 s after an outage: 3 % of the answers | All answers | None |
| `has_neighbors` | A neighbor that did not list the node counted, and the exemption used the node's own member list | Mutual, with the true models | None |
| Quick seeds | Seeds 0..12 never changed a model | 16 seeds, which must inject all 25 kinds of fault | |
| `answer_text` target | It passed if the parser dropped the whole output | An empty result is checked too | |

In seed 846 a node took 46 s to start. Two hours of failing writes had left temporary files, and it removed them
one by one on slow flash before anything else.

## Gaps that remain

- **One-sided neighbors.** In 32 of seeds 0..300, a connected node listed another that did not list it for over 30 s,
  once for 1,172 s. A lost `Unlink` is repaired only by the next message, because nodes are silent when idle. The
  effect is a stale summary, which the promise allows, so it is no check.
- **Privacy by requester.** I meant to require that a node asks only for texts that it marked itself. Every text of
  a workload is marked or published, so that check could not fail. It needs unmarked prompts in the workload format.
- **A synced write is atomic.** Latency precedes an operation, so a power-off never falls inside one. A store that
  wrote in place would only be caught through failed writes. Tearing the write in flight would change every seed.
- **Disk operations overlap** in `fuzz`, whereas an SD card serves one at a time.
- **Large seeds have few faults.** The generator divides the rate of faults by the density of prompts, so a seed has
  about as many fault events with 600 nodes as with 6, each on up to a third of the nodes.
