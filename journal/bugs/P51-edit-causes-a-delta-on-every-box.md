# An edit made every box send a delta at the same time

A model found this regression of P1's fix by simulating `house-update-building`: the busiest five minutes had 313 control packets/s instead of 236.

**Cause.** The blocks that an edit leaves unchanged lose their certificate, and get the new one half a minute later. They had never left the summary, but counted as an addition.
That published the pending removal of the old text's other blocks, on all 600 boxes at once.

**Fix.** A block that regains its signatures only cancels its pending removal. The eviction of a withheld block does not hasten that removal either, and a delta that no save causes is charged to the packet budget.

**Wrong guess.** We first suspected copies that are saved before their signature. Keeping them staged gave 302 to 305 packets/s, and was dropped.

**Test.** `edit_that_keeps_leading_blocks_causes_no_delta_on_every_box`. The simulation then had 227 packets/s.
