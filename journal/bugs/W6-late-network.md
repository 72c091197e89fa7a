# A box whose network came up late inserted a replaced text

**Found by** a model that tested 0.6.0: `network/known_4_late_network`.

**How it showed.** With the network 4 s late, the first request got the old text.

**Cause.** Two seconds of silence ended the wait after a start.

**Fix.** A silent check only marks the box as isolated. Requests wait for a response and a new check, until the box has reached nobody for 60 s. It then reports the problem `isolated`. Queries that ended before the first response of a check are repeated.

**Test.** `request_waits_for_a_network_that_comes_up_after_the_start`, `isolated_box_waits_a_minute_once_and_checks_again_when_it_hears_a_member`.

**Cost.** A box that starts without any reachable member answers prompts with a template only after 60 s instead of 2. `lab.isolation_timeout_s` shortens that for tests of a single box.
