# L506: A name that was confirmed during a key replacement never returned

**Found** by an independent test (`commands/name_lost_during_key_change`).

**Cause.** The first box that moved published a hash of the author's checkpoint, which stood for every name that this box lacked, including later ones.

**Fix.** The hash has the checkpoint's version, and ends no later naming. [The decision](../names-across-key-replacement.md) has the costs and limits.

**Test.** `name_returns_although_a_box_has_moved_between_a_checkpoint_and_its_naming` fails without the fix.
