# H30: Overlapping requests kept a box from rejoining its mesh

**Found** by a model that read the fix of H9.

**Cause.** Once its files were readable again, the box restarted only if no request was open at a check, which ran every 5 s.

**Fix.** It takes the first idle moment. After 5 s without one, it refuses new requests with a 503, and restarts when the open ones have ended.

**Test.** `open_request_delays_the_restart_but_later_requests_do_not`.

**Cost.** A busy box refuses requests for as long as its queued answers take.
