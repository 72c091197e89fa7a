# S34: Damage to one file resets the members' shares of the cache

**Open, not tried.** Found by a model, with the case `damaged_file_resets_member_share`. After one flipped bit in `state/member-shares`, a member's share grew from 49 to 98 %.

**Cause.** A damaged or missing file counts as empty, so stored copies without an advertisement have no payer.

**To try.** Evict first the copies that have neither an advertisement nor a payer.
