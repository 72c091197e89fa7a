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

**Open.** A box without that record admits it, and all then list it (`known_issue_closure_of_an_earlier_release_readmits_a_relabeled_box`). That is a box that joined later, and usually one that ran 0.6.0 at the closure:
in two runs with real processes, all three such boxes had deleted the record within seconds, and listed the box again after the upgrade. So the refusal mainly covers an old computer's closure on upgraded boxes.
Such a box's records equal those of a building in which the box was never relabeled, so no rule can refuse one and admit the other. `kvmesh revoke ID --allow-unlisted` keeps the box out, and is an upgrade step.

**Rejected.** Spreading the record would let any old card expel a box that the operator has since readmitted. Refusing a box that others list would hide it from the operator.
