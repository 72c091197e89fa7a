# Revocations are late for boxes that join over slow and lossy paths (partly fixed)

**Found by** the fuzzer with [earlier builds](../lossy-joins.md), and by a model's reading. All figures are from the simulator.

## Fixed: a prolonged download

**Cause.** Peer sampling asked one member per round for as long as any download of revocations ran, and a member can prolong one until the sampling has expired.

**Fix.** A sampling waits for at most six rounds on an idle channel. In congestion it still waits, because [growing samples filled the relays](../slow-mesh.md).

**Test.** `prolonged_download_does_not_keep_the_search_or_the_dissemination_from_any_member`.

## Partitions

Among 600 boxes, a revocation reached sides of 2 to 300 boxes within 33 s in all 35 trials. After a change of the partition, the [periodic comparison](W3-missed-records.md) delivers it:
`idle_boxes_get_a_revocation_after_their_partition_changes` takes at most 24 s among 200.

A limit remains if the change connects only two isolated boxes of 600. Neither is told, so to meet within a minute each must ask five members a second without end. Fifty isolated boxes would then exceed the building's 250 packets/s.

## Open: first joins

**How it shows.** Among 100 boxes with links of 0.5 Mbps and 24 % loss, six boxes first join just before a power cut. In all ten seeds some are late, by up to 188 s after the restart; 0.6.0 takes up to 185 s.
The saved case `join-path-loses-95-percent` took 60 to 100 s on three builds.

**Cause.** A joining box knows only the distant join address. In the traced seed, joining boxes got almost no response from it for 70 to 90 s. Summaries and their retries were 70 % of all packets meanwhile, and the relays' queues were full.
In another trace, no request of two joining boxes reached the join address for 90 s, while queues on their paths held their limit of 64 frames.

**Tried.** An eighth of the loss probes, in case those congest the path: all ten seeds were still late.
Retries of all boxes up to 8 s apart instead of 2 s while relays are slow, with fewer probes, cut the worst delay of three seeds from 117 to 185 s to 64 to 78 s. None of eight such variants met 60 s in all three seeds.
The slower retries also gave late catalogs in all four saved large cases that finished, by up to 40 s. They were not kept, because the joining box serves nobody meanwhile.
A response that names members near the joining box would not help, because no response arrives.

If 300 of 600 boxes first join at once on ordinary links, the last gets a revocation after 120 s too.
In seed 8103 of 600 boxes, 58 first join at once while the join address's links lose 10 %, and one takes 61.2 s. An earlier build took 48.2 s; the difference was not traced.

Pulling revocations before closures and members [did not help](../sync.md) either: the saved case takes 193 s. Its late boxes probably still get no response, which was not traced again.

**Test.** `test_known_issue[S28]`.
