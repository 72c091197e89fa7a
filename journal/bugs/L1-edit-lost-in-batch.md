# L1: A correction lost to the publication that it corrected

**Found** by a model that tested 0.6.0, with `operator/later_edit_lost_in_batch`. Among 204 boxes, a second computer's
corrections all became version 1, and the earlier text replaced 6 to 13 of 16.

**Cause.** From the third new template in 300 s, a record waited for a paced batch, and listings omitted it. So a
confirmed record was invisible for minutes. Each reader needed a special lookup, and the operator's view had none.

**Fix.** No record that a command confirms waits for the batcher or is omitted from a listing. Its origin sends it over
the tree at once, or floods it if there is no tree; a series builds one. A template that a box of 0.6.0 submits is flooded.
A batch with a new operator record is not charged to the relay limit, which would drop a long series. The lookups, the
stall timeout and the budget for bulk publications are removed.

**Rejected.** Adding the lookup to the view. It has three failures of its own, which are [P10](P10-queued-template-404.md).

**Test.** `template_of_a_burst_reaches_every_box_at_once` in `kvmesh-net`.

**Cost,** in packets per box among 200 simulated boxes. 30 texts of 5 KB, one a minute, take 291, against under 210. 20 texts
of 7 KB within 2 s on 2 Mbps links take 382 at once, because pushes overtake the queued batches. With pacing, they took under 42 in
the first five minutes, and up to 20 minutes in all.
1,000 texts of 7 KB, published a second apart, spread within 40 minutes instead of 6 hours. Meanwhile they take up to 1,692 in five minutes instead of 114, far above the 125 that count as flooding.
