# P145: An entry whose text was lost never reached the other zones

**Found by** seed 90 of `kvmesh-lab fuzz --estate`, before any release. A power cut 0.6 s after an unconfirmed edit left its entry on flash, and its text nowhere.

**Cause.** A gateway sent no entry without its text, also after a later edit had outranked it. The zones' logs then differed for good, only one zone flagged the concurrent edit, and every comparison listed all entries.

**Fix.** Only the entry in effect waits for its text. The digest also covers the missing texts, so two gateways that lack the same one compare equal.

**Test.** The regression case `estate-entry-with-lost-text`.
