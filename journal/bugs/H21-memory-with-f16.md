# H21: A 512 MB box can need more memory than it has

**Fixed by [one budget](../memory-budget.md) and a limit of 6 MiB on published texts; this is the earlier history. Found by** a model, which calculated 548 MB for `f16` state with full buffers, before a large mesh's 63 MB of revisions. A first run, without records or a limit, peaked at 424 MB.

**Reproduced** in two ways:

- `bench/measure_memory.py --record-mb 70`, in a cgroup of 512 MB. The kernel killed the box with **coded** state, which I had taken for the smaller case: its calibration and the context's records outweigh its smaller fetches.
- An independent model ran the package in a virtual machine with 512 MB. Debian left 427 MB, and the kernel killed the box at 410 MB of anonymous memory, during a long prompt and 16 refused chats of 0.9 MB. Plain use reached 413 MB on the host.

**Causes.** A running prompt's fetch had no limit, and each waiting one had its own. The snapshots' 60 MiB left nothing for the system or for records.

**Fix.** All fetches share a sixteenth of the memory. With up to 600 MB, snapshots and decoded blocks get 12 MiB. The limit of a version 1 cgroup counts too.

| One run each, with 70 MB of records | Before | After |
| --- | --- | --- |
| `coded`, limit of 512 MB | Killed | 502 MB |
| `f16`, limit of 512 MB | 509 MB | 498 MB, with only the limit on fetches |
| `coded`, limit of 427 MB | Not run | **Killed** |

Without records, the burst of chats takes 415 MB of anonymous memory instead of at least 453. That is still at that machine's limit.

**Tests.** `fetched_state_of_all_prompts_has_one_memory_limit`. `test_known_issue[H21]` is the table's last row.

**Cost.** On a box with 512 MB, a prefix of over 270 tokens is decoded again after another prompt, and a fetch of `f16` state ends after about 1,450 tokens: at 40 Mbps, a template of 3,300 took 41 s instead of 18.
My first version applied that limit to every context of 4,096 tokens, whatever the memory.

## Second fix: smaller buffers

A burst of refused requests alone raised an idle box from 316 to 391 MB. With up to 600 MB of memory, these limits now apply:

| Buffer | Before | After |
| --- | --- | --- |
| Unsaved blocks | 32 MiB | 12 MiB, and 3 more for shared ones |
| Blocks that wait for flash | 24 MiB | 9 MiB |
| Fetched state | 32 MB | 12 MiB |
| Arriving request bodies | 32 MiB | 4 MiB |
| Waiting requests | 24 MiB | 6 MiB |
| JSON values of a request | 50,000 | 12,000 |

`bench/measure_memory.py --memory-mb 480 --thread-count 2` now ends with such bursts. The figures are one run each of a debug build: the peak RSS, of which the kernel can evict up to 40 MB of program, plus the schema process's heap.
The box read that size from a mock cgroup file, and no limit was enforced. The case with a real cgroup was not run again.

| State | Published texts with revisions | Peak |
| --- | --- | --- |
| `coded` | 7 MB | 423 MB |
| `f16` | 7 MB | 376 MB |
| `coded` | 70 MB | **489 MB** |

**Test.** `tests/test_small_machine.py` allows 412 MB for a full context, a grammar and the bursts. It measured 429 MB before, and 395 MB after.

**Cost.** Such a box keeps fewer conversations in memory, and saves copies in smaller groups, which the simulator's profiles do not model. It fetches about 550 tokens of `f16` state at a time. More than four simultaneous bodies of 1 MB get 429.
With `f16` and no room on flash, 21 interruptions made a prefill of 24 s take 132 s.

## Anonymous memory of a release build

The kernel cannot evict anonymous memory, so I sampled it every 20 ms, with page tables and the schema processes. These are runs of `bench/measure_memory.py --memory-mb 427 --thread-count 2` on 9c8be6a, in a mesh of four.
Again no limit was enforced: these runs used no cgroup.

| State | Published texts with revisions | Peak RSS | Anonymous |
| --- | --- | --- | --- |
| `coded` | 30 MB | 439 MB | 404 MB |
| `f16` | 70 MB | 442 MB | 420 MB |
| `coded` | 70 MB | 485 MB | **452 MB** |

An earlier run of the first row had 444 MB of RSS, and no valid sample, because the sampler counted a forking child twice.
The virtual machine killed the box at 410 MB, so 30 MB of texts leave no room for a large mesh's other records, and 70 MB fit with neither format. The known issue therefore keeps its 10 MB.
The smaller buffers also caused [P91](P91-context-exceeds-value-limit.md) and [P92](P92-replay-delays-short-prompts.md), so I did not shrink them further.

**Open.** Published texts have no limit, and their revisions stay in memory. Members' records (39 MiB), the library (16 MiB) and the schema processes (56 MiB) also have limits that such a machine cannot meet together with a full context.
Keeping revisions on flash needs a fallible read wherever a record is sent. Compressing each against its successor avoids that, but changes every use of `Record::encoded`; neither was built.
Mapping the weights or the records would let the kernel evict them, but a damaged card could then change answers or kill the process.

## Under an enforced limit, with the default model

`python3 -m bench measure guest-memory` on `255c4bf8`: granite-4.0-350m in Debian 12 with systemd, in QEMU with 512 MiB and no swap, in a mesh of four. One run.

| After | Largest anonymous memory | Least available memory |
| --- | --- | --- |
| The start | 289 MB | 153 MB |
| A grammar, and conversations that exceed the memory tier | 301 MB | 140 MB |
| Three concurrent fetches that each fill the context | 391 MB | 51 MB |
| 200 published templates of 1,000 tokens | 391 MB | 51 MB |

The last stage, a preempted prompt during bursts of large requests, **never finished, so this run does not cover it**. It interrupted the prompt every minute, and each interruption discarded a batch that took longer. The emulated CPUs compute under two tokens a second, so the context is filled by fetches.
The mesh's records are those of four boxes, and the case with 70 MB of revisions was not run, so the issue stays open.

## A large mesh's records

Revisions are now blobs on flash, and only the texts in effect and the staged ones are in memory. `--record-mb` had therefore stopped adding any text, and was removed. `python3 -m bench measure mesh-memory` runs stand-in boxes with a real box's allocator settings, and no state. One run each:

| Anonymous memory (MB) | Median box | Largest |
| --- | --- | --- |
| 4 members | 2.2 | 2.3 |
| 600 members, read seven minutes after the start, when the sampled boxes listed all | 3.3 | 4.4 |
| 4 members, and 200 templates of 6 KB with nine revisions | 7.5 | 7.9 |
| The same with glibc's default settings | 10.2 | 29.2 |
| 4 members, and 500 templates of 42 KB, with the default settings | 30.7 | 40.7 |

So a large mesh adds about 7 MB. These runs have no advertisements and few certificates, whose limits are 12 and 16 MiB.
The virtual machine's box cannot be in such a mesh, because the other members would have to run for a quorum. It got 8 MiB less instead, and 200 templates.

| After; 504 MiB, with decoded blocks in the unused context | Largest anonymous memory | Least available memory |
| --- | --- | --- |
| The start, and a grammar | 289 MB | 141 MB |
| Three concurrent fetches that each fill the context | 389 MB | 44 MB |
| 200 published templates | 389 MB | 44 MB |
| A preemption | 389 MB | 44 MB |

**The bursts of large requests again did not finish.** After 18 minutes of them, the benchmark ended because the box closed a connection during a body, probably at its timeout of 30 s. The box still ran, and the extremes were unchanged when last read, after 12 minutes.
The context was not full meanwhile. So full buffers together with a full context have only the 404 MB that were measured without an enforced limit.

A schema process now has the highest `oom_score_adj`, so the kernel ends it and not the box.

**Still open.** Texts in effect have no limit, and take about 1.4 times their size. A grammar that passed its trial in 24 MiB is then built in the box's own process. `test_known_issue[H21]` publishes 21 MB of texts, and fails because they exceed the 15 MB that a busy box has left.
