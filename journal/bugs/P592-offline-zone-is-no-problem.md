# P592: `status --building` exited with 0 while a zone was off

**Found** by an independent test, `zones/offline_zone_is_no_problem`.

**Cause.** A silent zone was only a warning.

**Fix.** Its gateways count in the problem `unreachable`. A new code would fail the JSON decoder of 0.8.0.

**Cost.** None.

**Test.** `new_zone_without_its_gateways_counts_for_labels_the_status_and_edits`.
