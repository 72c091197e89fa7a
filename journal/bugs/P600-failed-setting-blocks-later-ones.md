# P600: One setting that had failed on a box kept every later one from it

**Found by** an independent test (`rollouts/failed_setting_blocks_later_settings`). A small box never got a new budget after a context had not fitted.

**Cause.** An entry has all settings, and a box adopted all or none.

**Fix.** After a failure, the same attempt omits ever more of the engine's keys that this rollout has not changed. The box then counts as done, and its note names the omitted keys. A failure of a changed key still changes nothing.

**Cost.** Up to eight checks in one attempt, and one failed check in each later config rollout.

**Tests.** `setting_that_has_failed_on_a_box_does_not_block_a_later_one`.
