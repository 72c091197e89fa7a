# L270: The review of old closures expelled an honest box

**Found** by a model's reading, and reproduced in the simulator. No release has it.

**Cause.** The [review](../roster.md#old-closures) took three member lists for the whole mesh. A box gets the roster before the members, so three boxes with old cards can have every closure and lack a box that is off.
The first command then signed that box's expulsion, which is permanent.

**Fix.** A review that would expel a box waits for a later command unless both hold:

- The box has merged its list with nine in ten members, and so with all in a mesh of up to nine. That includes the members that it discovers meanwhile.
- The operator's computer has not seen that box. It has seen every box of the closures that it signed, and has dropped those that a closure expelled.

A review that expels nobody asks no further box.

| Option | Verdict |
| --- | --- |
| Refuse only the absent box's own handshake, and accept its record from any member | It never expels an honest box. But an expelled one could plant its record on any box that has yet to get the roster, which is [S3](S3-expelled-box-returns.md) again |
| Ask the operator about each absent box | The closure has only IDs, so the operator knows less than the boxes do |
| Ask all members | Among 600, some are always off, and the review would never end |
| Only the computer's list | A second computer has none |

**Limit.** If neither the computer nor nine tenths of the known members have any record of an honest box, nothing tells it from an expelled one, as S3 shows. It then needs a new invitation.

**Test.** `review_of_old_closures_keeps_a_box_that_three_boxes_lack`. Before the fix, the mesh of five ended with four members.

## Open: a box that nobody lists

Take a building of 0.6.0 with two closures, and a box X that the first admits. X is off, and neither the operator's computer nor any box that responds has its record.

1. X is honest, and the other cards are older than its join.
2. X was relabeled with the second invitation, whose closure expelled it. 0.6.0 then deleted its record everywhere.

[The operator's records are equal](S3-expelled-box-returns.md), so are all inputs of the review, and X presents the same certificate when it returns. Admitting it in 1 admits it in 2, which undoes a confirmed expulsion.
Postponing the review while any admitted box is unlisted is the same choice, because in 2 it never ends. The review expels, since the operator can undo that: X joins with a new invitation, and its names are then in its `former-names/`.
The expected failure is `known_issue_review_of_old_closures_keeps_a_box_that_nobody_lists`.
