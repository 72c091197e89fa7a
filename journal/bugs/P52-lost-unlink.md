# P52: A dropped neighbor kept a stale catalog for minutes

A model found this with [the stricter catalog check](X6-advertised-blocks-unchecked.md), in seed 3003: a box listed a neighbor for 124 s after that one had dropped it, and missed its new blocks.

**Cause.** An `Unlink` had four attempts, and the next four came after 20, 60, 180 and 540 s. After 13 minutes there were none, nor after a new proposal that timed out.

**Fix.** It is repeated like a summary for 30 s, with copies over a distant path, then every 3 s for 10 minutes, and every 14 s for 6 hours.

**Test.** `neighbor_that_is_replaced_during_a_long_partition_learns_of_it_in_time`, `unlink_is_repeated_after_a_new_proposal_times_out`.

**Cost.** Replacing a dead neighbor takes about 1,800 packets in 6 hours instead of 20, which is about what pinging it took.

**Limit.** A box that restarts before the peer has heard it forgets the `Unlink`. The peer then learns of it with its next update.
