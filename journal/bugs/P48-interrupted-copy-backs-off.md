# A copy that prompts had interrupted was delayed by up to 45 hours

A model suspected this from the planner's code, and a simulated test confirmed it: after an hour of short prompts, an idle box still lacked a template 15 minutes later.

**Cause.** Every attempt quadrupled the delay of the next, whether the text was missing or a prompt had interrupted the computation.

**Fix.** An interrupted copy waits at most 630 s.

**Test.** `copy_that_prompts_interrupted_for_hours_is_made_once_the_box_is_idle`. **Cost.** A busy box starts such a copy more often.
