# P610: after a clock correction, `rollout pause` paused the wrong rollout

**Found** by an independent test, `usage/rollout_selected_by_clock`.

**Cause.** The default kind is that with the latest time, although the later command had read the earlier entry.

**Fix.** `sign_rollout` signs a time above that of the other kind's head.

**Cost.** A time that was ahead passes to the other kind, where it decides only concurrent edits.

**Tests.** `rollout_is_later_than_that_of_the_other_kind_whatever_the_clock`.
