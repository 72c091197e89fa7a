# L37: Naming on a blank card with a quorum lost a confirmed name

**Found** by a model that tested the fixes, with `core/blank_card_quorum_overwrites_name`. Release 0.6.0 has it too.

**Cause.** Any three running boxes are a quorum, and they need not have the author's records. The author took a used slot, and boxes kept one record per slot.

**Rejected.** The author could move the losing name to a free slot. But other boxes may discard it before the author sees it, and nothing showed whether a lower version was concurrent or withdrawn.

**Fix.** A naming's version holds a generation, a random tag, the previous naming's tag, and a random root that a box draws if it has no record of the slot.
Boxes retain a name or withdrawal that no newer record of its slot descends from, beside the superseded revisions, and such a name stays in effect until its own withdrawal.
Receivers accept twice the 64 KiB that a box allows itself, so the names of two cards do not evict each other.

**Tests.** `names_that_share_a_slot_both_last_until_their_own_withdrawals` and the two after it.

**Cost.** Up to 2 MiB of memory, and five more bytes per name. A box of 0.6.0 lists only one of two names in a slot, and downloads the other again at each sync. Naming that text again gives it its own slot.

**Limits.** A version has 64 bits. If one card has named at least two more texts in the very slot than the other, only the root shows the conflict.
That fails for a backup that knew the slot, and for one blank card in 255. The free slots take turns, so a backup must usually lack 17 namings. A slot holds at most four concurrent records.
