# P591: `doctor` told members to enrol again after a box had moved to another zone

**Found** by an independent test, `zones/moved_box_causes_not_admitted`. They reported `not_admitted`.

**Cause.** A failed comparison with the box at a join address counted as a refusal, also if that box had a valid certificate of another zone.

**Fix.** Such a box is skipped, like a revoked one.

**Cost.** None.

**Test.** `box_of_another_zone_at_a_join_address_is_no_refusal`.
