# P432: The state of an edited text never reached flash

**Found by** the workload `edits-300`: in 330 of 1,800 cases a box never wrote the new text's state, and otherwise after 85 s at the median.

**Cause.** The task that saves a group of copies also staged the pinned blocks on flash, but only while that group did not wait for the airtime of its delta. After repeated edits it waited for 470 s on average.

**Fix.** A task of its own stages them, which sends no packet.

**Gain.** After one edit among 600 boxes, the median time until the state is on flash fell from 148 to 15.5 s. That build also had the changes of [the order of copies](../order-of-copies.md). A prototype of this fix alone left none of the 1,800 states unsaved.

**Cost.** A text that is replaced after more than 5 s is now written. In a full cache, staging that displaces a valuable block still waits for its delta, which must announce that loss.

**Test.** `edited_text_reaches_flash_while_its_group_waits_for_the_airtime_budget`. Without the fix, 1 of 60 boxes had written the state.
