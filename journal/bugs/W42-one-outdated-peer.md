# A restarted box accepted the old text of its only reachable peer

**Found by** a model, as a suspicion from reading, and reproduced in the simulator with five boxes, of which two were cut off during an edit.

**Cause, fix and cost.** Those of [W40](W40-late-uplink.md).

**Test.** `restarted_box_whose_only_peer_missed_an_edit_waits_for_the_others`.
