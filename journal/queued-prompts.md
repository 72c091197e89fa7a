# Fetching for a prompt that waits for the engine

All figures are from the simulator with the stand-in engine. "p99" is p99 excess TTFT in seconds.

**Problem.** A box has one engine, and began a prompt's fetch only when the engine took the prompt up. In 8 seeds of
`peak-building`, 23 of the 397 prompts with an excess above 10.9 s had waited more than 1 s for another prompt. Subtracting
all such waits lowered the p99 by 0.5 s, and by 0.7 s on `private-context-building`. That is the most that scheduling can gain.

## Options

| Option | Verdict |
| --- | --- |
| Start the fetch at submission, once the previous prompt's first round of fetching has ended | Built |
| Let all queued prompts fetch at once | They would take airtime from the running prompt, and memory in proportion to the queue |
| Let a short prompt preempt a long prefill | Not built. It helps 3 of those 23 prompts, delays the long one by a whole answer, and needs a second engine context or an export of the first |

Only the next prompt fetches early, up to 16 MiB. It assumes that the running prompt leaves their common template in the
engine. My first version assumed that of any earlier prompt, so the retry of a client that had timed out in the queue fetched
nothing. The queue's wait now also counts when a transfer decides whether to yield its airtime.

## Result

| Workload, seeds | Queued prompts that fetched | Their mean excess, before and after | Those above 11.1 s | p99 of all prompts |
| --- | --- | --- | --- | --- |
| `peak-building`, 1 to 8 | 43 | 9.9, 7.7 | 18, 6 | 13.2, 12.6 |
| `peak-building`, 21 to 36 | 97 | 9.0, 7.1 | 26, 14 | 13.3, 13.2 |
| `scale-building`, 7 of 1 to 8 | 221 | 11.9, 10.0 | 105, 71 | 18.4, 18.1 |
| `private-context-building`, 1 to 8 | | | | 13.4, 13.0 |
| `peak-flat`, 1 to 8 | | | | 8.1, 8.3 |

The prompts were selected by their wait in the first run, which flatters the second a little. I first took the 0.6 s of the
first row for the gain. Sixteen new seeds show that it is 0.1 to 0.3 s: any change reshuffles which transfers contend, and that
moves the p99 of 8 seeds by as much. The change stays for the 2 s that it saves each such prompt.

## What queued prompts wait for in the hard cases

In `rolling-failures` (seed 201, before these changes), 37 of 2,660 prompts waited over 0.3 s for the engine, and that was 1.8 of the 9.6 s of the slowest 1 %.
Of their 91 s, 70 were the other prompt's **answer**, and 21 its prefill. The engine never idles during a fetch. Of the 37, 34 had over 256 tokens to fetch or compute, so they interrupt no answer, or a short prompt had interrupted them.
In `newcomers`, seed 201, the wait was 0.1 of 9.1 s.

Such collisions are too rare there to compare designs. These runs have 100 boxes with 32 MB and 100 templates, at 6,000 prompts an hour for 1,500 s. Boxes with 150 prompts or more are overloaded, and left out.
The first two rows have SmolLM2's earlier profile, and the others [charge batches](preemption.md#what-the-stand-in-charges). Times are raw TTFT in seconds, of seeds 1 and 2, and in parentheses of seeds 1 to 6.

| Version | Mean | p99 | Slowest 1 % | Of that, in the queue |
| --- | --- | --- | --- | --- |
| Before | 1.82 | 10.1 | 12.4 | 7.2 |
| With the fixes of the engine's waits | 1.79 | 9.7 | 12.0 | 6.5 |
| The same, charged for batches | 1.88 (1.87) | 10.4 (10.4) | 13.0 (13.7) | 7.4 (7.8) |
| That, with steps of 32 tokens during a fetch, as before | 1.93 (1.92) | 10.6 (10.6) | 13.0 (14.1) | 6.9 (7.6) |
| That, with a long prefill yielding only at twice the tokens, as before | 1.87 | 10.4 | 12.9 | 7.4 |
| That, with a new round of fetching every second in the queue | 1.89 | 10.4 | 13.1 | 7.4 |
| That, with fetched tokens counting as ready | 1.87 (1.85) | 10.3 (10.2) | 12.7 (13.1) | 6.7 (6.8) |
| **Chosen:** they count once no more arrive | 1.89 | 10.2 | 12.7 | 6.8 |

Two seeds resolve about 0.3 s of the slowest 1 %. Counting fetched tokens at once made a prompt interrupt while its transfer still ran, and compute what the link would have brought for nothing.

**What stands in the way.** Three quarters of the remaining wait are the other prompt's answer. Interrupting that moves the wait into the middle of a spoken answer, and saves no work; a quick trial of it did not terminate.
Only a batch with tokens of both prompts would save work, because a generated token is mostly the reading of the weights. The backend evaluates one sequence at a time, so that was not built.
The stand-in also takes 0.1 s per generated token with any profile, where SmolLM2 takes 0.052 s, so it overstates these waits.
