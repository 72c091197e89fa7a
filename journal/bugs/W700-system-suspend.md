# W700: After a system suspend, a box inserted a replaced text as current

**Found** by an independent test, `log/suspended_box_stays_current`, for 4.1 s. It replaces one process's clocks; no real suspend was run.

**Cause.** The heartbeat measured a pause with `Instant`, which excludes a suspend on Linux.

**Fix.** It also compares the wall clock, and takes the longer interval. `CLOCK_BOOTTIME` has no false positives, but a hypervisor's pause can stop it too. The server passes the clock in, so simulations stay deterministic. The heartbeat's lock is now held until the pause is recorded, so a second thread cannot read the earlier state.

**Cost.** A forward step of the clock, such as the first one of NTP, counts as a pause: one read, or waits for 60 s without a quorum.

**What remains.** A pause that stops every clock of the box. The transport still detects a resumption with `Instant`, so after a suspend only the read, and not the links' comparisons, starts early.

**Test.** `forward_step_of_the_wall_clock_counts_as_a_pause` failed without the fix.
