# H29: A box that restarted itself lost a SIGTERM

**Found** by a model that read the fix of H9, and reproduced by the test below.

**Cause.** During the flush before the restart, the handler only recorded the signal, and `exec` discarded that record.

**Fix.** After the flush, the handler exits by itself, and the box does not restart if a signal has arrived.

**Test.** `signal_during_the_flush_before_a_restart_stops_the_box`. **Cost.** None.
