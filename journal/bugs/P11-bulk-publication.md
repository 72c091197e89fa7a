# P11: Templates needed over 600 s after the batcher died

**Found** by a model that ran `bench/audit_features.py bulk-publication` on 0.6.0. The templates spread in 657 s.

**Cause.** The holders waited for a resubmission or a stall timeout of 480 s, and the backlog was then paced again.

**Fix and cost.** Those of [L1](L1-edit-lost-in-batch.md): templates do not pass through the batcher.

**Test.** `publication_bypasses_a_batcher_that_acknowledges_it_but_sends_no_batch`, whose limit is 5 s instead of 540.
