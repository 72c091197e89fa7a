# Retries of summaries: loss, congestion and restarts

**Problem.** Release 0.1.0 missed the 30 s catalog deadline in about 0.7 % of small fuzz seeds and in many
seeds of 600 nodes. All figures are from the simulator. A temporary patch logged every packet with its
message type, route and delivery, and I read the log of the late pair for each failing seed.

[Congestion control](congestion-control.md) later replaced the floors and backoffs below, and explains the failures under Remaining.

## Causes

| Class | What the log showed | Fix | Regression test |
| --- | --- | --- | --- |
| Lossy paths | Neighbors in a small building are up to 5 hops apart. At 24 % loss per hop, a quarter of the packets arrive. After 7 attempts came a ping every 12 s, and then a ping, a pong and a request all had to arrive | Attempts for 24 s, 1 to 16 times the base rate. A ping that no request follows makes its receiver ask | `deltas_and_snapshots_cross_several_lossy_hops` |
| Lost handshake response | The responder sent under a session that the initiator lacked, so a delta needed three deliveries | After 1 s without a reply, it starts its own handshakes | The same |
| A replayed request | A duplicate reached a box that had just restarted. It counted its snapshot as delivered, but the requester had finished and discarded the response. The catalog stayed stale **until the next save** | A request for the previous process requires an exchange. Any other skipped first exchange is made up after 40 to 80 s | `request_that_is_repeated_to_a_restarted_box...` |
| Congestion by retries | See below | See below | `retransmissions_do_not_congest_slow_links...`, two saved cases |
| Congestion by records | Each `Immediate` record crossed all 600 distant links within 4 s, through the same few relays, and was retried after 0.2 s | The period grows to 18 s at 600 boxes, and distant retries start at 1 s | Seeds of 600 nodes only |
| Congestion by confirmations | A superseded operator change polled four peers every 100 ms for 60 s, and each poll caused a download | Polls back off, and end once the change is superseded | `change_that_is_superseded...` |
| Long outage | After 10 minutes, one lost ping in a 22 s cycle was enough | Any datagram of the neighbor ends the outage, and small meshes ping more | Saved case |
| Lost member list | A box knew its neighbors but not their addresses | It syncs with a peer that has answered it | Saved case |
| 32,000 blocks | Verification slept after each file for as long as the file took, but a timer takes 1 ms | It sleeps per 20 ms of work, and not for the first 20 s: 6.2 to 6.7 s instead of 49 to 56 s (real process, tmpfs) | `large_store_is_advertised_in_time...` |

The five tests in `kvmesh-node/tests/catalog/recovery.rs` fail on the code of 0.1.0.

Revocations had the same kind of fault: a failed record link was retried only every 45 to 135 s, and a box
whose links were all dead did not notice. Such links are now retried every 10 s while the peer may lack a
revocation, revocations are announced to 8 more neighbors, and a box with an empty disk tries its join
address after 12 s. The final sweep found a box that resumed after 27 minutes with no link left, so a box
also announces its revocations to each neighbor that recovers. [A survey](revocation.md) later replaced most of this.

## How many attempts

A dead neighbor and a lossy path look the same. One lossy hop needs about 10 attempts, and five need 50.
On `faults`, about 3,000 pairs time out, so 50 attempts for all would cost over 150 packets/s. The rate
therefore follows evidence: a small mesh, a long measured path, attempts that earlier exchanges needed, and
above all a datagram from the neighbor during the exchange.

I first gave a neighbor without such evidence 9 attempts, and 5 if many were silent at once, as in a
partition. That saved about 10 packets/s on `faults`, and was a mistake that the fuzzer did not show, because
small meshes retry faster. I had underestimated how many deltas cross a degraded link in that workload,
some thousands per run. Seed 1 of `faults-building` then lost 8 attempts in a row. The minimum is now 10.

Rejected on paper:

- Unlinking a neighbor whose path does not work. The promise would then hold by definition.
- Asking a third neighbor whether the silent one runs. It adds a protocol, and fails in a partition.
- A recovered box that tells all its neighbors. That is 29,000 packets for each heal in `flat`.
- Advertising unverified blocks after a restart. Promise 4 forbids it, so a cache that the card cannot
  read in 20 s still returns to the catalogs late.

## Faster retries first made it worse

| Version | Seeds with a late catalog | Finding |
| --- | --- | --- |
| 0.1.0, old generator | 5 of 1,000 | |
| Retry factor, a token bucket for retransmissions, median round trip | About 20 of 6,000 | Dead neighbors emptied the bucket, and a live one got a single attempt. The median hid a congested relay |
| A share per neighbor, an upper quantile, the replay fix; new generator from here on | 5 of 4,000 | Long outages, and congestion |
| Contact through any service, fewer attempts for many silent neighbors | 7 of about 3,900 | Retries alone saturated links of 0.5 Mbps. One seed of 600 nodes stayed above 7,000 packets/s |
| Late responses count as samples, with waits of up to 15 s | 5 of about 2,500 | The end of a pause looked like congestion, and boxes then waited for 30 s on an idle channel |
| Samples last 8 s; summaries have a floor, while pulls and probes yield | Not completed | My new test stayed congested for ever |
| 16 pending handshakes per peer instead of 3 | 1 of 4,000 | The lost member list |
| Slower distant pushes, random handshake eviction, the sync with a peer that answered | 0 of 5,400, over three consecutive versions | The final sweep is in [the runs before 0.5.0](runs-before-0.5.md#promises) |

Sweeps that I stopped early have approximate counts, and the rows use different seeds.

My wrong guess, for three versions, was that the backoff was too weak or too strong. The cause was in the
transport. A box kept 3 pending handshakes per peer. At 4 attempts a second and a round trip above 1 s, each
response found its handshake dropped. So no exchange ended, no round trip was measured, and the box took the
deepest congestion for loss. Raising the limit to 16 moved the same failure to queues of 5 s, in one seed of
600 nodes. A box now drops a random handshake instead of the oldest, so some late responses always match.

Repeating every first exchange at once, to be safe against replays, doubled the packets after a power cut
and made one seed late. That is why the repetition waits 40 s.

## Remaining

- Seed 1 of 600 nodes still has late catalogs, by 10 to 33 s in different runs. With 104 boxes at 0.5 Mbps and repeated
  restarts, the mesh stays at 4,000 to 5,000 packets/s until the links recover; half of that is summary
  requests at their floor rate. Before these changes it reached 12,000 and never recovered. Tripling the
  interval for neighbors that had timed out did not lower that rate, and I reverted it. Seeds 2, 4 to 7, 14, 15 and 17 had no late
  catalog on the versions just before the last.
- Small seed 9378 was 0.1 s late in the final sweep. I did not diagnose it.
- The deadline is met with high probability, not with certainty: on a path that delivers a quarter of the
  packets, 50 attempts fail once in two million.
- A snapshot in parts needs a round trip per part, so over several lossy hops a large one is late.
- A box whose neighbors and links are all across a partition finds a distant member on its side only by
  chance. Seed 16 of 600 nodes, with 23 scattered boxes on one side, gets a revocation late for that reason.
