# L37: Naming on a blank card with a quorum lost a confirmed name

**Found** by a model that tested the fixes, with `core/blank_card_quorum_overwrites_name`. Release 0.6.0 has it too.

**Cause.** Any three running boxes are a quorum, and they need not have the author's records. The author took a used slot, and boxes kept one record per slot.

**Rejected.** The author could move the losing name to a free slot. But other boxes may discard it before the author sees it, and nothing showed whether a lower version was concurrent or withdrawn.

**Fix.** A naming's version holds a generation, a tag, the previous naming's tag, and a root that a box derives from the tag if it has no record of the slot.
Boxes retain a name or withdrawal that no newer record of its slot descends from, beside the superseded revisions, and such a name stays in effect until its own withdrawal.
Receivers accept twice the 64 KiB that a box allows itself, so the names of two cards do not evict each other.

**Tests.** `names_that_share_a_slot_both_last_until_their_own_withdrawals` and the two after it.

**Cost.** Up to 2 MiB of memory, and five more bytes per name. A box of 0.6.0 lists only one of two names in a slot, and downloads the other again at each sync. Naming that text again gives it its own slot.

**Follow-up.** An independent model that tested the fix found three faults.
A withdrawal missed the first of two namings of one text, so the tag is a hash of the text and the previous version, and both are one record (`withdrawal_before_a_heal_ends_a_name_that_two_disks_have_signed`).
Such a withdrawal wins whichever command came last. The check after a start omitted the retained records (`request_after_a_start_waits_for_the_withdrawal_of_a_name_that_shares_a_slot`).
And holders that run 0.6.0 discarded their name, so new names fill the slots from the other end.

**Limits.** See [L40](L40-names-on-old-backups.md).
