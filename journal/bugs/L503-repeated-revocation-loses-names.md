# L503: a revocation that was repeated on another computer lost the box's names

**Found** by an independent test, `quorum/repeated_revocation_loses_names`. Only the revocation had left the first command's box.

**Cause.** For a box that was no member, the command resubmitted the stored lists, and signed none if there was none.

**Fix.** It signs an open list then, and closes it after a read. Until that repetition, the names are [served](W543-kept-name-404-during-revocation.md).

**Cost.** Repeating a revocation of 0.7.0 restores the names that a box which missed it still has. The command lists them.

**Tests.** `name_is_served_without_a_list_and_a_repeated_revocation_signs_one`.
