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
