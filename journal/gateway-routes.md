# Routes to a zone

Seven bugs (W551, S582, P594 to P598) had two causes: a command dropped a zone's only route before the next one had worked, or it tried only one of several.
Neither fix may change the protocol or the directory's format, because boxes of 0.8.0 decode both exactly.

## Moving gateways

| Option | Result |
| --- | --- |
| Look the address up in the member list (0.8.0) | Wrong for a former key, a cable's address, and an unreachable zone |
| A request that identifies a box before anything is signed | Not built: a relay of 0.8.0 cannot decode it |
| List every invitation of the zone during a move | Not built: it would admit expelled boxes |
| **List both, identify, then drop** | Chosen. Up to three entries |

The first entry keeps the working gateway, adds up to three new addresses, and keeps every listed ID. The other zones admit an ID at any listed address, so that alone finds a renumbered gateway.
The usual update of the gateways then lists who responds. The last entry needs a route that avoids all former gateways. A failure leaves both listed, and exits with 3.

Two moves are checked less. In the command's own zone, a response within the zone suffices. A box that is listed at both its old and its new address may have been reached at the old one.
Both keep the operator's access, so another `zone update` undoes them.

## Selecting a gateway

A response over the cable says nothing about the radio. Repeating a failed confirmation alone would cost 60 s per isolated gateway, and `members` would still show its stale list.
So each route is tested with a quorum read of at most 5 s, and a probe of the gateway's card. A first version omitted that probe, and selected an unwritable gateway again, because it had the change in memory. If no gateway has a quorum, as before `quorum recover`, the one that reaches the most of 16 members is taken.
A confirmation that still fails, as when the gateway dies, is repeated while the best route is a new one.

The building view still takes the first gateway that responds. Its poll lasts 10 s, and an isolated gateway shows as a zone of unreachable boxes, which is a problem either way.

## Limits

- A replacement finds its zone only if a box runs at another of its join addresses, or the zone's boxes have its address as theirs. Otherwise commands refuse it, and it needs `mesh.join_addresses`.
- If all gateways are dead, a box of a closed invitation becomes one only through a command with a `--url` in its zone.
