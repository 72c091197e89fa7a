# X21: The catalog check counted a third box that a new box could not use yet

**Found by** the fuzzer, in seed 23117, which was listed as [P83](P83-untraced-late-catalogs.md). A model traced it.

**Cause.** A box sends no summary until it has compared revocations with a third member, and the check excuses that time. Here a new box could reach two members from its start, but the box
with the join address was paused. When that one resumed, a partition had left the two alone. The check took the connections from before the join for the chance to compare.

**Fix.** Only connections after a box's own join count, as was already so for the third box's.

**Test.** The saved case `box-joins-in-a-partition-with-one-member`, which failed before.
