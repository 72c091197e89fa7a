# W53: Optional properties vanish if the model starts with a later key

**Found by** a model. With the optional properties `age`, `city` and `name`, a model that writes `name` first can add no other. 0.6.0 does the same.

**Cause.** The grammar allows keys only in the schema's order, and the schema of a format is not in the prompt.

**Decision.** It breaks no promise, because the answer fits the schema, so the manual states the rule instead. A grammar for all orders grows exponentially.
One that allows any key at any time lets a small model repeat a key until the token limit, which is what [W18](W18-unvalidated-answers.md) showed.

**That decision was wrong.** With granite-4.0-350m, Home Assistant's timer lost its duration, because the model wrote `name` before `minutes`. Only a compiled grammar grows with the orders: [a parser](../output-grammar.md) keeps the keys that it has seen, and allows each once.

**Tests.** `keys_come_in_any_order_and_each_once` and `valid_answer_is_unchanged_in_any_spelling`.
