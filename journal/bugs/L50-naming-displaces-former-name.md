# L50: A naming during a key replacement kept an earlier name from returning

**Found** by a model that tested a key replacement, with `operator4/new_name_displaces_pending`.

**Cause.** A new name left room for pending names, but not for those of the former key. They then waited for a slot or for space.

**Fix.** It leaves room for every name that the box may still publish.

**Test.** `naming_leaves_room_for_the_names_of_a_former_mesh` failed without the fix.

**Cost.** On a box that has moved to another building, its former names count against the limit until they are withdrawn.
