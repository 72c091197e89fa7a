# Memory, and the default context

[The memory budget](memory-budget.md) has since replaced the check at the start.

**Problem.** Home Assistant's and Open WebUI's tool definitions can exceed 4,096 tokens. We wanted 8,192 as the default, if
the peak RSS of a busy box stayed under 480 MB. The documented 364 MB covered only one prompt.

**Decision.** The default is 8,192 tokens if the weights, that context's state and a box's full buffers take at most 75 % of the
machine's memory or the cgroup's limit. With SmolLM2-135M, that is a box with 1 GB. **A box with 512 MB keeps 4,096.** The
fingerprint does not depend on the context length, so both kinds share state, and an upgrade needs no step.

## Measurements

`bench/measure_memory.py` fills one buffer after another. Real processes, SmolLM2-135M, x86-64, two engine threads, one run each:

| Peak RSS (MB), cumulatively | Start | A full context | A grammar and conversations | A fetch | Preemptions |
| --- | --- | --- | --- | --- | --- |
| 4,096 tokens, with the new decoded tier | 321 | 360 | 469 | 473 | 532 |
| With a fixed `mmap` threshold of 1 MiB | 318 | 357 | 486 | 504 | 505 |
| With one of 128 KiB; nothing was fetched | 319 | 356 | 485 | 501 | 502 |
| **Final:** 256 KiB, a trim after loading, and 60 instead of 90 MiB of snapshots | 315 | 355 | 450 | 466 | **468** |
| 8,192 tokens, with the new decoded tier | 416 | 495 | 605 | 622 | 698 |
| **Final,** with 90 MiB of snapshots | 409 | 490 | 602 | 663 | **664** |

A snapshot replaces decoded blocks, so the last stage should add nothing. It added 59 MB, because glibc raises its `mmap`
threshold to the largest freed allocation, and then kept the freed copies in its heap. The stages do not fill the tables of a large mesh, or the fetches of
several waiting prompts. A box with 1 GB has 4,096 snapshot tokens, as the plain stand-in does. One with 512 MB has 2,730, as the profiles do.

Where the memory goes with 8,192 tokens, from the process's mappings and the buffers' limits:

| Part | MB | Can it shrink? |
| --- | --- | --- |
| Keys and values, as f16 | 195 | Only with another fingerprint. 6 MB are padding to a multiple of 256 cells |
| Weights | 143 | No. There is one copy, and none is repacked |
| Program and calibration | 30 | No. The kernel can evict these pages, but RSS counts them |
| Heap after the start | 45 | Partly. It holds the vocabulary, and what the check at load time freed |
| The context's coded records | 24 | No: the cache cannot give them back |
| Attention scores of one batch | 21 | By 10 MB, with batches of 32 tokens from position 4,096 on |
| Memory tier | 34 | At the cost of conversations' hits, and of saving in groups |
| Snapshots and decoded prefixes | 94 | At the cost of preemption and of fast local hits |

The first six rows add up to 458 MB, and trimming all that we can would leave about 420. The last two are what keeps a busy
box's TTFT low, and a fetch adds 24 MB. So 480 MB would need both the trimming and the loss of most preemption.

## Options that we did not build

- **Snapshots as coded records** take an eighth of the memory, but a resume then costs an import, and generated tokens have no records.
- **Committing the cache's pages on demand** helps an idle box, not the peak. Values are stored by channel, so a short prompt touches at least every fourth page.
- **Growing the context for a long prompt** holds both contexts while the state is copied, and still coincides with a snapshot.

## What the longer context exposed

- A snapshot holds at most 4,096 tokens, and a preempted prefill lost the tokens before it. A prompt of 7,680 tokens with two interruptions
  took 255 s instead of 180 (simulator). The front now goes to the memory tier, and the prompt takes 187 s.
- My first version read the memory size with the `sysinfo` crate. That reads `/proc/meminfo`, which the package's `ProcSubset=pid` hides,
  so every installed box would have kept 4,096. It now uses the system call.

## 12,288 tokens with 1 GB

Open WebUI's first prompt has 7,650 tokens with granite-4.0-350m, so a context of 8,192 refused its fifth message. The rule still assumed the 330 MB of buffers that 0.7.0 had measured.
`python3 -m bench measure memory --memory-mb 950 --context-tokens 12288` gave peaks of 329 MB after the start, 588 after a full context, 677 after three fetches, and 707 after the bursts (one run; 44 MB are the program's own pages).
That is 274 MB beside the weights and the state, and leaves a quarter of the 950 MB that Linux reports. Smaller buffers for this size of box were the alternative, and are not needed.
