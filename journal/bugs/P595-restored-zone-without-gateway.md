# P595: `zone create --gateway` restored a zone that admitted no box

**Found** by an independent test, `zones/restored_zone_has_no_gateway`. The command exited with 0, and no change reached the zone.

**Cause.** New addresses dropped the gateways' IDs, and the removal had dropped the invitations.

**Fix.** The zone is restored with its former gateways, and then moved like by `zone update`. See [the design](../gateway-routes.md).

**Cost.** Two more entries. If no former gateway runs, the command exits with 3, and names the remedies.

**Test.** `moved_gateway_is_replaced_with_an_earlier_invitation`.
