# P884: A box without a model reported no problem

**Found by** an independent test (`rollouts/box_without_model_reports_no_problem`). It gave 503 to every prompt, while `doctor` said "no problems found" and the building view "4 of 4 without problems".

**Cause.** The placeholder of H410 appeared only in notes. The box's phase was that of its download.

**Fix.** Its phase is `disk_error` until it has a model, which is the problem `failed_rollout` in 0.8.0 too.

**Cost.** `rollout status` no longer shows that box's download phase; its own status does.

**Tests.** `box_without_its_own_model_switches_after_a_restart`.
