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

## Fixed: five round trips

**Cause.** A joining box needed an identification, a handshake, a comparison, a listing and a download. Over six hops that each lose 24 %, one round trip in 27 succeeds.

**Fix.** An initiation that asks for the credential carries no request, so its response has room for `Introduce`: the box's own record and its revocations. That leaves two round trips.
From about four revocations on it has their IDs, which takes one more, and from about 60 on nothing. Either way they precede the member list.

**Tests.** `joining_box_gets_a_few_revocations_in_its_handshake_before_the_member_list`, `joining_box_gets_a_page_of_revocations_with_one_request_before_the_member_list`, and the saved case `first-joins-over-slow-and-lossy-links`.
That is the known issue's case without its power cut. Over seeds 1 to 6, its worst delay fell from between 26.5 and 61.5 s to between 18.5 and 47.5 s, and the mean from 39 to 32 s. Three seeds became slower, by 3.5 to 19 s. The builds differ in other changes too.

**Wrong suspect.** A first version was lost because `staggered_boots_with_dead_boxes_cause_few_path_discoveries` failed beside it. The cause was [the ring's threshold](../control-plane-size.md#size-thresholds), which it was combined with.

**Earlier trials.** The worst delay in seconds of six joining boxes among 100, as the range over seeds 1 to 6. The cases are variants of the known issue's.

| Version | 0.5 Mbps, no power cut | 5 Mbps, power cut |
| --- | --- | --- |
| Five round trips | 23 to 56 | 11 to 18 |
| Revocations in the handshake | 9 to 48 | 10 to 18 |
| Also four copies a second, until a response | 9 to 16 | 6 to 11 |
| Also copies for three of every six attempts, without the search's requests | 20 to 33 | 7 to 12 |

The third row sends no single attempt after the second. A version close to it failed the test in which copies never arrive.
The fourth changes the timing of every formation. `box_without_the_dictionary_gets_the_whole_batch` then took 3 to 3.5 s of its 3 s, and at most 2.5 s on seven other seeds.
On a path that delivers one packet in forty, with the second row, p50 and p90 of 100 joins fell from 29 and 43 s to 23 and 35 s, and the worst from 54 to 52 s.

## Open: first joins into a congestion collapse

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

A trace of every message showed that the joining boxes are not the cause. After the power cut, the whole mesh stays collapsed until its links recover, 180 s later, and no joining box gets even an identification in most runs.
It sends 400 to 700 messages a second: more than half are summaries, mostly to neighbors beyond the nearest eight, and up to 90 are pings of neighbors that timed out.
The median box estimates a delay of only 170 to 380 ms, because the full relays drop the requests that would show more.

So I limited each box's requests once a response was late. All rows have the handshake's revocations and persistent copies.

| Limit | Revocation, seeds 1, 4 and 7 (s) | Worst catalog of three saved large cases (s) |
| --- | --- | --- |
| None | 190 to 192 | 22, 62, 28 |
| After 25 s of responses later than 1.5 s: one request in 4 s, and 1.5 per response | 94 to 115 | Not run |
| At the first response later than 0.8 s: the same | 48 to 62 | **82, 119, 70** |
| The same for all services but summaries, with a memory of 20 s instead of 60 s and no credit for responses | 129 to 186 | Not run |
| At the first response later than 1.5 s, without that credit | 57 to 63; without the copies 63 to 127 | Not run |

Only slower summaries end the collapse, and they break the catalogs' 30 s in meshes that do not collapse. The joining box serves nobody meanwhile, so no limit was kept.
A limit that tells a collapse from a busy channel within ten seconds would be needed. The relays' drops show it, but a box does not see its radio's queue.

**It is no physical limit.** Two round trips are four packets of under 1.5 KB together. At one success in 27, they take about 54 attempts and 20 KB, which is a third of a second at 0.5 Mbps.
The relays' queues, which the other boxes fill, are what delays them. With the handshake's revocations the known issue still takes 193 s, and `join-path-loses-95-percent`, in which 62 boxes join, 108 s.
An idle path that loses 97.5 % is within the deadline for at least 95 of 100 joins. Wi-Fi's voice category could take a join past those queues, but the link model has one queue per link, so that was not built.

## Shortened: backpressure

The [send queue](../backpressure.md) now shows the collapse, and slows retries and loss probes. The probes had been 80 % of the relays' drops, although fewer of them alone had not helped.
The known issue's case takes 76 s instead of 193 s. Its seeds 1 to 10 take 45 to 93 s, and six meet the deadline. In the slowest, the channel was free after 45 s, and the repeated packets of the six joins then filled a relay's queue.
Of the 58 boxes that join in H264's case, one took up to 74 s.

**Tests.** `loss_probes_keep_their_rate_only_on_a_fast_channel`, and `test_known_issue[S28]`.
