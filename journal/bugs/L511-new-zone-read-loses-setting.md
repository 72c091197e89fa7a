# L511: a command through a new zone ended a confirmed setting

**Found** by an independent test, `zones/new_zone_read_loses_setting`. `rollout config` through a zone with an open invitation copied its other settings from an old log.

**Cause.** Commands accepted the read of an unlinked zone's quorum, which need not have any confirmed change.

**Fix.** Such a command also reads the first zone's quorum, and copies what its box lacks. If it cannot, it signs nothing without `--without-quorum`. See [the design](../site-confirmation.md).

**Cost.** One more read, only through a new or removed zone.

**Test.** `edit_through_a_new_zone_reads_the_first_zone`, `new_zone_without_its_cable_delays_edits_and_neither_links_itself_nor_edits`.
