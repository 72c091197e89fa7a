# S3: An expelled box was a member again after a restart

**Found** by a model that tested 0.6.0, with `operator/expelled_box_returns`.

**Cause.** The box had been relabeled with a second invitation. Its closure excluded only that certificate, and the first was still admitted and still in segment files.

**Fix.** `invite --close --keep` also revokes each expelled box that was relabeled or that another closure admits. For the closures of earlier releases, a
starting box skips the older records of a key whose latest is unauthorized.

**Test.** `expelled_box_does_not_return_with_its_former_certificate`.

**Cost.** One revocation record for each such box.

**Open for closures of earlier releases.** An independent model suspected that such a box can return by relabeling with its first invitation. Four processes that were upgraded from 0.6.0 confirmed it.
That closure lists only the admitted boxes, so it is the same as one that merely preceded an honest box's relabeling, and that box must stay.
`kvmesh revoke ID --allow-unlisted` kept the box out in a second run, and is an upgrade step. `known_issue_closure_of_an_earlier_release_readmits_a_relabeled_box` is expected to fail.
