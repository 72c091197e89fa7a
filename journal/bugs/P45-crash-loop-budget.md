# P45: A crash loop exceeded the daily budgets

**Found** by a model that read the fix of P30. In a test with a crash after each of five jobs, the box counted 0 of 109 s.

**Cause.** The spending was part of the large statistics file, which is saved only after 2 % of a limit. While that file was unreadable, the spending was 0.

**Fix.** The small file `state/spending` is saved within 2 s of each charge. If neither file can be read, the box makes no copies until the statistics can.

**Test.** `crash_loop_forgets_no_finished_job`.

**Cost and limits.** One write of under 500 bytes per job or group of saved copies. A job is charged when it ends, so a crash forgets the running one.
