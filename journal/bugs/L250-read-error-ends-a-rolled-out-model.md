# L250: A read error at a start made a box leave its rolled-out model, and discard its cache

**Found by** a model that had not written the rollouts, from reading them before their release.

**Cause.** At a start, any error in a rolled-out model or in `rollout-state/selections` selected the box's own model. Its fingerprint differs, so the store deleted every saved block, against promise 4.
The first fix tried each read three times in half a second, which left every longer error. The same loss had four more paths:

- Wrong bytes in `selections` counted as no selection, which also deleted the model's links.
- A `rollout config` during a fallback dropped the model's selection.
- The box returned only through another attempt at the log's latest rollout: not without its mesh, during a pause, after a later rollout had failed, or after five attempts.
- A box of 0.4.0 that could read neither its default state format nor `endpoint.json` assumed `coded`, and saved that as its default.

**Options.**

| Option | Result |
| --- | --- |
| Wait at the start until the file is readable | A box with a bad sector would never answer, and never download the file again |
| Always keep other models' blocks until their space is needed | Needs no flag, but a fallback on a full cache would still evict them |
| Keep them during a fallback, outside the budget | Up to twice the budget on flash |
| Keep them during a fallback, within the budget (chosen) | The fallback has only what is left of the budget, which costs time |

**Fix.** A start that does not run its selection, or does not know it, is a fallback (`rollout/fallback.rs`). Its store deletes no other model's block, and no attempt drops a selection.
It verifies the files after 2 s, and then at doubling intervals of up to 17 minutes. Once they are intact, it restarts in a gap between requests, and checks the model in a child first.
The first fix gave up after five such restarts with intact files, and deleted the blocks. A box now stays a fallback for as long as it does not run its selection, and its restarts back off to one in 18 hours.
Its own model has only the rest of the budget until then, or until a rollback or another rollout.

**Tests.** `long_read_error_at_a_start_keeps_the_cache_and_ends_with_the_rolled_out_model` and `wrong_bytes_in_the_selections_keep_the_cache_and_the_rolled_out_model` fail without the fix.
Also `intact_model_that_does_not_load_for_a_day_keeps_its_blocks`, `config_rollout_during_a_fallback_does_not_give_up_the_rolled_out_model`, `transient_read_error_at_a_start_keeps_the_rolled_out_model`, and the store's `retained_blocks_of_another_model_*`. The state format's path has only a unit test of its first step.
