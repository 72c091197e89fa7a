# P171: After a power cut, the newest blocks waited for the batch at 20 s

**Found by** a run of 600 processes on an overloaded machine, with 11,328 catalogs that were 4 to 27 s late. All ten that its report lists concerned blocks from the last instant before the stop.

**Cause,** by reading; that run has no trace. A box verifies the blocks that its neighbors' stale summaries lack first, but announced them only after 2.5 or 20 s.
If they missed the first batch, they left in a snapshot with 400 old keys, which all boxes sent at once. On 30 processes they took 3 s, so the overload may explain that run alone.

**Fix.** A batch ends when the verification reaches the first postponed block.

**Test.** `blocks_from_just_before_a_power_cut_are_advertised_as_soon_as_they_are_verified`.
