# P44: Two dead boxes of three cannot be revoked by label

**Open.** Found by a model, with the case `two_dead_boxes_not_revocable`. The fix of L7 caused it, and is kept because revoking the wrong box is worse.

**Cause.** A label is resolved only after a quorum has confirmed that it is current, and one box of three is no quorum.

**Tried.** The error now prints the command that revokes the box by its ID, which works. The label is still refused.
