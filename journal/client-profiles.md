# Client profiles

**Problem.** With granite-4.0-350m at 43 tokens/s, a household's first Home Assistant command computed 4,838 tokens in 118 s, and so did each other room and each new device.
94 % of that prompt is public, but granite's template renders the tools after the private device list. Open WebUI's first answer took 176 s, and its fifth message exceeded the context.

Measurements are from a busy x86-64 machine, with Home Assistant 2027.1 and Open WebUI 0.12.4. [Performance](../docs/performance.md#client-profiles) has the final waits.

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

The private text becomes a second system message, which needs no change to any chat template.

`bench measure client-orders` has Home Assistant create the requests of 24 synthetic homes, and sends 16 model-written, model-labelled commands of each to the default model, greedily.
The table has the percentage of correct calls, and the difference from the client's order with its 95 % bootstrap interval over homes. No order was chosen on these homes.

| Order | Ollama integration | llama.cpp integration |
| --- | --- | --- |
| The client's own | 30.2 | 26.8 |
| **House, paragraph, the profile's tools; the rest as a second message** | 36.7; +6.5 (2.1 to 10.9) | 35.4; +8.6 (4.2 to 13.0) |
| Only the tools sorted | 30.7; +0.5 (-3.9 to 5.2) | 27.6; +0.8 (-3.6 to 5.2) |
| Only the text moved | 34.9; +4.7 (-1.6 to 11.7) | 31.0; +4.2 (-1.3 to 9.6) |
| House, tools, all of the client's text | 30.5; +0.3 (-5.5 to 6.2) | 29.4; +2.6 (-2.1 to 7.6) |
| Paragraph, tools, house, the rest | 23.4; -6.8 (-12.8 to -0.8) | 23.7; -3.1 (-7.3 to 1.0) |

Most of the gain comes from having the devices near the command. Single homes ranged from two fewer to five more correct calls of 16.

With Q8_0 and 16 other homes (`--seed 2`), the profile's order changed 36.7 to 35.5 (-7.4 to 4.3) with Ollama, and 35.9 to 30.9 (**-9.4 to -1.2**) with llama.cpp.
So that loss is real, and depends on the weights. The order stays, because it is the best with the default model. On those homes, the default model went from 31.2 to 34.8 (-0.8 to 7.8) with Ollama, and from 29.3 to 36.3 (1.6 to 12.1) with llama.cpp.

The first experiment had 64 commands in one home, Q8_0 and raw prompts. Two figures are from llama.cpp's backend and from ours. The commands of one home fail together, so small differences mean little.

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

## The real applications

`bench measure applications` follows the operator's guide with one Home Assistant, and sends the households' commands from another. That found [P204](bugs/P204-enum-order.md), which no replay had.
A proxy adds a seed, because the llama.cpp integration samples at 0.7. Devices are copies of demo entities. The builds had the dev profile, and about twelve boxes shared four cores.

| Waits of three homes (s) | Ollama | llama.cpp | Ollama, reference box | llama.cpp, reference box |
| --- | --- | --- | --- | --- |
| First command | 18.5, 18.4, 15.8 | 18.9, 18.1, 15.3 | 18.9, 19.0, 16.8 | 25.3, 20.6, 19.0 |
| Another room | 3.4, 4.0, 3.7 | 3.9, 4.0, 4.5 | 5.0, 5.6, 5.7 | 8.2, 6.7, 7.8 |
| One more device | 9.9, 8.5, 6.7 | 9.8, 8.5, 6.7 | 11.8, 10.0, 8.5 | 11.3, 9.7, 10.0 |
| After an edit of the first line | 1.8, 1.0, 1.1 | 1.7, 1.5, 1.1 | 6.6, 3.8, 4.1 | 4.2, 4.3, 5.5 |
| Open WebUI's first call | 2.9, 2.8, 3.0 | | 14.0, 8.8, 8.6 | |
| Its first text, after that call | 4.7, 4.2, 4.5 | | 19.9, 12.3, 12.1 | |

- Each integration had its own mesh. Ollama's also had Open WebUI's profile, and its edit was activated after 18 minutes, against 15. The script's token had expired by then, so the commands of the first column's edit were sent six minutes later, and were not compared.
- Four of the 24 commands at 43 tokens/s ended with a 400 for an invalid call, and their waits last until that.
- Of these homes, two have private tools for a list and a calendar, and compute 708 to 724 tokens. A home with the 32 tools of the problem above (`--without calendar vacuum humidifier`) computed 623 in 15.6 s, in one run.
- The reference box generated at 0.143 s per token, without a gain from drafts. That was derived from the backend's rates, and `calibrate` later measured 0.079.
- 30 other homes, each on a box that had answered nothing, took 17.5 / 23.7 / 25.5 s (p50 / p90 / maximum) with Ollama, and 23.0 / 30.5 / 31.3 with llama.cpp.
- Two of them took 34 and 25 s with Home Assistant 2026.12.4 and the Ollama profile of 2027.1.1, and 36 and 27 s with llama.cpp.
- A chat of ten messages ended at 8,600 tokens. granite answered each question with a search tool, and never from the house text.
- All 106 compared answers equal those of a box without a cache. So did five with SmolLM2-135M, whose first command computed 658 of 5,794 tokens. Open WebUI's 36 tools become signatures there, and its first message computed 18 of 2,530.
- An earlier run with overloaded cores took up to 6.1 s for another room, and 15.5 s for a device.

The warning of `template publish` without a profile assumes 4,800 tokens for Home Assistant and 6,500 for Open WebUI. Letting boxes report their longest prompt would be exact, but would reveal a flat's devices.

## Tools with a home's names

The worst first command computed 723 tokens, against a goal of 650. Alignment to 16 tokens was not the cause:

| Part, with llama.cpp's integration | Tokens | Can it be prepared? |
| --- | --- | --- |
| The list's tool, whose only private part is an `enum` with the list's name | 159 | Up to that name |
| The calendar's tool, likewise | 117, of which 17 were reused | Only if it is the first such tool |
| The chat template's instructions for calls | 79 | No: they follow the last tool |
| The 13 devices | 211 | No |
| The client's last paragraph, with the room in its second line | 158 | No: it follows the devices, and only a leading paragraph is public |
| The command and the roles | 16 | No |

So a profile now has such a tool with an empty `enum`, if two homes sent the rest of it. It matches any values, and is ordered after the other public tools, largest first. A default name that two homes have in common is no longer published.
This widens "equals exactly" a second time, after [P204](bugs/P204-enum-order.md). Calls are still validated against the request's own tools, and the blocks are private ones that every box prepares.

| Rendering of that tool | Computed tokens | Correct calls of 384: Ollama; llama.cpp |
| --- | --- | --- |
| No profile: the client's own order | all after the house text | 121; 104 |
| Private, as before | 576 to 723 | 128; 117 |
| Every key on the path to the `enum` last, also among the parameters | 575 to 597 | 130; 109 |
| **The same, but the parameters keep their order** | 608 to 632 | 128; 115 |

I first shipped the third row. With `status` before the list's name, "Add milk to the list" became a query for completed items in two homes, and llama.cpp lost eight calls (-4.4 to 0.0 points). Most changed answers were of unrelated commands, so part of that is noise, and the fourth row was chosen on these homes.
Its difference from the client's order is +1.8 points (-3.1 to 7.0) with Ollama, and +2.9 (-2.9 to 9.1) with llama.cpp. The second and fourth rows reran only the 16 homes that have such a tool.
**The gains of 6.5 and 8.6 points above did not reproduce,** even with the earlier rendering, on the same homes. I did not find the cause; the earlier run's house text is not recorded.

The waits were measured again with dev builds, at a load average of 60 to 90:

| Waits at 43 tokens/s (s) | Ollama | llama.cpp |
| --- | --- | --- |
| First command, six homes, each on a just restarted box | 15.8 to 16.7 | 16.4 to 17.8 |
| Ten homes with random tools: ninth; slowest | 24.4; 25.8 | 28.5; 32.1 |
| Two of them with Home Assistant 2026.12.4 | 34.5, 26.1 | 35.7, 26.7 |
| With the third row's rendering, and six boxes on two cores: first command | 15.3, 16.2, 19.3 | 17.4, **22.9, 22.0** |
| Another room | 4.9, 3.7, 3.8 | 4.4, **6.4, 9.9** |
| One more device | 9.6, 13.7, 8.1 | 10.9, 9.4, 6.3 |
| After a staged edit | 1.2, 0.7, 0.9 | 1.6, 2.2, 1.8 |
| Open WebUI's first call; its first text | 3.0 to 4.3; 4.5 to 6.3 | |

- During the bold runs, three other boxes prepared their profiles on the same two cores, and a build began. The prefill then stayed below its limit: 128 tokens took 9.9 s.
- Three of Ollama's six first commands ended with a 400, for broken JSON or a value outside an `enum`. Their token counts are unknown.
- Eight answers of the first three rows were compared with those of a box without a cache, and all were equal.

## What is left

- An edit of the house text recomputes every profile, which takes 11 minutes for both clients at 43 tokens/s.
- Only a request's first tool with private names is prepared. The calendar's, after a list's, costs 115 tokens.
- `kvmesh-lab fuzz --clients` edits the profile under faults, but not its template.
- A chat template that refuses a second system message gets the joined text before its tools, and gains little.
- Whether two recordings are of one home is a guess from their system texts. The preview is the safeguard.
