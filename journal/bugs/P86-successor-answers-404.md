# P86: A successor at the only join address answered 404 until the merge

**Found** by a model that read the fix of [W38](W38-join-address-recheck.md), and reproduced in a simulation.

**Cause.** A blank box at the only join address starts a mesh of its own, and so had nothing to catch up with.

**Fix.** Until its first sync, and for at most 60 s after its start, such a box lets a request for an unknown template wait, unless it has an operator's record or a name.

**Test.** `request_to_a_successor_at_the_only_join_address_waits_for_the_merge` failed without the fix.

**Cost.** In that minute, the first box of a new building delays the 404 for a wrong name.
