# L10: A withdrawal on an old card deleted another name

**Found** by a model that tested 0.6.0, with `operator/withdraw_deletes_other_name`.

**Cause.** The box emptied a slot that a later name had reused. When that name's record arrived, the box signed the empty body above it.

**Fix.** A withdrawal first catches up with a quorum, and a box never signs a named slot again because a higher version arrives.

**Failed attempts.** A card that lists no other box has no quorum to ask. Two fixes gave it other slots than a larger mesh uses, and an independent model showed that each still lost names.
No choice of slot can work, because the card cannot know which are free.

**Fix for such a card.** It signs no record. The name is a file, `records/pending-name-*`, which the box serves. Once it lists another box, it catches up, takes a free slot, and
deletes the file after the confirmation. If all eight slots are taken, the name stays on its own box until one is free.

A backup with that file must not bring back a name that was withdrawn since. So the file has a random tag, which becomes part of the [record's version](L37-name-on-blank-card.md).
A withdrawal on such a card stays as a file too, and ends the name that has its tag. Any withdrawal has exactly the next version, so it supersedes no later name.

**Tests.** `withdrawal_on_an_old_disk_keeps_the_name_that_reused_its_slot`, `name_on_an_old_disk_replaces_no_name_from_a_mesh_of_one` and the four after it.

**Cost.** A box that lists others and is cut off cannot withdraw a name. The second box of a building gets the first one's names a few seconds after it joins. Release 0.6.0 does not show a pending name.

**Limits.** A tag lasts until the second later naming in its slot. The free slots take turns, so that usually takes 16 namings, after which such a backup brings its name back.
Tags have 21 bits, so about one pending name in 100,000 on a box with all slots used is taken for published.
