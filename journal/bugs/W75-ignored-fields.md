# W75: Input was ignored with status 200

**Found by** a model, which compared the box with Ollama, vLLM and llama-server: `Content`, the other route's prompt field, `cache_salt`, vLLM's sampler and schema fields, a control token as `stop`, and the model's suppressed tokens.

**Cause.** Each route read its own fields, and had its own list of refused ones. Everything else was unknown, including what another route obeyed.

**Fix.** One module reads the requests of all four routes. It normalizes the case of names, moves `options` to the top level, and applies one list.
That list is from the request types in Ollama's `api/types.go`, vLLM's `protocol.py`, llama.cpp's `server-schema.cpp` and README, and OpenAI's Python client.

| Decision | Reason |
| --- | --- |
| Unknown fields stay ignored | Clients add their own, such as Open WebUI's `metadata` |
| Misplaced fields are obeyed, not refused | Open WebUI's `payload.py` sends `num_predict` and `system` beside `options`, and can leave `response_format` within |
| `repetition_penalty` is refused | vLLM also counts the prompt, so `repeat_penalty` is no alias |
| `cache_salt` is obeyed | It enters the keys of private blocks, and ends the reuse of the engine's own sequence. Templates are public, so they stay shared |
| A salted request records no recurring prefix | The idle rebuild has no salt, and would give the state to every client |
| `"cache_prompt": false` is a random salt | Answers do not depend on the cache, so isolation is all that remains of its meaning. Its blocks can still reach flash, where they are never used |
| A control token counts for `stop` only if a sequence contains its whole spelling | Otherwise `stop: "start"` would end an answer at `<\|im_start\|>`. The spelling never reaches the answer |

**Tests.** `tests/server/request_fields.rs`, `private_state_is_reused_only_with_the_same_cache_salt`, `suppressed_token_is_never_sampled` and `test_stop_sequence_matches_a_control_token`.
