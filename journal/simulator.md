# The link model, the simulator's speed, and random faults

All timings are from a shared 32 vCPU AMD EPYC VM at a load average of 50 to 100, mostly from single runs.

## Equal turns

The workload format says that contending senders get equal turns, but not how. In `building`,
conflicts are not transitive: two senders that are out of each other's range can both block a third.

| Option | Result |
| --- | --- |
| Start any frame whose medium is free, oldest first | Not built: a sender between two independent flows can starve |
| A FIFO calendar: each frame reserves its neighborhood | Not built: it is fair and cheap, but a waiting frame blocks senders that would fit before it |
| Yield to a sender that has waited since before one's previous frame *started* | My first version. The hand-calculated test gave the middle sender 18 of 90 frames instead of 30 |
| The same, but before that frame *ended* | 28 to 30 of 90. Chosen |

The choice lowers the saturated throughput of 1,000 nodes from 39,100 to 25,600 frames/s, because more
senders wait for a neighbor's turn. The format asks for fairness, so the lower capacity stays.

## Speed

The goal was a 600-node simulation in 60 s. It was missed. `faults-building` under `default` took
437 s of CPU time, for about 8 million packets, before replication was limited. The history of `peak`
under `textbook` takes 91 to 102 s with full-size blocks.

I expected the link model to be the cost. It is 5 to 10 % of the profile.

| Step | Result |
| --- | --- |
| First profile | About half was Curve25519: Noise handshakes, and 600 nodes verifying the same 600 records |
| X25519 from aws-lc instead of snow's default, and memoized signature checks | Curve arithmetic fell to about 20 % while the mesh forms. Boxes get the faster handshake too |
| A cache of commissioned meshes | Saves 45 to 75 s per run. It is opt-in, because an entry cannot know that discovery has changed |
| Restarting that mesh one node per 250 ms | A mistake: 150,000 packets and 20 s went to neighbors that had yet to start. They now start at once |
| mimalloc; transparent huge pages | About 4 % each in one 50 s comparison. Not adopted |
| Replacing the key exchange in simulations | Not built: the simulator should run the box's code |

What remains is flat: no function has 5 %, and the time follows the packet count. The way to a faster
simulation is a quieter protocol.

## What random faults found

| Finding | Fix |
| --- | --- |
| Two publications on different sides of a partition got the same version, and the earlier one could win although both were confirmed | `Operator` remembers the versions that it signed. The command line already did |
| After a partial heal, pings in turn took up to 96 s to notice a neighbor | Every unreachable neighbor is pinged within a fixed period |
| A node that was paused while verifying its blocks slept for as long again before advertising the rest | The gap between verifications is bounded |
| The checker took a marked template that was recomputed on an edited base for private text | It accepts those texts |
| 600 cold nodes at 12,000 prompts an hour congested the building, and summaries were up to 189 s late | The replication limits that landed meanwhile left one summary 15 s late on the same two seeds. Record pushes and pulls still reach 1 MB/s in such a burst |

Two changes made the test more lenient, and both followed failing seeds:

- After a power cut of all nodes, the checker allows 60 s for old blocks, which is the target for that case.
- The generator no longer makes fast links with 20 % loss in `building`. Routes ignore loss, so three or
  four such hops were a partition in effect. This was [undone](fuzzer-and-soak.md) later.

Bugs that I planted by hand, with 40 seeds each:

| Planted bug | Failing seeds | Reported as |
| --- | --- | --- |
| No fsync of a file | 40 | A node that cannot start, because its identity is torn |
| No fsync of the directory | 40 | The same, or `durability` |
| No check of slice digests | 25 | `wrong_answer`, `durability` |
| One fingerprint for all models | 8 | `wrong_answer` |
| Private blocks in summaries | 39 | `privacy` |

Each count can include one seed that then failed with `catalog_delay` without a planted bug.

The checker also treated a repeated `change_model` as a reset, which gave two false `durability`
reports in 5,000 seeds. Only the first change counts now.
