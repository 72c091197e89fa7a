# A wrong clock locked the operator out of the building view

A model found this with the case `privacy/known_19_operator_clock`.

**Cause.** Serial numbers come from the operator's clock, and a ledger with 256 of them refused every lower one.

**Fix.** The viewing box needs no ledger (S20). A polled box's ledger holds ranges, and merges the two nearest when it is full.

**Test.** `grants_from_a_clock_that_was_ahead_exclude_no_later_grant`. **Cost.** 0.6.0 cannot read the new file, and treats it as empty.
