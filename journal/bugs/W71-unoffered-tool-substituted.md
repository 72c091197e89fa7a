# W71: A call of a tool that is not offered became another call

**Found by** a model, with granite-4.0-350m. With only `turn_on` offered, "Turn off the oven" arrived as `turn_on`. Without a grammar, the model writes `turn_off`.

**Cause.** After `<tool_call>`, the grammar allowed only the offered names. It also forced a call after a tag that the model only mentioned.

**Fix.** Unless all tools are strict or a call is required, the name is the model's own, and one that is not offered gets a 400. See [the grammar](../output-grammar.md).

**Rejected.** Returning the call as text: a voice assistant would read it aloud, and its client could not retry. Ignoring every key beside `name`: `{"name": "turn_on", "area": "hall"}` would become a call without arguments, so other keys are ignored only beside `arguments`.

**Tests.** `only_a_strict_tool_constrains_a_call`, `call_is_forced_only_if_it_is_required`, `test_invalid_call_is_explained` and `tests/test_tool_model.py`.
