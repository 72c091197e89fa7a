# W19: `/api/chat` ignored `tool_choice`

**Found** by a model, with the case `clients/ollama_tool_choice_ignored`.

**Cause.** The route hard-coded automatic and parallel calls.

**Fix.** Both routes parse `tool_choice` with one function, and obey `parallel_tool_calls`.

**Test.** `test_tool_choice_and_parallel_tool_calls_are_obeyed`.
