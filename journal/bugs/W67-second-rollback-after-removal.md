# W67: After `remove` and `rollback --to`, a second rollback published the removed text

**Found** by a model that tested the fix of [W56](W56-second-rollback.md), with `operator4/second_rollback_after_removal`.

**Cause.** A rollback of a removal was recognized only by its text, which `--to` can choose.

**Fix.** It has the marker of [W65](W65-rollback-after-old-activation.md).

**Test.** `second_rollback_restores_the_removal_that_a_rollback_to_an_older_text_undid` failed without the fix.
