# A split building stayed split silently if its invitation was closed

**Found by** a model that tested the fix of [W2](W2-split-mesh.md): `mesh2/closed_split_stays_silent`.

**How it showed.** After the upgrade, the second side answered 404 for a new template, and `doctor` exited 0.

**Cause.** The closure lists only the office's side, which therefore ignores the other. That side treated the box at the join address like a dead one.

**Fix.** A box reports `not_admitted` once an unlisted box at a join address has twice identified itself and then ignored it. `join --replace` keeps the records, so the sides then merge with the changes of both.
The admitted side recognizes an excluded or revoked box at a join address, reports nothing, and stops retrying.

**Why the merge needs the operator.** The closure of a split building is byte for byte that of `invite --close --keep` for one side. Any rule that admitted the other side would also readmit expelled boxes.
For the same reason the excluded side gets no records, so it cannot learn of a revocation, and accepts a revoked box like any holder of its own invitation, until it is enrolled again.

**Test.** `side_that_a_closure_excludes_reports_it_and_merges_after_a_new_enrolment`.

**Cost.** An identification is not authenticated, so a stranger at a join address can cause the report. It changes nothing else.
