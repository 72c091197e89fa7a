# L2: An edit replaced one that was confirmed during its question

**Found** by a model that tested 0.6.0, with `operator/edit_during_question`. With 400 ms of delay between two groups of boxes,
two commands printed the same version as in effect, and the hash decided which edit was lost.

**Cause.** Reads and writes each used the two peers that answered first. From six boxes on, those sets need not intersect.

**Fix.** Both use any three of the five members with the lowest IDs, so two dead ones cost no timeout. If three of those fail,
both use the three lowest that succeed. After 30 s, those boxes count as cut off and any three suffice, because
the holder of an open invitation can choose low IDs. Edits across a partition are kept and [flagged](L4-unflagged-conflict.md).

**Rejected.** Asking every member costs thousands of packets per command, and a timeout whenever one is off. A majority of the
five lowest *responsive* members loses the intersection when a single one stops.

**Test.** `catch_up_sees_an_edit_that_was_just_confirmed_far_away` in `kvmesh-net`.

**Cost.** A command waits for boxes anywhere in the building instead of for its neighbors.
