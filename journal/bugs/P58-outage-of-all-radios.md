# P58: An outage of all radios congested a running mesh under 802.11s

**Found by** a model, in the simulator, while it varied the case of [H33](H33-late-radios-under-hwmp.md).

**How it showed.** After the radios of 600 running boxes were off for 10 s, the mesh delivered next to nothing for 190 s, at up to 520 floods a second. It was a regression: 0.6.0 recovered within 15 s.

**Cause.** A [flooded channel](../path-discovery.md) is as silent as a partition, and every protocol reacted to silence with more destinations. The [periodic comparison](W3-missed-records.md) began it, with up to
ten successors a second. The failed links then started a search of all members.

**Fix.** In a mesh of 200 or more, the transport has a circuit breaker for all services (`transport/circuit_breaker.rs`).

- If a request is 1.5 s old and no packet has arrived since, messages to other than the eight nearest neighbors wait, and the box pings those and its last sender.
  After another 1.5 s the breaker trips, and drops such messages until any packet arrives.
- A tripped box looks for peers at a rate that the channel carries: a direct peer every second, a random member every 40 ms per member, and all members after 4 to 12 minutes.
- Lookups and operator commands are exempt, as is the first minute after a start or a pause. So is a box that has a distant member's response while its direct peers are silent, which no flooded channel causes.
- If a direct peer responds after a trip, the channel had failed and not the peers. The box then skips the ring for 18 s, and begins its offers of a revocation again.

Scattered boxes in a partition hardly search any more, so a change must find them. A command that meets three silent members samples the mesh as a revocation does. A tripped box that has yet to offer
a revocation pings all members once, after 20 to 32 s. With 5 to 100 scattered boxes of 600, an edit took at most 44 s, and a revocation that raced the partition at most 50 s (eight runs each).

**Results.** With a new block on every twentieth box, the catalogs of 600 boxes were current 20 s after outages of 10 and 90 s, and 25 to 30 s after three outages that followed a revocation.
1,000 boxes took 35 s after an outage of a minute, as after a power cut. One run each.

Of the 18 large saved cases, `two-lost-pings-after-a-long-outage` and `surveys-grow-while-a-closure-is-downloaded` each had one late catalog (37.5 and 30.8 s) with an intermediate version.
Both passed before it and with a later one, and I did not trace those two delays.

**Failed attempts.**

| Attempt | Result |
| --- | --- |
| An isolated box asks no further successors | Recovers from an outage of 60 s, but not from one of 10 s |
| A breaker that trips after eight messages, and pings all members after 40 s | Those eight fill the channel until the pings begin |
| The present breaker, without the changes to the ring | Stays at 85 floods a second for a minute: each packet that gets through releases more queries |
| Exempting all boxes that offer a revocation | Collapses if the outage follows a revocation |
| Their single ping to all members, without 1.5 s of further dropping after a reset | The same, if the radios return as those pings are due |

**Cost.** A box whose eight nearest neighbors stay unreachable notices a reconnection only when a member contacts it or answers its probe, of which 600 boxes send one in 24 s.
If the addresses of all running boxes change, they find the join address up to 72 s later than before, and any other member after 4 to 12 minutes.
So do a few scattered boxes that a partition cuts off from the operator's box while an edit spreads. Boxes with sharing off have no neighbors, and so no breaker.

Requests and address changes [now start searches](P81-few-distant-members.md), which replace most of the timed ones.

**Tests.** `catalog/circuit_breaker.rs`, with two ignored tests of 600 boxes, and `path_discovery_is_paced_after_an_outage_of_all_radios`. Without the breaker, the test of outages has late catalogs,
and a silent box contacts 164 distant members. The test of scattered boxes guards what worked before: it fails without the ping to all members.
