# P16: An interrupted rollback to the oldest text could not be repeated

**Found** by a model that tested 0.6.0, with `records/rollback_not_repeatable`.

**Cause.** The first attempt evicted the version that `--to` named, and only a plain `rollback` was repeated from the computer's journal.

**Fix.** The journal stores the value of `--to`, and a command with the same value repeats its text.

**Test.** `interrupted_rollback_to_the_oldest_text_can_be_repeated`.

**Cost.** None.
