# X13: A removal in the instant of the damage counted as lost data

**Found by** the fuzzer, in seeds 3304 and 3966: "removed the saved block, although it was intact".

**Cause.** The checker was wrong. In both traces, an upload's read ended in the millisecond in which a `corrupt` fault damaged the file, and the node rightly removed the block.
The checker replayed the removal before the damage, and so found no block to mark as damaged.

**Fix.** Damage also marks the same node's block with that key if it was removed at exactly that time. Nothing else is excused.

**Test.** `damage_excuses_a_simultaneous_removal_but_no_earlier_one`, which failed before. It also requires a violation for a removal 1 ms earlier.
