# L920: An outdated box kept a readmitted box's name from returning after a key replacement

**Found** by an independent test of [W745](W745-removed-name-returns-after-key-change.md)'s fix, which had caused it (`commands/former_expulsion_ends_later_name`).

**Cause.** A closure that omits a box gives it an empty list of kept names, and its readmission replaces that list. A box that was off in between published the empty list as the end of every name of that author, even later ones.

**Fix.** The version that stands for an empty list now identifies it, and an author ignores the lists that its own has replaced. Authors of 0.8.0 read no versions, and still obey such a list.

**Test.** `name_returns_although_a_box_has_only_its_authors_earlier_empty_list` fails without the fix.
