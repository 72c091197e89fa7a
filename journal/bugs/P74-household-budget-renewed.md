# P74: Crashes and read errors renewed the household's budget

**Found by** a model: 607 s of idle work in ten minutes, against 422 s.

**Cause.** The spending was saved once a minute. If its file was unreadable at the start, only the prefixes were merged later.

**Fix.** It is saved within 5 s, and merged too.

**Test.** `crashes_and_read_errors_do_not_renew_the_households_budget` prepared 40 turns instead of 16 to 21 before the fix.

**Cost.** About one write of `state/household` per prepared block.
