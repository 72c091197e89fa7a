# W53: Optional properties vanish if the model starts with a later key

**Found by** a model. With the optional properties `age`, `city` and `name`, a model that writes `name` first can add no other. 0.6.0 does the same.

**Cause.** The grammar allows keys only in the schema's order, and the schema of a format is not in the prompt.

**Decision.** It breaks no promise, because the answer fits the schema, so the manual states the rule instead. A grammar for all orders grows exponentially.
One that allows any key at any time lets a small model repeat a key until the token limit, which is what [W18](W18-unvalidated-answers.md) showed.
