# P723: An empty `model` hid `name`

**Found by** an independent test with Ollama's own command, `requests/empty_model_hides_name`. `ollama pull` succeeded for any name, and `ollama show house` described the base model.

**Cause.** That client sends both fields, and leaves one empty. An empty `tool_name` hid a result's `name` in the same way, which swapped results.

**Fix.** An empty string counts as absent, also in a user's `name`.

**Test.** `empty_field_does_not_hide_its_synonym`.
