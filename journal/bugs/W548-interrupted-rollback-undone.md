# W548: repeating a rollback that was interrupted just before its output undid it

**Found** by an independent test with signals at random times, `commands/interrupted_rollback_undone`. An unwritable standard output had the same effect.

**Cause.** The command removed its edit from the journal before it printed its result.

**Fix.** It prints first. It also leaves the edit of a later command in the journal.

**Cost.** If a command is killed after its output and before its exit, the next `rollback` repeats it, and says so.

**Test.** `rollback_that_has_printed_no_result_can_be_repeated`.
