# H1: -2^63 in an `enum` aborted the box

**Found** by a model, with the case `engine/schema_integer_stack_overflow`.

**Cause.** llguidance negates that number, and recurses without end on the engine's thread.

**Fix.** The compiler runs in [a limited process](H2-schema-memory.md), so any stack overflow fails only its request. Such a constant is also refused, with those that would be rounded.

**Test.** `each_limit_ends_only_the_schema_process` and `schemas_that_defeat_the_estimate_are_refused_before_the_engine`.
