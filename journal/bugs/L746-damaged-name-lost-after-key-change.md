# L746: Damage on its author's card made a key replacement delete every copy of a name

**Found** by an independent test (`commands/damaged_name_lost_after_key_change`).

**Cause.** Only the author carried a name over, and it skipped a damaged text. A damaged segment and an older backup had the same effect.

**Fix.** Every box keeps a copy, and the author fetches what its card lacked. [The decision](../names-across-key-replacement.md) has the costs and limits.

**Test.** `name_returns_although_its_text_or_its_segment_is_damaged` and `backup_regains_its_later_names_and_no_withdrawn_one` fail without the fix.
