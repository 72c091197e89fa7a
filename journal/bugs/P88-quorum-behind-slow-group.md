# P88: A command found no quorum while a slow group downloaded a long edit

**Found by** a model, on real processes: three fast boxes, and seven behind one link of 30 kbit/s. `revoke` failed after 60 s in one of three runs, with "only 1 of the 3 required boxes responded".

**Cause.** The slow path's delay spaced all urgent requests 0.7 s apart. A ping's 6 s included its wait in that queue, so most pings expired unsent, in the same order in every round, and running boxes counted as failed.

**Wrong guesses.** That the revocation queued behind the edit's download, and that slow peers kept the window of five candidates.

**Fix.** The first attempt of a command's ping, comparison and confirmation needs no permit. Retries still yield to congestion.
In a mesh of 200 or more, residents' commands and lookups remain paced, because hundreds of boxes can need a quorum at once.

**Test.** `revocation_is_confirmed_while_a_slow_group_downloads_a_long_edit`, which fails without the fix. In 24 simulated runs with 7 to 200 boxes, the revocation took 6 to 16 s. The original case passed nine times, within 8 s.

**Cost.** In congestion, an operator's command sends up to 128 pings at once, as it does on an idle channel.
