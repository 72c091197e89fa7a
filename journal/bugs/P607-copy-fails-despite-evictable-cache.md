# P607: `rollout model` failed for lack of space on a box with enough evictable cache

**Found by** an independent test (`rollouts/upload_fails_despite_evictable_cache`). The box lacked 24,576 bytes.

**Cause.** The store follows the free space every 10 s, and a local copy is faster.

**Fix.** If eviction would make room, a write updates the store's budget and waits for up to 20 s.

**Cost.** None.

**Tests.** `fast_copy_waits_for_the_eviction_of_a_full_cache`.
