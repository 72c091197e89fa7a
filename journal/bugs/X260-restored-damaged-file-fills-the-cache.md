# X260: The checker did not count a damaged file that a power cut had restored

**Symptom.** `kvmesh-lab fuzz --seeds 50866..50867` reported that node 4 removed the saved block ff20e06b at its start, within its budget.

**Cause.** No saved block was lost. A backtrace showed that `enforce_budget` evicted ff20e06b, a private block of 39 tokens.
The trace has no save of it: the node had write errors, and the file stayed outside the index. The power cut also undid the unsynced removal of the damaged block 96fbad49, of 1 MB.
The node's files then exceeded its 10 MB, and it counts a file until it has read it. The checker counted only the intact files of a listing.

| Option | Verdict |
| --- | --- |
| Evict only after verification | Rejected. Verification takes up to 50 s, during which a full disk must still be freed for the log |
| Sync the directory after each removal | Rejected. It costs an fsync per eviction, and a failed save leaves a file too |
| Exempt the removal of blocks that were never reported as saved | Rejected. It is weaker, and the same eviction could have taken a saved block |
| Count a listed damaged file until its removal, a save, a reset or the next listing | Chosen |

**Wrong guess.** I first suspected the key of private blocks, because the block appears in no other node's trace.

**Tests.** `a_damaged_file_that_a_power_cut_restores_fills_the_cache_until_its_removal` requires the violation without the file, and after its removal. The case is `power-cut-restores-files-beyond-the-budget`.
