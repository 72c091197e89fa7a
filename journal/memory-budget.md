# One memory budget

**Problem.** The kernel killed boxes that had passed the check at their start ([H556](bugs/H556-busy-box-exceeds-memory.md), [H557](bugs/H557-memory-check-omits-terms.md), [H21](bugs/H21-memory-with-f16.md)).
The check added 100 MB to the file's size and the uncoded state. It ignored the system, and a large box got its large buffers whatever the model left.

**Decision.** `MemoryBudget::new` runs before the weights are allocated, at a start and in a rollout's check.

| Term | Default model, MB | Source |
| --- | --- | --- |
| The system | 64 of 491 | Debian 12 in a virtual machine. In a cgroup, what its other processes occupy, up to that |
| Weights | 242 | The backend's layout, or llama.cpp's size |
| Vocabulary and batch | 36 | 260 bytes per token of the vocabulary, and the cache of 640 tokens. Measured at the start: 36 for granite, and 21 for SmolLM2, whose estimate is 21 |
| 4,096 tokens | 87 | The cache, and 40 % for its coded form. On llama.cpp's backend, the sizes of two contexts that allocate nothing |
| Buffers, requests, a grammar and the heap's slack | 29 | Fitted to the sustained load |
| Texts and members' records | 10 | 6.2 MB of texts took 9.5 MB on stand-in boxes. 600 members took 1 MB in an earlier run |
| The program's pages | 20 | Left free |

What remains goes to larger buffers, in proportion, and then to the larger limits for requests. The default context falls to 1,024 tokens if it must.

## Measurements

The load of `install/default_box_is_killed`, with release builds under an enforced limit of 427 MB, in a mesh of three, on four shared cores. One run each.

| Version | Texts | Duration | After the start | Peak, MB |
| --- | --- | --- | --- | --- |
| 0.8.0, in the original report | 5 KB | 69 to 100 s | 290 | Killed; 435 to 444 with a higher limit |
| One heap from the start, and a trim before each extension | 5 KB | 5 minutes | 284 | 402 |
| Also logits of the last batch only, and shorter drafts near a full context | 6.2 MB | 7 minutes | 278 | 407 |
| Also refusing an oversized chat before it is rendered | 6.2 MB | 30 minutes | 278 | 408 |

The last run answered 2,900 requests and refused 689 oversized ones. It exceeded 404 MB in 4 of its 60 half-minutes. I expected its change to remove the spikes, and it made no visible difference.
Two walks of the heap near 400 MB found 3 and 10 MB of resident free chunks; the rest was live. Nine schemas near the limits of size, alternatives and patterns each added at most 3 MB to the box's process.

**This misses the aim of 20 MB free by 1 MB,** and by about 3 MB with the records of 1,200 members, which no run had.

**Cost.** Trimmed pages must be faulted in again. With one thread, a short prompt after 300 cached tokens took 28 to 33 ms of CPU time, against 23 to 31 ms in 0.8.0 (seven alternating runs; the median pair differs by 2 ms).
An answer of up to 100 tokens took 1.07 to 1.42 s, against 0.98 to 1.28 s. Both include tokenizing on another thread, and neither had the small box's shorter drafts.

## Options that were not taken

- **The sum of all limits** is about 125 MB for a small box, where 50 are left. No default model would start. So the buffers' term is a measured peak, and members that fill the library of marked texts (16 MiB) at the same time are not covered.
- **Reading the process's memory after the load** is exact for the vocabulary, but comes after the allocation that kills, and would name another longest context at each start.
- **Reserving the system's share in every cgroup** would refuse the default model in a container of 427 MB.
- **A limit on texts that follows the smallest box** needs a new field in the status reports, and fails when a smaller box joins later. 6 MiB are about 1.5 million tokens, whose state no card holds.
  Commands enforce it, so concurrent edits can exceed it by their own size, and a library of 0.8.0 by any amount.
- **A smaller buffer for fetches** would gain up to 6 MB, but shorten what a prompt can fetch. Not measured.
