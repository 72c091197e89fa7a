# P57: A burst to all members delayed a box's catalogs under 802.11s

**Found by** a model, in the simulator, as the remainder of [H33](H33-late-radios-under-hwmp.md).

**How it showed.** With the radios of 600 boxes 25 s late, one catalog had not arrived by the end of the run, more than two minutes later.

**Cause.** A box that has heard nobody for 13 s asks all members, because it may reach only one distant member. If its radio works by then, it discovers one destination a second,
and a neighbor out of radio range waited for its turn among all members.

**Fix.** A burst goes to the neighbors 2 ms before the other members. Linux discovers paths in order of arrival (`mesh_queue_preq`). The model had used the order of node indices, and now follows Linux.
Its queue stays unbounded, while that of Linux holds 64 requests.

That alone left two late catalogs in the original case, where about 20 boxes sent a burst after their radios had come up. So a box also pings its direct peers in the 160 ms before a burst, and a response prevents it.
All catalogs of 600 boxes were then current 25 and 30 s after the radios (seeds 1 and 2).

**Test.** `catalogs_are_current_after_a_burst_to_all_members`. It still failed with the corrected model and the [circuit breaker](P58-outage-of-all-radios.md) alone.

A review found that the model let a repeated request keep its position in the queue. It now joins the end, and the test still passes.

**Cost.** Eight pings per burst. Such a box's paths to distant members still wait for the burst, for about two minutes under Linux.
