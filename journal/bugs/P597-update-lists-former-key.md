# P597: `zone update` listed a box's former key, and disconnected the zone

**Found** by an independent test, `zones/zone_update_lists_former_key`. No later command could reach the zone.

**Cause.** It took the first member whose record had the address, and dropped the working gateway in the same entry.

**Fix.** The directory lists old and new gateways until a route through a new one has worked. A record's address counts only for a silent gateway, and only if no other record has it. See [the design](../gateway-routes.md).

**Cost.** Up to three entries per move. An address at which no box responds gives exit status 3 instead of 1, and stays listed until the next `zone update`.

**Test.** `move_keeps_the_former_gateways_until_a_new_one_responds`.
