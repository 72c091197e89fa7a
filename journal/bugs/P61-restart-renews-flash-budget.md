# P61: Each restart renewed the spent flash budget

**Found** by a model that tested the fixes, with `core/restarts_keep_copy_budget_spent`. Release 0.6.0 has it too.

**Cause.** The day's writes were saved as one sum with the time of the latest, so a small write and a restart dated all of them anew.

**Fix.** [`state/spending`](P45-crash-loop-budget.md) has each hour's amount. The sum in the statistics counts only if that file is unreadable or older.

**Test.** `saved_writes_expire_each_after_its_own_day`. **Cost.** None.

An independent model found that a stop saved staged copies, and then only the statistics. It saves this file too (`flush_saves_the_spending_for_its_staged_copies`).
