# P21: Idle preparation did not yield to a prompt

**Found by** a model, with the case `engine/idle_preparation_delays_prompt`.

**Cause.** The queue took every prompt with over 256 private tokens for a client's background request, and first prepared the last conversation's next turn.

**Fix.** No preparation precedes a streamed prompt. An unstreamed one still waits for it, because that is how Open WebUI sends its titles and tags while the resident types.

**Test.** `streamed_prompt_does_not_wait_for_the_preparation_of_a_next_turn`: 18.9 s before the fix, with 7.2 s of own work.

**Cost.** A client that streams its background requests delays its own next turn.
