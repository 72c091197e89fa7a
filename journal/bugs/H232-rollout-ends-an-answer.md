# H232: A rollout ended a running answer on a box with sharing off

**Found by** a model that had not written the rollouts, before their release. One of five answers of ten seconds got a 503.

**Cause.** The box restarted at a fixed time, so that the restart revealed no request.

**Fix.** It finishes its answers, and a secret random delay hides that wait. See [rollouts.md](../rollouts.md).

**Tests.** `box_with_sharing_off_finishes_its_answer_before_it_switches`.
