# H33: Under 802.11s, the mesh collapsed if radios came up more than 18 s late

**Found by** a model, in the simulator, while it varied the case of [H20](H20-power-cut-under-hwmp.md).

**How it showed.** With the radios of 600 boxes 25 s late, the mesh still sent 400 floods a second a minute later, and delivered nothing.

**Cause.** A box that has heard nobody must ask all members, because its neighbors may all be off. When the radios came up, all boxes were doing that, and their floods blocked the channel before any box had heard a neighbor.

**Fix.** From 3 s after its start until it hears a member, a box of a large mesh sends to other than its eight nearest neighbors only in one burst every 12 s, at a random phase. Only a few boxes send a burst between
the return of the radios and their first datagram. The others drop what they have accumulated, and pace their retries. The box asks all members in the first burst after 13 s.

**Results.** Seed 1. 600 boxes recovered with radios 12, 20, 25 and 60 s late, and 1,000 boxes with 25 s, on successive versions of the fix.

**Test.** `box_that_has_heard_nobody_contacts_distant_members_only_in_bursts`. `path_discovery_ends_soon_if_radios_are_25_s_late` also passes without the fix, because 200 boxes recover by themselves.

**Cost.** A starting box whose eight nearest neighbors are all unreachable reaches another member, or its join address, after up to 15 s. A burst to all members can overflow a queue, and is then only partly repeated.

**What remains.** The few boxes whose burst does meet a working radio, up to 9 of 600, queue a discovery for each member. That [delayed their catalogs](P57-burst-fills-discovery-queue.md).
