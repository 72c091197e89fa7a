# Repeated stalls made a prompt wait without limit

**Found by** a model that tested 0.6.0: `network/repeated_pauses`.

**How it showed.** A prompt with a template had no response after 120 s.

**Cause.** Each stall discarded the running check, and the request had no deadline.

**Fix.** A check survives a pause. A request waits only for a check that covers the pauses before its arrival, and at most 60 s.

**Test.** `repeated_pauses_do_not_prolong_a_request`.
