# Home Assistant and Open WebUI themselves

These results precede [client profiles](client-profiles.md#the-real-applications). `bench/measure_applications.py` ran Home Assistant 2027.1.0 through its REST API, with the demo devices and both
integrations, and Open WebUI 0.12.4 in Chromium, with its default tools and tasks. The box has the real model, the house text
of 1,199 tokens, and a prefill limited to 43 tokens/s. It imports and generates at the speed of a busy x86-64 machine.

Tests with requests of these applications' shapes had passed. Neither application worked with a context of 4,096 tokens.

| Finding | Change |
| --- | --- |
| Open WebUI offers 36 tools with each message: 7,285 tokens in all. Home Assistant sent 25, and 5,056 tokens. Each prompt got a 400 | If the JSON would leave under an eighth of the context, and the model's template has no format for tools, each tool becomes a signature with its first sentence: 2,532 and 3,622 tokens. The grammar still enforces the schema. The effect on the choice of a tool was not measured |
| The title is requested together with the first message, and follow-ups have no token limit. SmolLM2-135M repeated itself for 2,300 tokens | An answer of 64 tokens or more that is not streamed yields to every streamed prompt, and to the preparation of a next turn |
| Three such answers alternated and filled the snapshot memory. The running one could not be suspended, and a turn waited 11.1 s | They run one at a time. Two can still coexist if the second has a short prompt |
| Open WebUI sends an answer back without its trailing newline, so the last prepared block did not match: 5.6 and 3.4 s | Such an answer is prepared up to its last word |

A larger default context was no fix for a 512 MB box, and the first message would take 140 s.

Left as it is: with the default temperature of 0, this model often repeats itself until the context is full, and the next turn is
then too long. The script therefore limits Open WebUI's answers to 200 tokens. Ollama's default is 0.8, but a box's answers are
meant to be repeatable.

## Waits

TTFT in seconds, single runs at a load average of 40 to 80. Home Assistant's are the box's own figures, because its REST API
does not stream. Open WebUI's last from the Enter key until the page shows text, with the box's part in parentheses.

| Home Assistant | First command | Second | Next turn | 180 s after an edit of the house text |
| --- | --- | --- | --- | --- |
| Ollama, whole [decoded tier](decoded-blocks.md) | 57.9 | 0.4 | 0.7 | 0.4 |
| llama.cpp, whole tier | 53.4 | 6.9, for a generated tool call and the answer to its result | 0.6 | 0.4 |
| Ollama, as shipped | 56.9 | 0.3 | 0.7 | 2.6 |
| llama.cpp, as shipped | 65.9 | 0.3 | 400: the last answer had filled the context | Not reached |

| Open WebUI | First message | After 5 s | After 25 s | After 120 s |
| --- | --- | --- | --- | --- |
| Before the last two changes | 40.3 (38.9) | 0.9 (0.3) | 5.6 (4.8) | 3.4 (2.8) |
| With the trimmed answer | 39.3 | 0.9 | 0.8 (0.5) | 11.1 (10.3) |
| As shipped | 42.5 (41.7) | 2.6 (1.4) | 3.2 (1.3) | 1.9 (1.0) |
| As shipped, repeated at a lower load | 40.6 | 1.4 | 1.9 | 1.3 |

The first prompt computes the tools and the device list once.

`bench/measure_client_waits.py`, with the official client libraries:

| Case | 0.4.0 | 0.5.0 | Whole tier | As shipped |
| --- | --- | --- | --- | --- |
| A warm command; another room | 0.4; 23 | 0.7; 0.6 | 0.2; 1.1 | 0.7; 1.5 |
| The first command after a staged edit | 44 to 54 | 0.3 | 0.3 | 0.3 |
| A command during a 500-token answer; an unlimited one | 22; 138 | 1.0; 0.7 | 0.3; 0.3 | 0.7; 1.3 |
| A second turn behind title, tag and follow-up requests | 40 to 151 | 5.2 | 0.5 | 0.7 |
| A later turn after 25 s idle | 3.9 | 0.9 | 0.4 | 0.4 |
| The first command after a restart without peers | 10 | 2.1 | 1.4 | 1.4 |
| Turns 2 and 3 on a fetched template of 3,600 tokens | 18, 8 | | | 0.5, 0.7 |
| Pasting a template that the box holds | 18 | | 0.8 (1,200 tokens) | 2.0 (3,600 tokens) |
| Peak RSS (MB) | | | 445 | 402 |

A later run on `e701338` had 0.3 to 1.8 s in the household's rows, and a peak RSS of 391 MB. Reuse by [pasted text](pasted-templates.md) had
become opt-in, so **pasting a held template of 3,600 tokens took 84.6 s.**
