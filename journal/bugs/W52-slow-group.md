# A box of a group behind a slow link stopped waiting during its downloads

**Found by** a model that tested the fix of [W28](W28-slow-link.md): `core3/slow_group_outdated_text`.

**How it showed.** At 30 kbit/s, 12 of 15 answers had a replaced text instead of a 503.

**Cause.** A minute after a sync with an equally outdated neighbor, a box counted as current. That ended its own waits, and its report ended those of others.

**Fix.** A box that knows of a missing record needs a check however long it has run. No majority ends a check while two peers list missing records.

**Test.** `group_that_cannot_download_a_missed_edit_does_not_become_current`.

**Cost.** That of [W50](W50-long-edit-on-lossy-link.md).

**A regression,** found by a model (`mesh4/slow_outdated_peers_stall_current_boxes`): two slow peers with a revision that had left the history made current boxes answer 503 while they downloaded it.
The header in a download's first chunk ends the wait if its version is earlier (`request_does_not_wait_for_an_obsolete_text_of_slow_peers`).
At 30 kbit/s the case then passed three times, with waits of up to 60 s. At 70 % loss, 1 of 40 requests still got a 503, against 40 before (one run each).
