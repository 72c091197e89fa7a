# W554: an edit was confirmed although a new zone lacked it

**Found** by an independent test, `usage/new_zone_change_confirmed`.

**Cause.** Commands ignored the failure of a zone that was not linked, which lasts for the days of its installation.

**Fix.** A change waits for every zone that has a gateway's address. See [the design](../site-confirmation.md).

**Cost.** Edits exit with 3 from `invite --zone` until a gateway of that zone runs.

**Test.** `new_zone_without_its_gateways_counts_for_labels_the_status_and_edits`.
