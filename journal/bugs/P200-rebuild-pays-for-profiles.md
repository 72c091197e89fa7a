# P200: A household's rebuild paid for a client profile's blocks

**Found** at 25 tokens/s, with Home Assistant and Open WebUI in use: the first command after a staged edit computed 579 tokens in 23.8 s.

**Cause.** A household's recurring prompts are rebuilt before the profiles, from a budget of 420 s. Most of their blocks are a profile's, for which the background budget pays as well.
`--when-ready` also waited only those 420 s, although every box needs longer for the profiles.

| Option | Verdict |
| --- | --- |
| Do not charge the household for a planned block | Edits in quick succession would replace each plan before its blocks are charged, so the daily limit of engine time would not hold |
| Charge the background budget when the rebuild computes the block | Other boxes can observe when that budget is exhausted, and the order of the charges would depend on the flat's tools |
| Charge a whole plan when it is adopted | Three corrections of a typo would spend most of a day's budget |
| **Refund the household when the background budget pays, in the plan's order** | The shared budget's charges are unchanged, and every second is charged at least once |

`--when-ready` and the hint of `--stage` now add the profiles' preparation time, which is public.

**Test.** `prepared_blocks_do_not_exhaust_the_rebuild_budget_of_a_slow_box`.
