# L12: Advertisements of 0.4.0 overwrote names or occupied their slots

**Found** by a model that tested 0.6.0, with `upgrade/name_overwritten_after_upgrade` and `upgrade/naming_after_upgrade`.

**Cause.** 0.4.0 used slots 24 to 31 for advertisements. Those records, and the node's assignment of slots, survived the upgrade.

**Fix.** The record set refuses an advertisement in a named slot, whether stored, received or its own, and the node drops such
assignments. The versions of names start at 2^27, so that they supersede an advertisement on boxes that still store it.

**Rejected.** Counting those advertisements against the other quota. One that 0.6.0 had refused could then replace a name of a lower version.

**Test.** `advertisements_of_earlier_releases_neither_occupy_nor_overwrite_named_slots`.

**Cost.** Up to eight advertisements per box are dropped until their texts are used again.
