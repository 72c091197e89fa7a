# Staging copies in temporary files

Simulator, 600 boxes, seed 1, SmolLM2's profile (112.5 tokens/s). "p99" is p99 excess TTFT in seconds. Each figure is one run.

## Problem

A group of copies waited in the memory tier for its delta, so that tier's size set the number of deltas. The simulator gave every engine profile 32 MiB.
A real box with 512 MB has 12 MiB, or 6 MiB with granite. I found that while reading the limits of the fetch buffer. No measurement had shown it, since stand-in processes have 32 MiB too.

A delta costs a box 134 s of its packet budget. The library's 620 MB take 22 deltas with 32 MiB, and about 69 with 12 MiB, which is 9,200 s of the 11,500 s before the peak.
granite's 1 GB would take 170. A profile now has both buffers' sizes.

## Options

| Option | Verdict |
| --- | --- |
| Save each copy at once, and announce it later | Breaks the promise that a saved block is in the catalogs within 30 s |
| Keep the larger tier | A box with granite has no such memory |
| Write a full tier to temporary files, and rename them when the group is saved | Chosen. No byte is written twice, and a group's age has the same bound as before |

| `default-cache` | `building` | `flat` |
| --- | --- | --- |
| 32 MiB, as simulated before (118.8 tokens/s) | 0.82 on 14 other seeds | 3.94 |
| 12 MiB, and a delta for each full tier | 7.22 | |
| 12 MiB, and staged files | 0.75 | 0.83 |
| The same on seed 2, with the [write price](write-price.md) | 0.67 | 0.67 |

The second row emulated the old rule with a temporary switch. `flat` gains because its airtime budget went to deltas. What remains in both is the time to restore 2,000 to 2,400 tokens, 0.62 to 0.74 s.
Keeping prefixes decoded in the engine's unused cells was not built: those prompts use rare templates.

## Details, and what went wrong

- **Evictions.** At first, staging evicted like a save. Each eviction then caused a delta that no budget paid for: `peak` had 302 packets/s instead of 248.
  Now staging displaces only blocks without a value, whose entries leave the summary with the next delta. Any other group waits for its delta, as before, and `peak` has 5.47 s at 242 packets/s, against 5.10 with 32 MiB and 118.8 tokens/s. Seed 2 has 5.49. `house-update` has 6.40, against 6.98 with 32 MiB.
- **The checkers** knew only saved blocks, and reported those evictions as removals from a cache with free space. The trace now has staged blocks.
- **Restarts.** A staged file gets its name after its fsync, stays staged across a restart, and is read once more before its save. A pinned template goes to a file within seconds, so a crash no longer costs it.
  An orderly stop saves no group, which would be announced only after the next start.
- **Suspensions.** The small tier exposed a slow fallback: a preemptor's blocks displaced those of the suspended prefill, which lost 3 s. Blocks that fill more than half of the tier are now offered to flash.

## Fetching in windows

A transfer ran from the template's back until the buffer was full, and the engine then computed all the rest: 3,700 of 6,000 granite tokens. A request now covers only the first blocks that fit the free buffer.
In a test with 3,000 tokens and a buffer for 512, the wait is within 20 % of that with a buffer for all. Templates of the reference workloads fit, so they do not change.
