# P233: Short prompts waited behind a long answer before a switch

**Found by** a model that had not written the rollouts, before their release. A prompt of two tokens waited 39 s.

**Cause.** A box that was never idle stopped accepting connections at a fixed deferral, whatever was running.

**Fix.** After that deferral, it switches in any gap between requests. It stops accepting only if it finds none for as long again.

**Tests.** `busy_box_keeps_accepting_requests_until_a_gap`.
