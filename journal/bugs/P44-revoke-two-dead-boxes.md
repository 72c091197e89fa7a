# P44: Two dead boxes of three cannot be revoked by label

**Found** by a model, with the case `two_dead_boxes_not_revocable`. The fix of L7 caused it.

**Cause.** A label is resolved only after a quorum has confirmed that it is current, and one box of three is no quorum.

**First attempt.** The error printed the command that revokes the box by its ID. The label was still refused.

**Fix.** Two silent boxes may have exchanged their labels, so neither label alone identifies a box, but both together identify the pair. The operator's computer remembers a label that it could not check.
A later `revoke` includes such boxes in its question if they still do not answer and fewer than three would remain, and needs only the remaining boxes. Any confirmed change forgets the labels.

**Test.** `two_dead_boxes_of_three_are_revoked_once_both_labels_are_given`.

**Cost and limits.** The first command still fails after a minute, as it does by ID: while the second dead box is a member, no change can be confirmed.

## Since the fixed quorum

`revoke` no longer collects unchecked labels. Without a read quorum it signs only a revocation by ID, so the first dead box is revoked that way, and is reported as not confirmed.
The second is confirmed by all remaining members, and `kvmesh quorum recover` then names a new set. See [the quorum](../quorum.md).
