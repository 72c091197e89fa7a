# P98: A changed end of the system text cost up to a block

**Found by** a model. A request that followed another at once, with another time at the end of its private system text, sometimes computed 109 tokens instead of 14.

**Wrong guesses.** Idle preparation truncates the engine, but only to the common text's last word: on a box that is not enrolled, 90 repeated requests to real models
of 0.7.0 computed at most 19 tokens, also with `f16` state and with granite.

**Cause.** A block's key covers all of its tokens, so the second prompt cannot derive the key of the first prompt's last block. Only the engine's own sequence could be reused
within a block. Any work between the two replaces that sequence, such as a template's audit or another prompt, and the engine gets it back only after half an idle second.
With a short prompt between them, the simulated second request computed 187 tokens, and began after 5.5 s. The original run was not kept, so its intervening work is unknown.

| Option | Result |
| --- | --- |
| Delay background jobs after a prompt | Not built. Other boxes wait for those jobs, and another prompt would still cause the fault |
| Cache the common part once it is known | Idle preparation does that already, but knows it only after the second prompt |
| **Import the earlier block, and truncate it** | Chosen. The box remembers its recent prefixes, so it can derive that key. The request computes at most 8 tokens |

The rule for the engine's sequence decides what may be reused, so a salt and the shared boundary still separate prompts. Fewer than 16 tokens are not worth the read.

**Real processes.** With SmolLM2-135M, a short prompt between the two, and four lengths of text, the second request computed 113 to 233 tokens, and now computes 17.
With granite-4.0-350m it computes 16. Each sampled answer equals that of a request without the cache.

**Test.** `changed_end_of_the_system_text_costs_no_block_after_other_work`.
