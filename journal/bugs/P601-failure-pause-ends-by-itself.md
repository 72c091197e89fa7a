# P601: A rollout that failures had paused resumed by itself

**Found by** an independent test (`rollouts/failure_pause_ends_by_itself`). Removing a template moved the failed box into a larger wave.

**Cause.** The pause was computed from the current members and templates.

**Fix.** A current box that sees the pause saves the rollout's ID, which only `resume` or another rollout changes. The building view shows the pause if its own box or any waiting box has saved it. A record of the pause would let any member pause any wave.

**Cost.** A box that was off for the whole time can miss the pause. A new member that shifts a failed box into a small wave pauses the rollout until `resume`.

**Tests.** `random_histories_end_on_the_last_target_and_lose_nothing`.
