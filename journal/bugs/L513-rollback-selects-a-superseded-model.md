# L513: A rollback installed a model that no box ran

**Found by** an independent test (`reports/rollback_selects_superseded_model`). After a rollout had replaced an unfinished one, the rollback selected the unfinished one, and every box deleted the proven model.

**Cause.** `previous_target` followed from whether the current rollout was paused in the command's zone, not from what the boxes run.

**Fix.** `rollout model` and `rollout config` poll the site, and `plan_rollout` keeps the current target as the previous one only if most boxes that respond have it, or if it is a running rollback. A rollout of what most boxes still run counts as a rollback.

**Cost.** One poll per command, which takes 20 s among 600 boxes. The command fails if the poll does. A report can be as old as in `rollout status`.

**Tests.** `busy_box_follows_a_rollback_that_skips_a_model_which_no_box_ran`, and `random_histories_end_on_the_last_target_and_lose_nothing`.
