# H21: A 512 MB box can need more memory than it has

**Partly fixed. Found by** a model, which calculated 548 MB for `f16` state with full buffers, before a large mesh's 63 MB of revisions. A first run, without records or a limit, peaked at 424 MB.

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

**Not built.** Weights, context and heap take 316 MB, which leaves 94 MB on that machine. Mapping the weights would let the kernel evict them, but a damaged card could then change answers.
Earlier revisions could stay on flash instead of in memory.
