# The checkers excused starvation, restarts and flash delays

A model found three exemptions by reading the checkers.

| Exemption | Fix | Test with an injected violation |
| --- | --- | --- |
| Other prompts explained any wait, up to the replay's timeout of 1,800 s | `starvation` uses only the clients' records. A first token may wait for the prompts that arrived before it, or within 11 times its own work, as the scheduler's aging allows. Each counts with twice its uncached duration, plus 10 s | `a_prompt_that_later_ones_overtake_for_minutes_is_reported` |
| A restart that the node reported excused its discarded time | An injection must have affected the lost signer, also in the fallback check (X4) | `restart_is_excused_only_for_a_signer_that_an_injection_affected` |
| Slow flash excused a read of every block of the prompt | It excuses only the cached blocks, and those that the node removed | `slow_flash_excuses_only_the_reads_of_cached_blocks` |

Fuzz seeds 0 to 199 found no new bug. The bound on starvation is loose, and is not checked with a real model, whose speed the checker does not know.
