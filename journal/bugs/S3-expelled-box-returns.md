# S3: An expelled box was a member again after a restart

**Found** by a model that tested 0.6.0, with `operator/expelled_box_returns`.

**Cause.** The box had been relabeled with a second invitation. Its closure excluded only that certificate, and the first was still admitted and still in segment files.

**Fix.** `invite --close --keep` also revokes each expelled box that was relabeled or that another closure admits. For the closures of earlier releases, a
starting box skips the older records of a key whose latest is unauthorized.

**Test.** `expelled_box_does_not_return_with_its_former_certificate`.

**Cost.** One revocation record for each such box.

**Closures of earlier releases.** An independent model suspected that such a box can return by relabeling with its first invitation. Four processes that were upgraded from 0.6.0 confirmed it.
A box that listed it keeps its last membership record, and refuses its certificates of closed invitations. New closures have version 2 and are exempt, because they revoke whom they expel.
Tests: `closure_of_an_earlier_release_readmits_no_relabeled_box` and `expulsion_by_an_earlier_release_outlasts_compactions_and_restarts`.
An honest box whose relabeling raced with such a closure needs a new invitation.

**What remained.** A box without that record admitted it, and all then listed it. That is a box that joined later, and usually one that ran 0.6.0 at the closure:
in two runs with real processes, all three such boxes had deleted the record within seconds, and listed the box again after the upgrade. So the refusal mainly covers an old computer's closure on upgraded boxes.

**No box can fix that alone.** Take two buildings on 0.6.0 in which the closure of invitation A admits the box X, and invitation B is closed without X:

1. X never used B. Every building with two batches is such a one, and X must stay a member after the upgrade.
2. X was relabeled with B, and the closure expelled it.

A closure names only the boxes that stay, so the operator's records are byte for byte the same. The only evidence of 2 is X's own membership record under B, which 0.6.0 deletes when it applies the closure.
X can present its record under A, which is also the same. A box that lacks the evidence therefore has equal inputs in 1 and 2, for ever, and refusing X would expel every box of 1.
The operator's computer drops X from its list of known members at its next command.

**Final fix.** The two buildings differ in their member lists: X is listed in 1, and in 2 it is admitted, unrevoked and absent. So the first command that reaches nine in ten members
[signs the closures again](../roster.md#old-closures) without such boxes. `expulsion_by_an_earlier_release_holds_on_a_blank_box_after_a_command` was the expected failure, and has the same body.
A box that has returned before that command is listed like any other, and the upgrade steps tell the operator to revoke it.

**Rejected.** Spreading the record would let any old card expel a box that the operator has since readmitted. Refusing a box that others list would hide it from the operator.
