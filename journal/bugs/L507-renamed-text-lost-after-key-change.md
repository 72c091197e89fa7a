# L507: One outdated box kept a name from returning after a key replacement

**Found** by an independent test (`commands/renamed_text_lost_after_key_change`).

**Cause.** The box published a hash of the name's withdrawal, which also counted against the later naming that it had missed.

**Fix.** The hash has the withdrawal's version, and ends no later naming. [The decision](../names-across-key-replacement.md) has the costs and limits.

**Test.** `name_returns_although_a_box_has_only_its_earlier_withdrawal` fails without the fix.
