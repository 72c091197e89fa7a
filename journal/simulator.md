# The link model, the simulator's speed, and random faults

All timings are from a shared 32 vCPU AMD EPYC VM at a load average of 50 to 100, mostly from single runs,
unless a section says otherwise.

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

## Speed, second attempt

Every experiment waits for the simulator. The goals were one minute for `peak` and three for `published`
and `default-cache`, in under 4 GB. The memory goal is met; **the three time goals are missed**.

All figures are CPU time for seed 1 of `building` with the stand-in, at a load average of 15 to 50. The
load changes a run's time by 10 % or more, so the `peak` pairs ran side by side. The other rows are single
runs at different times.

| Workload | 0.4.0 | 0.4.0's node on the new simulator | Peak RSS |
| --- | --- | --- | --- |
| `peak`, three pairs | 161, 175, 180 s | 131, 144, 139 s | 1.20 to 1.35 GB |
| `default-cache` | 370 s (elapsed) | 293 s; 316 s at a higher load | 3.5 to 2.2 GB |
| `published` | 866 s | 767 s | 2.5 to 2.9 GB |

`prompts.jsonl` is byte-identical to 0.4.0's for all three. These runs precede the change of cipher below,
and the first `peak` and `default-cache` runs also that of the delay estimate. `published` was dominated by
the node, which tokenized every template and rebuilt its trust table on each publication. With the node of
1d895f4, which does neither, it takes 377 s and 2.8 GB; `default-cache` takes 344 s and 2.9 GB, and `peak`
159 s and 1.5 GB.

Each change's gain is the time of its own code in `perf` samples of `peak`:

| Change | Before | After |
| --- | --- | --- |
| Memoized X25519: both sides compute the same secret, and static keys recur | 10.8 s | 6.5 s |
| A signature enters the memo when it is made | 1.8 s | 0.3 s |
| aws-lc's ChaCha20-Poly1305 for datagrams (the figures include QUIC's) | 12.3 s | 7.6 s |
| A record segment is scanned for compaction only after enough bytes were removed | 2.9 s | 0.5 s |
| The delay estimate reads the clock once | 4.0 s | 2.2 s |
| No scan for idle sessions before one can have expired | 2.1 s | 0.8 s |
| Routes name their link | 5.8 s | 5.4 s |
| Cached sort keys for peers; a sorted vector for summary deltas | 0.7; 0.4 s | 0.5; 0.2 s |
| The checker looks for lost keys only in summaries that lost a bit | 0.7 s | 0.3 s |
| mimalloc, with its huge pages | | Not isolated. The first pair gained 19 s beyond the rows above |
| Traces share one copy of each summary; disks pool a block's payload | | `default-cache`: 3.5 to 3.0, then 2.2 GB |

The memo is a direct-mapped table of exact results, enabled only by the simulated network. A forged
signature is still verified, and fails. mimalloc is the probable cause of the higher RSS of `peak` and
`published`. Huge pages alone, with glibc's allocator, took `peak` from 157 to 142 s in one comparison.

| Rejected | Result |
| --- | --- |
| Bloom filter lookups without an early exit, to overlap cache misses | Slower: 5.4 to 6.8 s. Added in 3995a7f and reverted |
| Profile-guided optimization with `target-cpu=native` | 9 and 14 % faster, but needs two more builds of over 2 minutes each |
| One timer for a whole prefill instead of one per step | Not built: the engine's prefill is 1 to 2 %, and the order of simultaneous events would change |
| Nodes on several threads | Not built: a node can run 1 ms ahead, and `peak` has under one packet per ms |
| The mesh cache as the default | It saves 30 to 40 s, but its restart changes results |

I expected signatures, prefill and the checker to matter. In `default-cache` they take 10, 6 and 3 s of
293. The largest shares are the node's: summary exchange (15 %), ranking the cache on every save (8 to
10 %), compressing a text for every chunk (8 %), and hashing all members to rank them (4 to 8 %). Removing
all of those would still not reach the goals. `peak` sends 4.7 million packets at about 30 µs each, all
work included; a minute allows 13 µs.

## Speed, third attempt

The goals were the same, and **all three are missed again**. Runs take about a fifth less time.

The figures are CPU seconds for seed 1 of `building` with the stand-in. "After" is 0.5.0 with the
[split of the node](node-components.md) and the changes below, and without other changes of behavior, so
`prompts.jsonl` is byte-identical in every pair.

| Workload | 0.5.0 | After | Method |
| --- | --- | --- | --- |
| `peak` | 227, 222, 222 | 179, 179, 224 | Alternating, on an idle 32 vCPU VM. The last run waited 8 s for its host |
| `default-cache` | 287, 290, 284 | 219, 217, 271 | At the same time as `peak` |
| `published` | 608 | 488 | One pair, side by side, at a load average of about 60 |

Peak RSS fell by at most 3 %. `long-tail` was profiled, but not run to its end.

| Change | Its code in `perf` samples |
| --- | --- |
| Verifier rankings are cached per box, and memoized between simulated boxes | About 8 % of part of `peak` before; under 0.5 % afterwards |
| Compression of texts is memoized | 7 % of part of `default-cache` before; under 1 % |
| Layouts reuse their full blocks; sizes are counted without encoding; identifiers compare by words | About 4 % before; not isolated afterwards |
| Neighbor discovery has no quadratic scans | About 8 % of the first 100 s before; not isolated afterwards |
| The four rows above together | `peak`: 265 to 232 s, side by side |
| Valuation copies the neighbors' filters once, and tests three bits before it branches | 20.8 to 8.9 s |
| Hash sets in the valuation of held blocks | 33.0 to 19.0 s, including its share of the row above |
| aws-lc signs | 7.8 to 4.3 s |
| `simulate` counts no heap bytes, and keeps free pages (5a41d86, reverted) | **No measurable gain**: allocator 36.7 and 37.0 s, page faults 7.9 and 7.3 s |
| The four rows above together | `peak`: 397 to 362 s, side by side at a load average of 70 |
| A flat index of advertised blocks | 17 % of `long-tail` before; not measured afterwards |
| Only changed published templates are loaded | 6 % of part of `published` before; not isolated afterwards |

I expected the allocator's trailer to cost a size class and a cache miss per allocation. The profile
does not show it.

| Rejected | Result |
| --- | --- |
| The checker on another thread | Not built: it takes about 1 % |
| Cryptography on other threads | Not built: experiments already use one core per seed |
| Closing the invitation after the first 64 boxes | No gain: each later box spread the closure as it joined |

### Roofline

`peak` sends 5.2 million packets, now at 34 µs each with all work included. A minute allows 11.5 µs. Before
the valuation's changes, the planner and eviction took 27 % of the profile, the scheduler and the engine 10 %,
and QUIC 11 %. Most of the rest is the datagram transport and its protocols, in parts of under 7 %. With a free
planner and a free engine, a run would still take about two minutes. Reaching one needs fewer packets, or
a history that is not simulated packet by packet, and either changes the results.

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
