# L28: The computer that created the key confirmed an edit on a blank card

**Found** by a model that tested 0.6.0, with `operator/unused_computer_skips_guard`.

**Cause.** `init` writes an empty member list. If another computer installed the building, the first took an office box with a blank card for a new building.

**Fix.** An empty list counts only while `operator.key.single-copy` exists. `init` creates that file for a key without a backup, and a backup or restore first removes it.
Otherwise, as for every key of an earlier release, a box that lists fewer than three needs `--accept-members`. `--yes` does not imply that option, because every script passes it.

**Failed attempt.** [Keeping and flagging the edit](L4-unflagged-conflict.md) did not keep it in effect.

**Test.** `unused_computer_with_a_backup_confirms_no_change_on_a_blank_card`.

**Cost.** The first change in a building of one or two boxes needs `--accept-members`. That breaks section 13 of the operator's guide of 0.6.0, in which computer and box have the same state as in this bug.

**Limits.** A key that was copied without `init --backup` still counts as the only copy. A computer that has accepted a building of one box, and has not seen it grow, accepts an old card of that same box.
