# H880: A box without its own model exited, although it had a rolled-out one

**Found by** an independent test (`rollouts/deleted_model_blocks_rollout`). After a config rollout, a box whose own model file was deleted postponed a model rollout, and exited at every later start. Release 0.8.0 switched it.

**Cause.** The fix of H569 postpones a switch without saving an attempt, and only a box that has tried a model starts without one (H410).

**Fix.** The box saves an attempt with no starts before it checks a model's files. It still postpones the switch while it answers from memory, because a failure would stop it.

**Cost.** One more write of `selections` per model rollout.

**Tests.** `box_without_its_own_model_switches_after_a_restart`.
