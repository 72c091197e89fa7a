# Preparing the household's next prompt

**Problem.** After an edit of the house text, the first voice command computed its device list and tools again: 44 to 54 s
with the real model. A next turn prefilled the last answer, another room's name recomputed the tools, and a local hit
costs about 1 s of decoding per 1,000 tokens. [Preemption](preemption.md#result) has the simulated figures.

## Decisions

- **Keep text, not tokens.** A prefix is stored relative to the name of its published template, because tokens can merge
  across that boundary. Only prefixes that were seen twice reach flash, encrypted.
- **A changing end.** Two messages that agree for more than half make their common words an entry of its own.
  Otherwise a client that sends the time would never have a recurring prefix.
- **One block per step**, so that a prompt that interrupts a rebuild loses little.
- **Privacy.** The work fetches nothing, caches only private blocks, and has its own budget, since other boxes can
  observe the exhaustion of the shared one. Jobs that other boxes wait for interrupt it. Copies of templates do wait for
  it, which reveals its rough length, as a prompt does. Hiding that needs a fixed pause of all copies after each edit; not built.
- **The advice on activation** is the budget's burst, seven minutes, and so equal for all boxes. Reporting a staged text as
  computed only after the rebuild would tell the operator the length of each household's prompts.
- **The preload** maximizes the expected number of reused tokens over the known prefixes, and over conversations of the last 90 s.
- **Tools follow the shareable text.** Before the message's last line would depend on the request alone, but Home Assistant's
  room is not on that line, and it would split a template. The position now depends on the marking and on published,
  staged and registered texts, never on the cache. Its effect on the quality of tool calls was not measured.

My first version ignored staged texts when it positioned the tools. Every simulated test passed, because none combined
tools with staging; the real client then waited 28.1 s after the activation.

## Real clients

`bench/measure_client_waits.py`: real processes, the real model with its prefill limited to 43 tokens/s, and the `ollama` and
`openai` packages. Imports and generation ran at the speed of a busy x86-64 machine, so a box will be slower where they
matter. "0.4.0" are single earlier runs with similar, not identical requests. TTFT in seconds.

| Case | 0.4.0 | First run | With the fix above |
| --- | --- | --- | --- |
| A warm command | 0.4 | 0.7 | 0.7 |
| The first command after a staged edit | 44 to 54 | 28.1 | 0.3 |
| A command during a 500-token answer; an unlimited one | 22; 138 | 1.1; 0.7 | 1.0; 0.7 |
| A second turn behind title, tag and follow-up requests | 40 to 151 | 5.1 | 5.2 |
| A later turn after 25 s idle | 3.9 | 0.4 | 0.9 |
| Another room | 23 | 0.6 | 0.6 |
| The first command after a restart without peers | 10 | 2.5 | 2.1 |
| Turns 2 and 3 on a neighbor's long template | 18, 8 | 0.3, 0.4 | |

In the last row the first turn took 0.6 s, so the box already had its own copy; the earlier run had fetched it.
The restart's gain comes from the [template check](template-freshness.md).

## What is left

With the profile, raw p50 on `default-cache-building` fell from 1.50 s (seeds 1 and 2) to 1.03 s (seed 1), and is 1.08 s with the
copy planner (seed 11). There, 95 of 631 prompts with the house text and 429 of 474 with another template still waited over
0.5 s for something other than computing. A copy job replaces the preloaded prefix, which probably also explains the
rise of `voice`'s p50 from 0.7 to 1.9 s with the planner. Keeping that prefix as a raw snapshot during copies would avoid the
decoding, for up to 90 MiB. [Decoded blocks](decoded-blocks.md) later did that.
