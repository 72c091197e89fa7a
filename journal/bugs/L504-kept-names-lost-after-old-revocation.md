# L504: `revoke` reported names as kept and ended them, after the program of 0.7.0 had revoked the box

**Found** by an independent test, `commands/kept_names_lost_after_old_revocation`.

**Cause.** The old program's revocation in `operator.key.revocations` made the command look like a repetition ([L503](L503-repeated-revocation-loses-names.md)). Any other change also restored that revocation without a list.

**Fix.** That of L503. A revocation that the replica restores carries an open list if its box is still a member, has names, and has no list.

**Cost.** That list stays open until the next `revoke` or `invite --close`.

**Tests.** `revocation_by_the_program_of_0_7_0_gets_a_list_with_the_next_change`.
