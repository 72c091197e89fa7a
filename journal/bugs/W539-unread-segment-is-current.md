# W539: A box with an unread segment inserted a replaced text as current

**Found** by an independent test, `disks/unread_segment_is_current`.

**Cause.** Once all members had responded, a read needed no voter, since a blank card can learn nothing by waiting. A box with an unread segment can, but looked the same.

**Fix.** `PeerState` has a flag for it, in a bit that 0.8.0 ignores. Such a response never completes a quorum of non-voters, or a read without a set.

**Cost.** A permanent error in a set of one or two needs `quorum recover`. Trusting the other member of two was rejected, because its card may be an old one.

**Tests.** `members_are_not_current_while_all_have_an_unread_segment`.
