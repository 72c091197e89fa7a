# H28: With a larger model, each interruption discards most of a long prompt

**Open, not tried.** Found by a model, with the case `interruption_recomputes_prompt`. With 112 KiB of state per token, short prompts stretched a request from 10 to 53 s, and waited up to 7.3 s themselves.
With 0.6.0, that request had not finished after 90 s.

**Cause, by reading.** The snapshot holds 548 tokens and the memory tier one block, and a suspension writes none of the omitted blocks to flash. The [growing quantum](bug-H12-prefill-livelock.md) then covers their recomputation.

**To try.** Save the omitted blocks at a suspension, or start the quantum at the cost of the resumption.
