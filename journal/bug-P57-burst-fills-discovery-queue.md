# P57: A burst to all members delays a box's catalogs under 802.11s

**Open.** A model found it in the simulator, as the remainder of [H33](bug-H33-late-radios-under-hwmp.md).

**How it shows.** With the radios of 600 boxes 25 s late, one catalog had not arrived by the end of the run, more than two minutes later.

**Cause.** A box that has heard nobody for 13 s asks all members. If its radio works by then, it discovers one destination a second, and a neighbor out of radio range waits for its turn.
The model's queue is unbounded, while that of Linux holds 64 requests.

**Why it stays.** A silent box cannot tell this from a partition in which it reaches only one distant member, and it must find that member within 30 s.

**To try.** Sending to the neighbors first within a burst. The model would also have to serve its queue in order of arrival, as Linux does.

**Test.** `known_issue_catalogs_are_current_after_a_burst_to_all_members`.
