# L514: A busy box switched after a rollback or a pause, and deleted its cache

**Found by** an independent test (`rollouts/busy_box_switches_after_rollback`). The box loaded the withdrawn model when a long answer ended, 30 s after the rollback.

**Cause.** The driver saved its attempt and returned. Nothing read the log during the wait for a gap, the drain, or the load.

**Fix.** The driver runs until the gap, and saves the attempt only then, after a check of its currency. The new process reads the log again before and after the load, and keeps its selection if the rollout is paused or replaced.

**Cost.** Requests wait for one more fsync and for the tokenizing of the published templates. A withdrawal during the load costs a second load.

**Tests.** `busy_box_follows_a_rollback_that_skips_a_model_which_no_box_ran`, and `random_histories_end_on_the_last_target_and_lose_nothing`.
