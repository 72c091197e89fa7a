# H18: An answer repeated itself until the context was full

**Found** by a model, with the case `clients/known_20_context_fills`. The next turn got a 400.

**Cause.** Greedy decoding has no penalty, and the default limit is the context.

**Fix.** Without a limit, an answer that has taken half of the free context ends with `length` if its last quarter is periodic. Numbers are ignored in text, because runaway lists count on. Of 24 sampled answers, 10 filled a context of 1,024 tokens, and this cuts 9 of them. The tenth is a multiplication table, which only counts. Three others repeated themselves and then ended, so the cut is not earlier. One of those is cut at 496 of its 522 tokens.

**Test.** `test_runaway_repetition_ends_early_unless_the_client_set_a_limit`.

**Cost.** A deliberate repetition or table of that length needs `max_tokens`. Each runaway turn still halves the free context.

**An independent model's test of the fix** found that it cut an array of exactly 336 booleans. JSON whose schema requires at least 3 items or 256 characters is exempt. See `test_repetition_that_the_schema_requires_is_complete`.
