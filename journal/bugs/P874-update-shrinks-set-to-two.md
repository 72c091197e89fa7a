# P874: `quorum update` shrank a set of three to two while a third box ran

**Found** by an independent test, `quorum/update_shrinks_set_to_two`. The fix of [L400](L400-set-of-three.md) had caused it.

**Cause.** A write in a set of three needs every member, so `select_members` omitted a spare box whose invitation is open. It then dropped the silent member too.

**Fix.** If only two boxes of the roster respond, one spare keeps the set at three. It is no read quorum, and the other two can replace it without its help.
The first attempt only advised a closure, because the spare's holder can block writes. But a write in a set of two needs a third copy too, which only such a box could give.

| Set, with C off and the spare D | A read needs | If D refuses to write |
| --- | --- | --- |
| A, B | Both | Another spare, or C, can give the third copy |
| **A, B, D** | Any two | `quorum update` once C is back, or `revoke` |
| A, B, C, D | A, B and D, so D can block reads | C can take its place |

**Cost.** Until a third box of the roster responds to a change or `quorum update`, every change needs that spare. That was [P1051](P1051-seated-outsider-blocks-write.md), whose fix selects the table's last row instead.

**Tests.** `one_box_of_an_open_invitation_replaces_the_silent_member_of_three`, and the script.
