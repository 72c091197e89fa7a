# L28: The computer that created the key confirms an edit on a blank card

**Found** by a model that tested 0.6.0, with `operator/unused_computer_skips_guard`. **Open.**

**Cause.** `init` writes an empty member list. If another computer installed the building, the first takes an office box with a blank card for a new building.

**Partial fix.** Since [L4](bug-L4-unflagged-conflict.md), the edit stays stored once the box meets the others, `template list` flags it, and `rollback --to` can restore it.
That needs the building's version 1 to be stored or listed as seen. The edit still does not stay in effect, so the case fails.

**Why it is not refused.** The computer and the box are in the same state as in section 13 of the operator's guide, where publishing through the only box must work.
What remains to try is requiring `--accept-members` there too, which breaks that documented sequence.
