# Revocations are late for boxes that join over slow and lossy paths (partly fixed)

**Found by** the fuzzer with [earlier builds](lossy-joins.md), and by a model's reading. All figures are from the simulator.

## Fixed: a prolonged download

**Cause.** Peer sampling asked one member per round for as long as any download of revocations ran, and a member can prolong one until the sampling has expired.

**Fix.** A sampling waits for at most six rounds on an idle channel. In congestion it still waits, because [growing samples filled the relays](slow-mesh.md).

**Test.** `prolonged_download_does_not_keep_the_search_or_the_dissemination_from_any_member`.

## Partitions

Among 600 boxes, a revocation reached sides of 2 to 300 boxes within 33 s in all 35 trials. After a change of the partition, the [periodic comparison](bug-W3-missed-records.md) delivers it:
`idle_boxes_get_a_revocation_after_their_partition_changes` takes at most 24 s among 200.

A limit remains if the change connects only two isolated boxes of 600. Neither is told, so to meet within a minute each must ask five members a second without end. Fifty isolated boxes would then exceed the building's 250 packets/s.

## Open: first joins

**How it shows.** Among 100 boxes with links of 0.5 Mbps and 24 % loss, six boxes first join just before a power cut. In all ten seeds some are late, by up to 188 s after the restart; 0.6.0 takes up to 185 s.
The saved case `join-path-loses-95-percent` took 60 to 100 s on three builds.

**Cause.** A joining box knows only the distant join address. In the traced seed, joining boxes got almost no response from it for 70 to 90 s. Summaries and their retries were 70 % of all packets meanwhile, so they probably fill the relays' queues.

**Tried.** An eighth of the loss probes, in case those congest the path: all ten seeds were still late. Not tried: slower retries of summaries, which have a deadline too, and a response that names members near the joining box.

**Test.** `test_known_issue[S28]`.
