# L10: A withdrawal on an old card deleted another name

**Found** by a model that tested 0.6.0, with `operator/withdraw_deletes_other_name`.

**Cause.** The box emptied a slot that a later name had reused. When that name's record arrived, the box signed the empty body above it.

**Fix.** A withdrawal first catches up with a quorum, and a box never signs a named slot again by itself.
A card that lists fewer than three members has no quorum to ask. It names texts in the last free slots, and all others in the first.

**Tests.** `withdrawal_on_an_old_disk_keeps_the_name_that_reused_its_slot` and `name_on_an_old_disk_that_lists_no_other_box_replaces_no_name`.

**Cost.** A box that is cut off cannot withdraw a name.
