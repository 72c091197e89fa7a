# L1050: An edit that a revoked quorum of two had confirmed never reached the members

**Found** by an independent test of the fix of [L26](L26-confirmed-by-revoked-boxes.md), `quorum/two_revoked_boxes_confirm_edit`.
A building of two boxes grew by three, and the two were revoked after a recovery. They returned on cards from before the growth, and confirmed an edit with exit status 0. After 90 s, all members inserted the old text as current, in 2 of 2 runs.

**Cause.** Members pulled from revoked boxes only once three were revoked. But a box that lists fewer than three confirms with all of them.

**Fix.** They also pull from a box that was in a set whose members are all revoked (`is_in_revoked_set`). The log keeps every set.
Pulling from every revoked box was rejected, because each building with one that still runs would pay for it permanently.

**Cost.** That of L26, also while the revoked boxes of a former set of one or two run.

**Limit.** One or two revoked boxes that were never a set can still confirm an edit on blank cards, if the operator passes `--accept-members`. Nobody pulls it.

**Tests.** `edit_that_a_revoked_set_of_two_has_confirmed_reaches_the_members`, and the script.
