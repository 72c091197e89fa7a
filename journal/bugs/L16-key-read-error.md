# A read error on the key made later private blocks unreachable

**Found.** A model that tested release 0.6.0 found it with `storage/key_read_error`: a text that was saved after the error had ended was a miss after
a restart.

**Cause.** The store used a random salt for the whole process, but loaded the cipher later. So it saved blocks under keys that no later process could
derive. The same error made the statistics and the household's prefixes read as empty, and the next save overwrote them.

**Fix.** The salt is a cell that a retry fills. Until then, private blocks get provisional IDs, which the evictor never admits to flash. The ID itself
carries that mark, because a prompt that starts before the key loads offers its blocks afterwards; a flag in the store would miss those. Unreadable
statistics and prefixes are not overwritten, and are merged once they are readable.

**Tests.** `private_blocks_stay_reachable_after_a_fault_on_the_key`, `unreadable_statistics_and_prefixes_are_kept_and_merged`.

**Cost and limits.** Private text is not saved while the key is unreadable. A late merge restores the usage counts and budgets, but not the rendezvous
table, whose clock the process did not continue.
