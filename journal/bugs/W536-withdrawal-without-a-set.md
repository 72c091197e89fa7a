# W536: Without a set, restarted boxes missed a confirmed withdrawal as current

**Found** by an independent test, `quorum/withdrawal_without_set_is_missed`.

**Cause.** A write and a read each took any three boxes, which need not overlap.

**Fix.** Such boxes are not current; see [the rule](../quorum-evidence.md), which also states what remains.

**Cost.** That of [W350](W350-blank-join-address.md).

**Tests.** `restarted_boxes_that_missed_a_withdrawal_without_a_set_are_not_current`.
