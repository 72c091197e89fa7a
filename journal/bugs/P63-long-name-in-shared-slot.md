# P63: After a start, a long name that shares a slot was briefly a 404

**Found** by a model that tested the fixes of 0.7.0.

**Cause.** A request stops waiting for a record whose first chunk shows a lower version than the stored one. A concurrent name has a lower version and still takes effect.

**Fix.** The download applies the record set's rule for concurrent names (`supersedes_header`).

**Test.** `request_after_a_start_waits_for_a_long_name_that_shares_a_slot` failed without the fix.
