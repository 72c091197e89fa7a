# P1051: A box of an open invitation blocked writes while the whole roster ran

**Found** by an independent test, `quorum/seated_outsider_blocks_write`. The fix of [P874](P874-update-shrinks-set-to-two.md) had caused it.

**How it showed.** The set is A, B and C. While C is off, `quorum update` seats D, whose invitation is open. C returns and D stops: `template name` and `template publish` exit with 3.

**Cause.** D replaced C in a set of three, whose writes need every member.

**Fix.** `select_members` keeps a silent box of the roster if the set's writes would otherwise need such a box. Any three of A, B, C and D read and write.

| Set | C is back, and D is off | C is back, B is off, and A restarts | C and one more box are off |
| --- | --- | --- | --- |
| A, B, D | No write | No write, and [A is flagged](W870-closure-hands-over-with-two.md) | Reads, and a handover |
| **A, B, C, D** | Reads and writes | Reads and writes | No read |

**Cost.** While C is off, reads need A, B and D, as in any set of four with a dead member. So D can then block reads, and a second failure needs `revoke` or `quorum recover`. If C is gone for good, revoke it and close D's invitation.

**Tests.** `roster_of_three_stays_a_write_quorum_after_an_update_without_one_member`, `any_three_of_four_boxes_read_and_write_after_an_update_has_seated_an_outsider`, and the script.
