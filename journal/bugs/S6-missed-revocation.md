# After an outage, a box with sharing off missed a revocation

**Found by** a model that tested 0.6.0: `history/missed_revocation_after_outage`.

**How it showed.** It still listed the revoked box 120 s after its reconnection.

**Cause.** Such a box has no neighbors, so only its predecessor retried, which was off.

**Fix.** The [periodic comparison](W3-missed-records.md) needs no neighbors.

**Test.** `reconnected_boxes_get_an_edit_and_a_revocation_although_their_predecessors_are_off`, whose boxes send no pings.
