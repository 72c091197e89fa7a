# H330: An answer repeated its lines in a varying order until the context was full

**Found** by a model, when `clients/known_20_context_fills` failed again with the new backend's answers. A poem of SmolLM2-135M cycled irregularly through five stanzas, so it had no period for [H18](H18-runaway-answer.md)'s check, and the next turn got a 400.

**Fix.** A plain text also counts as a repetition if its last quarter has only lines that occurred earlier. The other conditions stay: no token limit, and half of the free context used.

**Rejected.** A share of repeated n-grams, which would also cut tables and lists whose rows are mostly equal.

**Test.** `lines_that_recur_in_a_varying_order_are_a_repetition_until_a_new_one`.
