# Preparing a next turn was charged to no budget

A model found this by reading the code. In a simulated test, 60 long answers caused 720 s of idle work beside the household's budget of 420 s, so background work could exceed 10 % of a day.

**Cause.** Only the rebuilding of prefixes was charged and limited.

**Fix.** Both kinds of work share the household's budget.

**Test.** `preparing_next_turns_stays_within_the_households_budget`.

**Cost.** Beyond about 18,000 tokens of answers at once, or 15,000 a day, a next turn computes the previous answer when it arrives, and prefixes are rebuilt later after an edit.
