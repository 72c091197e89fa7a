# L742: A key replacement ended the names that had outlasted a revocation

**Found** by an independent test (`commands/kept_name_lost_after_key_change`).

**Cause.** A box carried over only the namings of its current key.

**Fix.** It also carries those of its former keys. Every box writes the texts of boxes that have left to `former-names/`. [The decision](../names-across-key-replacement.md) has the costs and limits.

**Test.** `kept_name_of_a_box_that_has_enrolled_again_returns` fails without the fix.
