# L3: A restored computer confirmed an edit on one old card

**Found** by a model that tested 0.6.0, with `operator/old_card_restored_key`. The edit vanished when the box reconnected.

**Cause.** A computer without a member list took any operator record as proof that a list of one or two members was complete.

**Fix.** Such a computer needs `--accept-members` for every box that lists fewer than three. Any computer also refuses a box that lacks most of the
members that it knows, as in `operator/successor_splits_mesh`.

**Test.** `restored_computer_refuses_a_box_that_lists_only_itself`.

**Cost.** In a building of one or two boxes, the first change from a restored computer needs `--accept-members`.
