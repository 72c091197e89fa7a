# P81: A box that reconnects only to a few distant members finds them late

**Open.** A model found it in the simulator, while it measured the cost of the [circuit breaker](bug-P58-outage-of-all-radios.md).

**How it shows.** Ten of 200 boxes were cut off during an edit, and then reached only ten distant members. 30 s later, seven lacked the edit after an outage of 45 s, and eight after one of 150 s.
Without the breaker, one and five did. Such a box reports `isolated`.

**Cause.** A box that receives nothing pings its eight nearest neighbors, but only one other member per 40 ms times the size of the mesh.

**Why it stays.** The box cannot tell this from a channel that path discoveries have flooded, which faster searches keep flooded. A ping to all members after 40 s did that.

**To try.** A setting for networks without path discovery, or a search by the holders of the edit, which know that their channel is free.

**Test.** `known_issue_box_that_reconnects_to_a_few_distant_members_gets_an_edit`.
