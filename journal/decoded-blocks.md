# The real model's next turn, and decoded blocks

Figures are raw TTFT in seconds from the simulator with the engine profile, unless stated otherwise.

**Problem.** On `household-building` (0.5.0, seeds 1 and 2), p99 was 6.0 for `voice`, 44.8 for `chat` and 185 for `task`.
Listing each slow prompt with its box's other prompts showed four causes:

| Prompts | Cause |
| --- | --- |
| The slowest `voice` prompts, and the median too | They decoded 4,000 to 5,000 cached tokens. A copy job or a task had replaced the preloaded prefix |
| `chat`, from the median on | The tasks left no idle time, so the turn prefilled the last answer: 200 to 500 tokens |
| `chat`, 25 to 61 s | Such a turn counted as short only until it was suspended once. It then queued behind the tasks |
| `task` | Long tasks were overtaken by the shorter ones of two later turns |

## Avoiding the second prefill

| Option | Verdict |
| --- | --- |
| Generate exactly the state of a prefill: round each token with the codec, and pad its batch | Rejected. With the rounding alone, KL against `f16` rose from 0.0065, 0.0054, 0.0066, 0.0100 and 0.0061 to 0.0106, 0.0114, 0.0129, 0.0205 and 0.0083 (real model, five tuning texts, about 140 tokens each). A token attends most to its neighbors, which then are rounded too. ARM would also need batches of 4 |
| Prefill the answer in batches during its generation | Not built. It is the same work, slows an answer that someone reads, and rounds its state likewise |
| Prepare the next turn before long prompts | Chosen, after a streamed answer of 64 tokens or more, if each waiting prompt has over a block of private text to compute |

A prompt that misses a template never waits for a preparation. My first rule required the preparation to be shorter than
the waiting prompts. The remainders of earlier tasks are often shorter, so `chat` stayed at 5.9; with a factor of 4 it was 3.5.

## Decoded blocks

The engine copies a block out in llama.cpp's own format, and appends it in 0.05 ms per token on a box, where an import takes 0.88.
The tier is keyed by block, so the house text is held once for all prefixes. Blocks are ranked by the summed likelihood of the
recurring prefixes and open conversations that contain them. They are copied after a prompt, a preparation or a preload, and
dropped when a snapshot needs the memory. Background jobs never use them, because their duration would reveal the household's use.

One snapshot of the preloaded prefix would have been simpler, but helps only against copy jobs, and not for a conversation.

My first tier could take all of the snapshots' 90 MiB. Real boxes then peaked at about 450 MB, and would keep those blocks while
idle. That leaves a 512 MB box no slack, so the tier has a third.

## Results

The 40 boxes with chats of `household-building`, alone, seeds 1 to 8, p50 / p99. Each row adds to the one before.

| Version | Import (ms per token) | `voice` | `chat` | `task` |
| --- | --- | --- | --- | --- |
| The whole tier, and urgent preparation | 1.16 | 0.8 / 4.0 | 0.8 / 5.9 | 52 / 183 |
| The factor of 4 | 1.16 | 0.8 / 4.0 | 0.8 / 3.5 | 52 / 184 |
| Long prefills age at 0.3 among themselves, instead of 0.1 | 1.16 | 0.8 / 4.0 | 0.8 / 3.4 | 59 / 157 |
| (At 1.0 instead) | 1.16 | 0.8 / 3.9 | 0.8 / 3.3 | 61 / 157 |
| A third of the memory | 0.88 | 1.5 / 4.5 | 1.2 / 4.7 | 62 / 159 |
| Only recurring prefixes and streamed conversations, as shipped | 0.88 | 1.5 / 4.6 | 1.2 / 4.7 | 62 / 159 |
| (With snapshots of 2,730 tokens instead of 4,096) | 0.88 | 1.5 / 4.8 | 1.4 / 5.0 | 63 / 160 |

With all 600 boxes and the whole tier, p99 was 2.95, 3.77 and 158 (seven seeds; an eighth ran out of the machine's memory).
On `default-cache-building`, the whole tier alone lowered p99 excess TTFT from 2.23 to 1.83 (seeds 1 to 4).

All 600 boxes with a third of the memory, on seeds that were not tuned on, p50 / p99 with the range of p99 by seed:

| Engine | Seeds | `voice` | `chat` | `task` |
| --- | --- | --- | --- | --- |
| Stand-in | 101 to 116 | 0.6 / 1.95 | 0.7 / 2.4 | 36 / 127 |
| Profile | 101 to 116 | 1.8 / 4.55 (4.2 to 5.0) | 1.25 / 5.1 (2.5 to 9.8) | 57 / 167 (145 to 193) |
| Profile, with a 512 MB box's snapshots of 2,730 tokens | 101 to 106 | 1.8 / 4.5 | 1.4 / 4.5 | 60 / 172 |

What is left of `voice` is the import of 4,000 to 5,000 tokens, of which the tier holds 1,280. In the small runs, the slowest
`chat` prompts were still unprepared: a prompt that missed a template was waiting, or the turn came too soon.

## A box with 512 MB

The snapshots of such a box later [shrank to 60 MiB](memory.md), and its tier with them, to 910 tokens. That is less than a house text, while
simulations with the profile still had 1,365. A profile now records `max_snapshot_tokens` of a 512 MB box, and the tier has half of that: the 30 MiB chosen above.
The test of a recurring 1,200-token prefix fails with a third. Snapshots still replace decoded blocks, so the worst case has the same bound; we did not
measure it again. The highest RSS of 100 real boxes in a peak was 400 MB. The stand-in's context remains 8,192 tokens, because workloads have prompts over 4,096.

## The unused context

**Problem.** Half a second after an answer, an idle box replaces the engine's state with its most used prefix. The tier held only the most used blocks too. So a series of questions on a newer text decoded that text each time, and once had 1.14 times llama-server's speed.

| Option | Verdict |
| --- | --- |
| Delay the preload, or prefer the last prompt in it | Not built. It moves the same cost to the most frequent prompt |
| Give the tier all of the unused context | Not built. A box with 512 MB would always be at its peak |
| **Give it half, and rank the last prompt's prefix first there** | The backend allocates state by the slice, so this raises no bound. A block that the sequence shares counts as free |

The tier shrinks before each import, prefill step and generated token. llama.cpp's backend allocates its whole context, and gets nothing more.

| | Before | After |
| --- | --- | --- |
| `engine-speed --one-box`, SmolLM2, AVX2, one thread, 1,200 tokens, 24 questions on a busy Xeon: ms | 158 (85 to 341) | 110 (77 to 171) |
| llama-server's time over that | 1.68 (0.8 to 3.1) | 2.36 (1.5 to 3.4) |
| `default-cache-building`, seed 201: excess TTFT p50 / p95 / p99 | 0.04 / 0.61 / 0.85 | 0.04 / 0.59 / 0.85 |

The two builds ran at the same time on two cores, each alternately with its own llama-server, with its setting without flash attention. We had expected the simulated p99 to fall too.
