# P882: An upgraded box forgot the failure that had paused a rollout

**Found by** an independent test (`rollouts/upgrade_forgets_failure`). `rollout status` showed a pause by failures, and every box as waiting.

**Cause.** A failure holds only for the other kind's target that it was checked with, and 0.8.0 saved none.

**Fix.** Such a failure holds while the rollout is paused. Otherwise the box tries once more, which ends W555 on it.

**Cost.** None.

**Tests.** `failure_saved_by_release_0_8_is_reported_during_its_pause`.
