# P609: A context above the model's limit was reported as done

**Found by** an independent test (`usage/context_above_model_limit`). The context stayed at 8,192 tokens, and nothing said so.

**Cause.** The engine limits the value silently.

**Fix.** The box reports `done_with_short_context`, and its note gives the limit. A failure would pause the rollout whenever a box with a smaller model joins.

**Cost.** None.

**Tests.** `context_that_the_model_limits_or_a_rollback_shortens_is_reported`.
