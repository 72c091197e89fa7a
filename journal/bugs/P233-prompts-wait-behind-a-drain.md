# P233: Short prompts waited behind a long answer before a switch

**Found by** a model that had not written the rollouts, before their release. A prompt of two tokens waited 39 s.

**Cause.** A box that was never idle stopped accepting connections at a fixed deferral, whatever was running.
The first fix polled for a gap between requests for as long again. That left waits of 27 to 39 s possible: after the second deferral, with sharing off,
and if a request arrived between the poll and the drain, which a quorum read and an fsync separate.
The second fix waited for an instant without a request, but drained after 15 minutes, for up to 15 more.

**Fix.** The box keeps accepting connections until an instant without one. While they overlap, it holds new ones for 1 s after a minute, then for 2 s after two more, and so on, at most every five minutes.
So a prompt waits 1 s, or less than twice a hold that has failed. With one answer of 16 minutes and overlapping prompts of 3 s, the test allows 8 s. The drain would have begun 60 s before that answer's end.

No bound is possible for every load: one model fits the memory, so a box whose long answers always overlap must delay a prompt, cut an answer, or ignore a rollback.

**Tests.** `short_prompts_hardly_wait_behind_a_long_answer_and_a_gap_still_comes`, `prompt_does_not_wait_behind_an_open_request_before_a_switch`, which fails without the fix, and `busy_box_keeps_accepting_requests_until_a_gap`.
