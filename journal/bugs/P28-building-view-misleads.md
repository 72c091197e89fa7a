# The building view misled in three ways

A model found these in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A restarted box's wait was missing without a hint | The page inferred missing boxes by subtracting counts, and a dead box was in two of them | The box counts those that respond without usage |
| Dead boxes counted as having computed a template | Their last report was kept | Their templates are unknown |
| Selecting a template counted as a prompt | Every prefill was counted | A request for no tokens is not |

**Test.** `view_counts_neither_a_dead_box_as_ready_nor_a_selection_as_a_prompt`.

A revoked box's page also blamed only the network (P29). Others tell such a box nothing, and only `kvmesh doctor` probes for a refusal, so the message names both causes and that command.
