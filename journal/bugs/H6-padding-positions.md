# H6: Batch padding aborted the process with learned positions

**Found by** a model, with the case `engine/padding_past_trained_context`: a cached GPT-2 prompt of 1,020 tokens failed an assertion in `ggml_get_rows`.

**Cause.** A short batch is padded to 8 tokens, whose positions passed the end of the position table. The probe had the same mistake: it computes position 591, so a model with 512 positions aborted at load time.

**Fix.** Padding repeats the table's last position, which llama.cpp allows and no prompt token has. The session's capacity is at most the table's length. A model that is too short for the probe reuses no state.

**Rejected.** Reducing the context by 7 tokens would also shorten the default model's 8,192.

**Tests.** `padding_stays_within_the_learned_positions` and `model_with_fewer_learned_positions_than_the_probe_answers`. Both aborted before the fix.

**Cost.** None.
