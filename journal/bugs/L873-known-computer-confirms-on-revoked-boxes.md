# L873: A computer that was used before a recovery confirmed an edit on revoked boxes without a notice

**Found** by an independent test, `quorum/known_computer_confirms_on_revoked_boxes`. The command exited with 0, and 65 s after the reconnection all members inserted the old text as current.

**Cause.** It is [L26](L26-confirmed-by-revoked-boxes.md) on a computer that prints no notice, because an outdated member list passes every check.

**Fix, cost and tests.** Those of L26: [the members pull the edit](L26-confirmed-by-revoked-boxes.md#members-pull-the-edit).
