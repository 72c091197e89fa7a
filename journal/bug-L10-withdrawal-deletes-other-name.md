# L10: A withdrawal on an old card deleted another name

**Found** by a model that tested 0.6.0, with `operator/withdraw_deletes_other_name`.

**Cause.** The box emptied a slot that a later name had reused. When that name's record arrived, the box signed the empty body above it.

**Fix.** A withdrawal first catches up with a quorum, and a box never signs a named slot again by itself.
A card that lists fewer than three members has no quorum to ask. Of the eight slots, it starts at the last if it lists one member and at the fifth if it lists two. All others start at the first.

**Tests.** `withdrawal_on_an_old_disk_keeps_the_name_that_reused_its_slot` and `name_on_an_old_disk_that_lists_no_other_box_replaces_no_name`.

**Cost.** A box that is cut off cannot withdraw a name.

**Follow-up.** An independent model suspected that the first fix, which gave meshes of one and two the same slots, still lost names. It did: `name_on_an_old_disk_replaces_no_name_from_a_mesh_of_two`.

**Open.** An old card that lists and reaches no other box can still take an occupied slot: one that the box filled while it was alone, or after its other names reached the last slot. One of the two names is then lost.
`known_issue_name_on_an_old_disk_replaces_a_name_from_a_mesh_of_one` is expected to fail. No choice of slot prevents this, because the card cannot know which are free.
What remains is to refuse names on a box that lists no other, which would end naming in a building of one box.
