# P422: Neighbors listed a restarted box's damaged blocks for up to ten minutes

**Found** by a review of the promise that a restarted box serves a block intact or does not advertise it.

**Cause.** Neighbors keep a [stale summary](P6-late-catalogs.md#stale-summaries) until they get a complete one. To spread the snapshots of a power cut, a box deferred that by up to a second per member, even if it had found damage.

**Fix.** A box that has found a damaged block defers nothing. The block leaves the catalogs with the first publication after the verification.

**Why the entries stay until then.** Only a read tells a damaged block from an intact one, and a default cache takes 50 s to read. Dropping the stale summary at the restart would make the intact blocks miss the catalogs' 30 s.
The restarted box never sends such an entry, and a request for it is a miss, which the brief allows of stale entries.

**Not traced.** In `fuzz --nodes 600 --routing hwmp`, seed 69501 once had a summary with a damaged block that arrived after the restart.

**Cost.** The snapshots of boxes with damage are sent earlier, and not spread.

**Test.** `damaged_block_leaves_the_catalogs_as_soon_as_a_restart_has_verified_the_cache`.
