# X146: The checker counted paths and members of other zones

**Found by** ten of the first 200 seeds of `kvmesh-lab fuzz --estate`, which reported `catalog_delay`.

**Cause.** Two errors. When failed relays split a zone between its two gateways, the checker saw a path through another zone, which the link model does not route.
And it took any node of the estate for the third member that a restarted box must reach.

**Fix.** Nodes of one zone are connected only by radio, and the third member is one of that zone. The time for which a removed block may stay in a summary now also follows the zone's size, which is stricter. Other topologies have one zone, and are checked as before.

**Test.** The regression case `estate-zone-split-between-its-gateways`.
