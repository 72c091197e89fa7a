# P76: A failed revocation of several boxes named only one ID

**Found** by a model that read the code. Following the message confirmed only the last box's revocation.

**Cause and fix.** The message omitted the boxes of earlier unchecked labels. It has one command for each.

**Test.** `failed_revocation_of_two_boxes_names_both_ids` failed without the fix.
