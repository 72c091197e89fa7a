# P586: A building's last box never became current

**Found** by an independent test, `log/last_box_is_never_current`. Its first request waited 60 s.

**Cause.** With a set of fewer than three, a read needed a second box, even if the other join address had been revoked.

**Fix.** After the join addresses' 2 s, a box suffices alone if it has a revocation, and no closure admits another box that is not revoked. `may_be_last_box` alone would also accept an old card of the first box.

**Cost.** None. A first box whose second join address has never run still waits, because its old card would look the same.

**Tests.** `last_box_does_not_wait_for_a_revoked_join_address`.
