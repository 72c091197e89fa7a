# S1112: A neighbor without the template learns which template a prompt uses, and when

**Open.** An independent test of [the order of copies](../order-of-copies.md) found it.

**Steps.** 24 boxes have 5 neighbors each. Three marked texts are signed, and 11 other boxes use each before the idle copies are done. Every box's trace shows the lookups that it received.

**Result.** In three of three runs, three or four boxes that had no block of a text, and did not use it, got its lookups. In three runs of 0.8.0, at most two did, which is the number of rendezvous boxes. No lookup had over three contacts.

**Promise.** PV5: others learn only what the threat model's table lists. It names a holder and the two rendezvous boxes. PV9: the page names "boxes that supply, verify or count that template". A neighbor that has no copy does none of these, although it is expected to get one.

**Cause.** It is new in 9c1c9724, and intended: `find_designated_holder` (`crates/kvmesh-node/src/prompt/fetch.rs`) selects a neighbor by its ID, whatever its summary shows.
The effect is small, because any neighbor could already learn this by holding the template.

The threat model and the page now list it, which is no fix. The remedy is to drop `add_presumed_holder`, and to get staged copies into the summaries instead. Its cost after an edit was not measured by itself.

**Test.** `catalogs/non_holder_learns_prompt`, which is expected to fail.
