# A crash reset the daily budgets of background work

**Found.** A model that tested the program found it: a box wrote 918 MB of copies, was killed, and wrote another 689 MB.

**Cause.** The spending was saved every 30 minutes, and the rebuild budget only with a changed prefix.

**Fix.** The spending is saved whenever it has grown by 2 % of a limit, and the rebuild budget within a minute of each use.

**Tests.** `spending_is_saved_soon_after_background_work`.

**Cost and limits.** A box that spends all its budgets writes its statistics about 115 more times a day.

An independent model that tested the fix found that a read error at the start also reset the budgets. The retry adds the saved spending
(`spending_survives_a_read_error_at_the_start`). See also [P45](P45-crash-loop-budget.md).
