# W69: A box whose check filled its slow link counted as isolated

**Found by** a model, when the fix of [W68](W68-sparse-groups.md) shifted the timing of an existing test. With the earlier ring, another seed failed in the same way.

**How it showed.** A box at 30 kbit/s heard two or three members, but reported `isolated`, so that it would have inserted a text without waiting. It had the current one in that run.

**Cause.** Its check's queries of 200 dead members filled its link. Each periodic query had one attempt of 4 s, and none got a response in time for a minute.

**Fix.** While a check runs, every sixth unanswered periodic query adds one with six attempts, to a member that the box has heard. That call also accepts a late response.

**Cost.** Up to one more packet a second on such a box.

**Test.** `request_is_refused_while_its_check_has_yet_to_ask_all_members` failed with seed 3. With the fix, seeds 1 to 16 pass.
