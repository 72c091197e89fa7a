# P70: Copies of published templates ignored the daily write budget

**Found by** a model that tested the real programs. After 20 edits of a template of 3,000 tokens with the state size of `f16`, a box without prompts had written 1.38 GB instead of at most 0.9.

**Cause.** Only the planner's copies checked the budget.

**Fix.** Every background save and replacement checks it. A box does not compute a published template that it cannot save, unless it is the origin and has yet to sign.

**Test.** `copies_of_published_templates_keep_the_daily_write_budget`, which failed before with 1,383 MB. The first case, with real processes, now writes 899 MB.

**Cost.** The planner's copies stop at 0.8 GB, to leave room for published templates. Beyond 0.9 GB, a new text is saved only when a prompt uses it.
