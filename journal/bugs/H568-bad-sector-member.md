# H568: A member with one bad sector never voted again

**Found** by an independent test, `disks/bad_sector_member_never_votes`. An edit failed with four of five members running, and the box deleted no text.

**Cause.** Any unread segment prevented voting and deletions, also after a read of the quorum.

**Fix.** The save that marks a voter drops the unread segments from the manifest. Their files stay and are retried, because one may have a last copy. Only the texts of [L509](L509-damaged-segment-deletes-texts.md) stay with them.

**Cost.** None. The format is unchanged.

**Tests.** `member_with_a_permanently_unread_segment_votes_after_a_read_and_deletes_replaced_texts`.
