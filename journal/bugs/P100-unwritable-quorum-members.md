# P100: Quorum members that cannot write were never replaced

**Found by** a model that tested the log on 24 real processes, before its release. It made the log of one member after another unwritable, with an edit in between.
All stayed in the set. With the seventh of 15, the edit exited with 3 after 60 s, and `kvmesh quorum recover` failed too. SD cards often fail by becoming read-only, so such members accumulate.
`kvmesh doctor` on such a box reported no problem, because it counted only the failed saves of blocks and its own test file.

**Cause.** A probe only merged the logs, which needs no write.

**Fix.** A listing says whether the box's last attempt to save its log has failed. A probe omits such a box, so every change replaces it, and `doctor` warns of it like of a silent member.
Its report also counts as a failed save. The flag ends with the next successful retry, within 30 s.

| Option | Result |
| --- | --- |
| Store an entry in each probe | Not built. It shows nothing unless that entry is new to the box, and waits for its text |
| A flag in a byte of its own | Two simulations of `tests/mesh` failed. `box_without_the_dictionary_gets_the_whole_batch` passes without that byte, so it has no margin. The other also failed without this change |
| A bit beside the voter flag | Chosen. No packet grows |

**Limit.** The change that first fails on a card may be confirmed, and probe it, before that write fails. The next change then replaces the member.

**Tests.** `members_that_cannot_write_are_replaced_until_their_cards_work_again` and `box_that_cannot_write_the_log_is_reported`.
