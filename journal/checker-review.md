# Reviewing the checks and the simulator

All results are from the simulator with the stand-in engine.

## Problem

The fuzzer passed 10,000 seeds, but a pass showed no margin, and nobody had read its checks against the promises
since they were written. The generator and the simulator had to stay as they were, because failures of specific
seeds were being fixed at the same time. Refactorings were checked by comparing the whole traces of six seeds.

## Checks that were weaker than their promise

| Check | Gap | Now | Effect on seeds 0..3700 |
| --- | --- | --- | --- |
| `catalog_delay` | It looked at one instant, the deadline, so an update that removed a block later passed | The block must stay | None |
| `catalog_delay` | After a restart it counted from the node's first report of its neighbors, so a slow start was free | From the start | Seeds 846 and 3344, below |
| `fetch_delay` | Only prompts that abandoned a fetch, and none in the 30 s after an outage: 3 % of the answers | All answers | Seeds 740 and 2264, below |
| `has_neighbors` | A neighbor that did not list the node counted, and the exemption used the node's own member list | Mutual, with the true models | None |
| `revoked_contact`, `revoked_fetch` | A node with an old disk was exempt until it had the revocation again | It must give nothing while all others have it | None after the fix in [revocation.md](revocation.md) |
| Quick seeds | Seeds 0..12 never changed a model | 16 seeds, which must inject all 25 kinds of fault | |
| `answer_text` target | It passed if the parser dropped the whole output | An empty result is checked too | |

They found three defects:

| Seed | Defect | Fix |
| --- | --- | --- |
| 846, 3344 | A node took 46 s to start. Hours of failing writes had left a temporary file per attempt, and it removed them one by one on slow flash | A retry reuses the name |
| 740 | A background job read all its cached blocks before it yielded: 0.76 s instead of 0.2 | The read is interrupted |
| 2264 | A prompt's removal of a damaged block waited for the save of another key with the same one of 32 locks | One lock per key |

I first took 2264 for an error in the check's allowance for flash, and meant to double that. The prompt's
computation began exactly one operation after an unrelated save ended, which led to the lock.

One new check was wrong. `revoked_contact_after_start` counted a request that the restarted node received and did not
answer (seeds 2280 and 2926). It now counts what reaches the revoked node.

## Planted bugs

No planted bug had ever been reported as `unanswered`, `slow_fallback`, `broadcast` or `has_neighbors`; each has one now.
`member_list` has none of its own, but reports the missing fsync of records. A box that skips its catch-up was reported by 0 of 40 seeds and 2 of 300, because it
needs an old disk, a revoked neighbor and a race. A case written for it reports it, so the script also runs the saved cases.

## Gaps that remain

The two gaps of the disk were [closed later](disk-model.md).

- **One-sided neighbors.** In 32 of seeds 0..300, a connected node listed another that did not list it for over 30 s,
  once for 1,172 s. A lost `Unlink` was repaired only by the next message, and is now repeated for 13 minutes. The
  effect is a stale summary, which the promise allows, so it is no check.
- **Privacy by requester.** I meant to require that a node asks only for texts that it marked itself. Every text of
  a workload is marked or published, so that check could not fail. It needs unmarked prompts in the workload format.
- **A synced write is atomic.** Latency precedes an operation, so a power-off never falls inside one. A store that
  writes in place is caught only through failed writes. Tearing the write in flight would change every seed, so I
  tried it in a throwaway build: seeds 0..400 passed.
- **Disk operations overlap** in `fuzz`, whereas an SD card serves one at a time. With serial disks in a throwaway
  build, 6 of seeds 0..400 failed `prompt_delay`, by up to 0.6 s beyond its limit, and nothing else failed. All six were
  prompts without an abandoned fetch on slow flash, presumably reads behind other operations. That was before the last two fixes above.
- **Large seeds have few faults.** The generator divides the rate of faults by the density of prompts, so a seed has
  about as many fault events with 600 nodes as with 6, each on up to a third of the nodes.
