# P604: A rollback did not report the named templates that it broke

**Found by** an independent test (`rollouts/named_template_unreported_after_rollback`). The status said "done", and the name got a 400.

**Cause.** The check ran only if the new target had a model or a context.

**Fix.** It runs after every switch.

**Cost.** Each text is tokenized once per start on a box with any rollout.

**Tests.** `context_that_the_model_limits_or_a_rollback_shortens_is_reported`.
