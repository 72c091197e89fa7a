# Client profiles

**Problem.** With granite-4.0-350m at 43 tokens/s, a household's first Home Assistant command computed 4,838 tokens in 118 s, and so did each other room and each new device.
94 % of that prompt is public, but granite's template renders the tools after the private device list. Open WebUI's first answer took 176 s, and its fifth message exceeded the context.

All measurements are single runs on a busy x86-64 machine, with requests of Home Assistant 2027.1.0 and Open WebUI 0.12.4. [Performance](../docs/performance.md#client-profiles) has the final waits.

## Where the state lives

| Option | Verdict |
| --- | --- |
| Shared blocks, certified and advertised like a template's | Not built. No request may fetch them, since a path through the trie names a flat's devices, and boxes copy by computing anyway. Certificates, advertisements and summary bits would have no reader |
| Private keys, computed by every box and pinned | Chosen. No packet concerns a profile after its blob, and a request finds the blocks like any private ones |

- The preparation has the lowest priority, so no other box can time it. It charges the background budget for every planned block, even one that a prompt has computed, because exhaustion is observable.
- A request leaves the trie inside a block. It imports that block's common slices, so branch points need no partial blocks. Each prefix still repeats about 200 tokens: 16,400 tokens of tools took 21,700 in blocks, and the preview predicted 21,600.
- A request with `cache_salt` cannot use the blocks.
- The first comparison of two flats' packets failed: [S135](bugs/S135-use-report-time.md).

## The order

The private text becomes a second system message, which needs no change to any chat template. Correct calls for 64 model-written, model-labelled commands (`bench measure client-orders`), with Q8_0, raw prompts and greedy decoding.
Two figures are from llama.cpp's backend and from ours. Differences of about four are noise.

| Order | Ollama integration | llama.cpp integration | Tokens of a first command |
| --- | --- | --- | --- |
| The client's own | 24, 23 | 22 | 4,838 |
| **House, paragraph, tools; the rest as a second message** | 27, 29 | 14 | 522 |
| The same, with the basic tools largest first | 15 | 14 | the same |
| The same, smallest first | 23 | 13 | the same |
| The same, with all tools in the client's order | | 13 | Most tools unprepared |
| The rest in the same message, after the tools' instructions | 22 | 13 | the same |
| The rest between the tools and their instructions | 21 | 14 | about 60 more |
| The rest in the user's message | 3 | 5 | the same |
| House, tools, all of the client's text | 22 | | 280 more |
| Paragraph, tools, house, the rest | 14 | | 1,100 more |

The house text after the tools would make an edit cheap: 1,100 tokens per box instead of the whole trie, which also needs twice the flash while a text is staged. But it lost on accuracy and on every first command.
My first version sorted the basic tools by size, and lost a third of the correct calls. They now keep the client's order. That choice was made on these 64 commands.

With Q8_0, the llama.cpp integration's definitions are worse in every order that has the devices after the tools. With Q5_0 through the box's own API, the profile raised 21 to 28, and 19 to 21.
The model mostly picks a wrong tool, so neither is good enough without local intents.

## Which prefixes

Tools form groups by namespace and by the recordings that have them. The recorded sets are prepared first, then the largest without the paragraphs, and then the most probable nodes of the trie, up to 54,000 bytes.
Unprepared tool tokens of 600 synthetic flats, p50 / p90, with their private tools, calculated from the published plans:

| Recordings | Assumed shares of devices | Every group in half of the flats |
| --- | --- | --- |
| Two fully equipped homes | 1,237 / 2,356 | 1,570 / 2,743 |
| Those, and a request without timers | 1,445 / 1,928 | 1,367 / 2,034 |
| Those, and a home with only lights | 261 / 454 | 481 / 782 |
| 19 requests of smaller homes, in which some kinds of device occur once | 483 / 966 | 676 / 1,325 |

So the guide asks for a home with one lamp, and `publish` warns without one. A limit of 60,000 bytes changed only the third row's 782, to 743.
Two homes with the default list name made the list tool public, in the middle of the order, and a household with another name computed 1,450 tokens. Tools whose `enum` has such names now come last, which gave 522.

In the lab's `households`, with 600 boxes and seed 1, the first command's p50 / p95 / p99 fell from 83 / 107 / 114 s to 16 / 28 / 38 s, without a violation.
My first workload had six bytes per token, so the same limit held half as many tokens: 21 / 59 / 72 s.

## What is left

- A household's rebuild on a staged text also pays for the profile's tokens from its own 420 s. At 25 tokens/s, with both clients in use, that ran out 579 tokens early. It should not be charged for those blocks.
- An edit of the house text recomputes every profile, which takes 11 minutes for both clients at 43 tokens/s.
- A chat template that refuses a second system message gets the joined text before its tools, and gains little.
- Whether two recordings are of one home is a guess from their system texts. The preview is the safeguard.
