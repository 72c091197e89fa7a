# P590: a saved `revoke --remove-names` had no effect on a box that was already revoked

**Found** by an independent test, `zones/deferred_name_removal_ignored`.

**Cause.** A zone skipped the whole deferred revocation of a revoked box. Its empty list also superseded none of that zone's lists, and the advised repetition omitted the option.

**Fix.** A box stores a deferred list that it lacks, unless that would reopen a final one. The list is a [removal](W740-earlier-revocation-restores-names.md), and for boxes of 0.8.0 it also supersedes the lists in this computer's replica of the zone. The advice includes the option.

**Cost.** None.

**Tests.** `saved_removal_ends_the_names_of_a_box_that_was_already_revoked`.
