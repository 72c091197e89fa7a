# H26: A time or a number got zeros until the context was full

**Found** by a model, in Home Assistant, with an AI task that has a time selector.

**Cause.** The grammar allowed any number of digits, and a small model repeats them.

**Fix.** A fraction of a second has at most nine digits, which does not change the time. We did not bound numbers and durations likewise: the answer would be complete, with an absurd value. Without a token limit, JSON instead ends with `length` after 400 digits that repeat.

**Test.** `grammar_keeps_what_it_can_of_a_pattern_and_bounds_fractions_of_seconds` and `test_runaway_number_in_json_ends_at_once`.
