# S582: one gateway's failed radio kept a revocation from its zone

**Found** by an independent test, `zones/gateway_without_radio_blocks_commands`. The revoked box got a later text through the second gateway.

**Cause.** A command took the first gateway that responded over the cable, and no other after a failure. A revocation was saved for the other gateways only if none responded.

**Fix.** A command selects a gateway that can read its quorum, and repeats a failed confirmation on the next route. A revocation that fails on its route is saved as a site-wide entry. See [the design](../gateway-routes.md).

**Cost.** One round trip and one quorum read per route, and 5 s per isolated gateway.

**Test.** `edit_avoids_a_gateway_without_its_radio`, `edit_avoids_a_gateway_that_cannot_write`, `zone_without_a_quorum_is_reached_through_the_gateway_with_the_most_peers`, `edit_is_repeated_through_another_gateway`, `revocation_that_its_gateway_loses_reaches_the_zone`.
