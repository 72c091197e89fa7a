# P72: Interrupted copies spent their member's share

**Found by** a model. After four minutes of short prompts and 15 idle minutes, a box had 5 of 40 blocks.

**Cause.** Each attempt charged the advertising member for all missing tokens, although a prompt ended it within seconds.

**Fix.** An interrupted copy returns the charge for the tokens that are still missing. The box's own budget still counts the time.

**Test.** `interrupted_copies_do_not_spend_their_members_share` had 0 of 20 blocks before the fix. Its first version had eight templates, of which the member's share of the flash admits only four, so it also failed with the fix.
