# W549: a zone linked itself without a confirmed edit

**Found** by an independent test, `zones/link_without_confirmed_edit`. After `invite --close` through a zone without its cable, its boxes reported a replaced text as current.

**Cause.** Any command linked its own zone as soon as one of its gateways responded.

**Fix.** A link confirms the listing in the first zone, reads that quorum, and confirms that log in the new zone. Otherwise the command warns, and a later one links the zone. See [the design](../site-confirmation.md).

**Cost.** Per zone, one more entry of the directory, and once the entries of the site through the command. A link needs the first zone.

**Test.** `new_zone_without_its_cable_delays_edits_and_neither_links_itself_nor_edits`.
