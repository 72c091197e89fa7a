# L512: `revoke LABEL` revoked another zone's box

**Found** by an independent test, `zones/label_revokes_other_zones_box`. Two zones had the label, and the new one was unreachable.

**Cause.** The search ignored a silent zone that was not linked.

**Fix.** It requires every zone with a gateway's address, also one that only another zone's directory lists, and always the first.

**Cost.** Between `invite --zone` and the start of a gateway, a label needs `--zone`.

**Test.** `new_zone_without_its_gateways_counts_for_labels_the_status_and_edits`.
