# P1102: two silent schedulers delay each edit by 3 s

**Open.** An independent test of [the pacing of publications](../publication-pacing.md) found it. No fix was tried.

**Steps.** Start nine boxes, kill the two with the lowest IDs, and edit a template within five minutes of another change. It takes 3.6 s instead of 0.6 s. So it does if one of the only two upgraded boxes is off. `--control` kills a box that is no scheduler instead of the second.

**Promise.** journal/bugs/H639: a single edit waits at most 1 s. The old bug was worse.

**Cause.** `reserve_in_zone` waits for a majority for half of `RESERVATION_TIMEOUT`, and `list_schedulers` keeps silent members.

**Test.** `zones/silent_schedulers_delay_edits`, which is expected to fail.
