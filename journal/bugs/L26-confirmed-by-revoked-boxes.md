# L26: An edit was confirmed on revoked boxes

**Found** by two models that tested 0.6.0, with `core/edit_confirmed_by_revoked_boxes` and `operator/change_confirmed_by_revoked_boxes`. No member got the edit.

**Cause.** Boxes that were off during their revocation count each other for a quorum, and the computer did not remember its revocations.

**Fix.** The computer stores the revocations and closures that it has confirmed, and the revocations that it sees during a change. It refuses a box that they exclude, and
sends any that the box lacks ahead of each change. A closure that it has merely seen is not stored: if that was unconfirmed and lost, it would later expel new boxes.

**Tests.** `change_is_refused_through_a_box_that_the_computer_has_revoked` and `change_carries_the_revocations_that_its_box_has_lost`.

**Limit.** A computer that has never seen the revocation cannot tell those boxes from members.

**Cost.** One more file beside the key.

**Follow-up.** An independent model that tested this fix found the same loss through boxes that another computer had expelled. Seen closures are therefore stored too, once a
change through their box is confirmed: `change_is_refused_through_a_box_that_the_computer_has_seen_expelled`.

**After a recovery,** an independent test (`quorum/revoked_boxes_confirm_edit`) confirmed an edit on the isolated former set, from a computer with only the key.
Such a computer now prints the member count and the quorum before the command's question (`computer_without_history_is_shown_the_quorum_once`), and the guide says to erase lost members.
A question of its own would have broken the guide's sessions. [No program can detect the case](../quorum-evidence.md#what-remains).
