# P281: Half of the boxes lost a trending template before its prompts arrived

**Fixed.** The median TTFT of `stampede`, seed 101, had risen from 0.74 to 1.3 s.

**Wrong guess.** [The budget's entry](../airtime-budget.md#edits-stampedes-and-cold-starts) suspected the wait of elected copies. Without that wait, the median was 1.64 s instead of 1.49.

**Cause.** The prompts' token sources showed it: long after the trend, about half of the boxes had only the first 256 to 1,024 of its 1,200 tokens. A trending template stays in the memory tier, where staged copies outranked it.
A 512 MB box's tier has 12 MiB, of which staged copies may take seven eighths, and the template needs 4 MB. This is [P280](P280-staged-copies-displace-a-suspended-prefill.md)'s kind.

**Fix.** For five minutes, the latest trend's blocks outrank staged copies, within half of the tier. Suspended prefills and private blocks outrank them, because any member can declare a trend.
Flushing the staged copies first was rejected: with small caches, that costs each of the 600 boxes a delta.

| One run each | Before | After |
| --- | --- | --- |
| `stampede`, seed 101: median TTFT; control packets/s | 1.49 s; 237 | 0.79 s; 247 |
| Its bursts of 60 and 300 s: median TTFT | 1.47, 0.99 s | 0.75, 0.73 s |
| `cold-start`, seed 1, which has many trends: p99 excess; control packets/s | 7.41 s; 221 | 7.38 s; 222 |

On seed 2, the median fell from 1.82 s at `cc81a242` to 0.80 s. The second build also had two changes that act only after an edit or a restart. The p95 stays at 11 s: the first prompts of a burst arrive before any box has computed the template.

**Test.** `later_blocks_do_not_displace_a_trending_template_from_memory`.
