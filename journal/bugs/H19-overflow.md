# H19: One prompt's overflow failed the next prompt

**Found by** a model, with the case `engine/overflow_fails_next_prompt`.

**Cause.** Plain attention multiplies unused cells by 0, so an infinite value survives `truncate`. Only sampling noticed it, and a request with `max_tokens: 0`, a background job or an interrupted prefill never samples.

**Fix.** The session checks the cells of every batch, and fails the sequence that overflowed. The node then erases the engine's memory, and caches nothing of that batch.
The cells of an interrupted batch cannot be read, so they are overwritten with zeros.

**Rejected.** Retrying the next prompt on NaN logits: attention covers 256 more cells at a time, so the stale cell can also appear in the middle of an answer.

**Tests.** `overflow_from_imported_state_does_not_survive_erase_state` requires the error, where it asserted the leak before. `zeroed_cells_of_a_discarded_batch_do_not_reach_the_next_prompt` covers the overwriting.

**Cost.** One more copy of each batch's state (23 KB per token with the default model).
