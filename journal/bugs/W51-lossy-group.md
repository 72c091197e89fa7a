# Boxes that started together behind a lossy link inserted a replaced text

**Found by** a model that tested the fix of [W33](W33-lossy-start.md): `core3/lossy_group_outdated_text`.

**How it showed.** At 70 % loss, 16 of 18 first answers had the replaced text.

**Cause.** An equally outdated neighbor's report ended the check, even after a holder had listed the edit.

**Fix.** The check [waits for silent members](W40-late-uplink.md). It keeps querying a peer that has listed a missing record for as long as it hears that peer, and downloads [persist](W50-long-edit-on-lossy-link.md).

**Test.** `group_that_starts_behind_a_lossy_link_gets_the_edit_that_it_missed`.

**Cost.** About three packets a second to each such peer during a check.
