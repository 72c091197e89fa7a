# W46: Open WebUI ran the wrong tool

**Found by** a model, with the unchanged Open WebUI and granite-4.0-350m. The answer to "Lock the front door and unlock the garden door" had both calls, and Open WebUI unlocked both doors. 0.6.0 has it too.

**Cause.** `/api/chat` omitted `function.index`. Open WebUI reads that as 0, and merges all calls with one index under the last name.

**Fix.** Calls are numbered across the stream, as in Ollama and in the OpenAI API.

**Test.** `test_calls_of_an_ollama_answer_have_distinct_indices`.
