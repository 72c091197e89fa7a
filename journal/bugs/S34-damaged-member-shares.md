# S34: Damage to one file resets the members' shares of the cache

**Found** by a model, with the case `damaged_file_resets_member_share`. After one flipped bit in `state/member-shares`, a member's share grew from 49 to 98 %.

**Cause.** A damaged or missing file counted as empty, so stored copies without an advertisement had no payer.

**Fix.** A box that starts without a valid file notes its shared blocks. For a week of uptime, those that no advertisement, charge or pinned text accounts for count against every member's share.
A member's first template is still copied, so the case ends at 55 %. A second copy of the file was rejected, because it is written at every charge.

**Test.** `copies_of_withdrawn_advertisements_count_after_the_loss_of_their_file`.

**Cost and limits.** In that week, a box with many such blocks makes fewer copies, also after the upgrade from 0.6.0. The loss still resets each member's 600 s of engine time once, within the box's total.
