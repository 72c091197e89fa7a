# P72: Interrupted copies spent their member's share

**Found by** a model. After four minutes of short prompts and 15 idle minutes, a box had 5 of 40 blocks.

**Cause.** Each attempt charged the advertising member for all missing tokens, although a prompt ended it within seconds.

**Fix.** An interrupted copy costs its member only the engine time that it used.

**Failed attempt.** A refund for the tokens that were still missing left the lost part of each block uncharged. One member then took 750 s of a box, where the test of its share allows 740 s.

**Test.** `interrupted_copies_do_not_spend_their_members_share` had 0 of 20 blocks before the fix. Its first version had eight templates, of which the member's share of the flash admits only four, so it also failed with the fix.
On real processes, the first case now has all 40 blocks after 870 idle seconds.
