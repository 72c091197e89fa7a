# The default model

SmolLM2-135M was the only model with coded state, and it invents house rules. `python3 -m bench measure tasks` has 66 questions and 60 commands, all model-written and model-labelled.
An answer of at most 40 tokens is right if it matches a pattern, which flatters a model that recites or refuses. A command needs exactly the expected call. One run each, at temperature 0; granite and SmolLM2-360M had uncoded state.

| Model | File (MB) | Peak RSS (MB) | Questions | Commands |
| --- | --- | --- | --- | --- |
| granite-4.0-350m-Q8_0 | 378 | 516 | 53 of 66 | 54 of 60 |
| granite-4.0-350m-Q5_0 | 246 | 383 | 51 of 66 | 53 of 60 |
| granite-4.0-350m-Q4_0 | 202 | 334 | 53 of 66 | 0 of 60 |
| granite-4.0-350m-Q4_K_M | 237 | 385 | 48 of 66 | 1 of 60 |
| granite-4.0-350m-Q5_K_M | 264 | 424 | 55 of 66 | 54 of 60 |
| granite-4.0-350m-Q6_K | 293 | 448 | 54 of 66 | 55 of 60 |
| SmolLM2-360M-Instruct-Q4_0 | 206 | 322 | 41 of 66 | 0 of 60 |
| SmolLM2-360M-Instruct-Q5_0 | 251 | 368 | 44 of 66 | 0 of 60 |
| SmolLM2-360M-Instruct-Q8_0 | 386 | 502 | 43 of 66 | 8 of 60 |
| SmolLM2-135M-Instruct-Q8_0 | 145 | 261 | 26 of 66 | 0 of 60 |

The K-quants were requantized from Q8_0 with llama-quantize. Differences of up to about 6 are within the sampling error.

- **Four bits break granite's tool calls,** though not its answers: it writes `<tool_call>` and then prose. I first blamed the 4-bit embeddings of Q4_0, but Q4_K_M has 6-bit ones. llama-server fails the same way with both files, so the backend is not the cause.
- **Q5_0 is the smallest file that does both tasks,** and the only such file that fits 427 MB. The Python package `gguf` writes it, so users need no further tool.
- Qwen, Gemma and LFM2 could not be downloaded.
