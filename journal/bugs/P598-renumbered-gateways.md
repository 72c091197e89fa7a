# P598: `zone update` refused the new addresses of a zone's gateways

**Found** by an independent test, `reports/renumbered_gateways_unreachable`. The zone stayed unreachable for commands.

**Cause.** It looked for the addresses in the zone's member list, which it fetched through the old ones.

**Fix.** The first entry of a move keeps every listed ID, so the other zones admit a gateway at its new address. See [the design](../gateway-routes.md).

**Cost.** As for [P597](P597-update-lists-former-key.md).

**Test.** `move_finds_a_gateway_at_its_new_address`.
