# L515: A read error at a start evicted the blocks above the box's own budget

**Found by** an independent test (`rollouts/read_error_evicts_rolled_out_budget`). Five seconds of EIO on `selections` deleted 731 of 1,944 blocks.

**Cause.** A fallback protected only the blocks of other fingerprints, and used the budget of the configuration file.

**Fix.** A fallback uses the selected budget, which no load can fail. While the selected settings are unknown, the store evicts only for a full disk. An unlimited budget would be simpler, but would exceed the budget on every box with such an error.

**Cost.** A full cache takes no new block until the file is readable, or the log has restored the settings. With a damaged file, a paused config rollout prolongs that until `resume`.

**Tests.** `unreadable_or_lost_selections_evict_nothing_of_a_rolled_out_budget`.
