# W550: a zone that was removed during an outage stayed current

**Found** by an independent test, `zones/removed_zone_stays_current`.

**Cause.** Only the command told the zone. No gateway contacted it afterwards, and its own `Fetch` was refused.

**Fix.** A removed zone's `Fetch` is answered with its removal, and nothing else. Gateways of 0.8.0 store that too. After a restoration, changes wait for the zone at once, and `zone create` warns if it is silent.

**Cost.** None. While it is cut off, the zone stays current for [up to 15 minutes](W403-cut-off-together.md).

**Test.** `zone_that_is_removed_without_its_cable_learns_of_that_and_of_nothing_else`.
