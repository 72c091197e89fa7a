# P881: After a pause and a restart, a full cache took no new block

**Found by** an independent test (`rollouts/pause_suspends_eviction`). A busy box with a full cache saved no block of ten new prompts while the first rollout was paused.

**Cause.** The box linked the model at its turn, and first wrote `selections` at the switch. Links without that file count as a lost selection (L516), which a paused rollout never restores.

**Fix.** That of [H880](H880-box-exits-despite-a-rolled-out-model.md) writes the file before the links.

**Cost.** None beyond that.

**Tests.** `box_saves_its_state_before_it_links_a_model`.
