# A box that nobody heard noticed its outage late

**Found by** a model, as a suspicion: a box with sharing off took 104 s instead of at most 50. Sharing plays no part.

**How it showed.** In the simulator, up to 57 s among 10 boxes and 407 s among 200. Until then, requests did not wait, and the box reported no problem.

**Cause.** A peer's query with an equal digest counted as a comparison, and restarted the timers, although it does not show that the peer hears the box.

**Fix.** Only responses restart them. Such a query postpones the box's own by at most 10 s.

**Test.** `box_with_sharing_off_notices_within_50_s_that_nobody_hears_it`.

**Cost.** In a large mesh, every box asks at least every 30 s.
