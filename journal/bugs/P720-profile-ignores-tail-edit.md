# P720: An edit of a template's last words left its profile unprepared

**Found by** an independent test, `requests/profile_ignores_tail_edit`. A first command computed 404 of 452 tokens, while `client list` called the profile prepared.

**Cause.** The planner compared the texts' anchors, which end at a multiple of 16 tokens and before the last word. A profile's blocks follow the whole text. The stand-in's default alignment of one token hid that.

**Fix.** It compares the texts.

**Test.** `profile_is_prepared_again_after_an_edit_within_the_last_slice`, whose command computed 1,490 tokens without the fix.
