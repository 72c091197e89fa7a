# P94: Running boxes dropped a confirmed name after restarts of its author

**Found** by a model that recorded histories, with `history4/rate_limit_drops_confirmed_name`.

**Cause.** The author's [limit on namings](L11-name-rate-limit.md) was only in memory. If its quorum restarted too, it confirmed names beyond the limit of the boxes that kept running.

**Fix.** The author saves the used part of its budget before it confirms a name, and hourly until that is zero.

**Test.** `restarts_renew_no_budget_for_namings_that_running_boxes_would_drop` failed without the fix.

**Cost.** One small file write per naming. The budget does not refill while its box is off.
