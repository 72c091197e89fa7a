# P290: Nobody learned that a rolled-out context was too short for a named template

**Found by** a model that had not written the rollouts, from reading them before their release.

**Cause.** A box's check covers the published templates and client profiles. Requests for a resident's named template got a 400 after the switch, while `rollout status` said "done".

**Options.** Failing the check would let any resident veto a model with one long text. A warning from the command cannot know each box's context, which depends on its memory.

**Fix.** After a rollout that can change the context, each box tokenizes each named text once. Its page and `kvmesh status` list those that do not fit.
It reports the phase `done_with_short_context`, which `rollout status` and the building view show, and which counts as done.

**Tests.** `context_that_is_too_short_for_a_named_template_is_reported`.
