# W552: an edit was confirmed without a linked zone

**Found** by an independent test, `zones/stale_directory_omits_zone`. The command's own zone had missed the creation of another.

**Cause.** A command took the list of zones from its own box alone.

**Fix.** It merges the directory of each zone that has confirmed the change, until no further zone appears. The first zone has every linked one. See [the design](../site-confirmation.md).

**Cost.** One more snapshot per zone and command.

**Test.** `edit_waits_for_a_zone_that_only_other_zones_list`.
