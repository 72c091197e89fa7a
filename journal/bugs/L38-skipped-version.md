# L38: A repeated staging reverted another computer's edit without a flag

**Found** by a model that tested the fixes, with `operator/repeated_stage_hides_conflict`.

**Cause.** Only two records of one version were a conflict. After a lost attempt, a computer skips that attempt's version, which the other side of a partition can use.

**Fix.** An edit that skips versions lists them among its seen revisions, so any revision in the gap is flagged and retained.
The computer records the IDs of its own revisions and lists those as seen, because it supersedes them knowingly.

**Test.** `edit_in_a_skipped_version_is_flagged_unless_the_same_computer_signed_it`.

**Cost.** One small record with such an edit, and the file `operator.key.revisions`. A skipped edit that the same computer signed with an earlier release is flagged too.
