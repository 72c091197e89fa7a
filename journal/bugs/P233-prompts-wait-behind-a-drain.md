# P233: Short prompts waited behind a long answer before a switch

**Found by** a model that had not written the rollouts, before their release. A prompt of two tokens waited 39 s.

**Cause.** A box that was never idle stopped accepting connections at a fixed deferral, whatever was running.
The first fix polled for a gap between requests for as long again. That left waits of 27 to 39 s possible: after the second deferral, with sharing off,
and if a request arrived between the poll and the drain, which a quorum read and an fsync separate.

**Fix.** After it has saved its attempt, the box keeps accepting requests until the next instant without one, which is an event and not a poll. Only then does it stop accepting.
A request therefore waits only for the model's check and load. A box whose requests overlap for 15 minutes drains as before, because a rollback must still apply.

Holding new requests only for a bounded time, again and again, would delay many prompts instead of one.

**Tests.** `prompt_does_not_wait_behind_an_open_request_before_a_switch`, which fails without the fix, and `busy_box_keeps_accepting_requests_until_a_gap`.
