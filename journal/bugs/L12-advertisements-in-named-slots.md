# L12: Advertisements of 0.4.0 overwrote names or occupied their slots

**Found** by a model that tested 0.6.0, with `upgrade/name_overwritten_after_upgrade` and `upgrade/naming_after_upgrade`.

**Cause.** 0.4.0 used slots 24 to 31 for advertisements. Those records, and the node's assignment of slots, survived the upgrade.

**Fix.** A name supersedes an advertisement in its slot, whatever their versions. Such an advertisement leaves the slot free for a name, and counts against the advertisements' quota.
The node drops its assignments of those slots. The versions of names start at 2^27, so that they also win on boxes of earlier releases.

**Failed attempt.** Refusing those advertisements altogether broke five tests that publish them, and would make every sync with an older box list a difference.

**Test.** `advertisements_of_earlier_releases_neither_occupy_nor_overwrite_named_slots`.

**Cost.** Three more bytes per name.
