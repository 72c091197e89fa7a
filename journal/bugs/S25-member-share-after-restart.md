# After a restart, one member took 98 % of another box's cache

A model found this with the case `privacy/member_flash_share_after_restart`.

**Cause.** Who paid for a copy without an advertisement was only in memory, and was forgotten after a day. So was each member's compute debt.

**Fix.** Both are saved in `state/member-shares` at each charge, and a copy counts while any of its blocks is stored. A box makes no copies of marked texts until it has read that file.

**Test.** `copies_of_withdrawn_advertisements_count_after_a_restart_and_after_days`.

**Cost.** One write of about 250 bytes per stored copy and payer, for each job. The upload limit per member still resets at a start, which gives a member one more burst.
