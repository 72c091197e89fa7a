# H409: A rolled-out model could pass the check, and exhaust the memory at a later prompt

**Found by** reading the code.

**Cause.** The check was the start's estimate, and its prompt has a few tokens.

**Fix.** Every load now fails unless a full context fits the box's memory budget (`memory_budget.rs`), and a rollout's check is such a load. The box then reports `insufficient_memory`, and keeps what it had.

**Cost.** None beyond the budget's. No rollout was run under an enforced limit with a full context.

**Tests.** `unusable_model_stops_at_the_first_wave_and_leaves_its_boxes_working`, and those of the budget.
