# W537: The fallback to three peers turned a 503 into a 404

**Found** by an independent test, `quorum/fallback_gives_confirmed_name_404`. Four cut-off boxes denied a confirmed name after 2 s.

**Cause.** One number stood both for the reads whose waits had ended and for those that had a quorum. A timeout of the lookup also counted as a check, and so did a read that had begun before the request.

**Fix.** The tracker has both numbers. `is_absence_proven` requires a finished read that began after the request had arrived.

**Cost.** A request for an unknown name that joins a running read waits for a second one.

**Tests.** `three_current_peers_do_not_prove_that_a_name_is_absent`, and `only_a_later_read_of_a_named_set_makes_a_box_current_or_proves_an_absence`, which checks all 262,144 sequences of six events.
