# Joins over very lossy paths

All figures are from the simulator.

**Problem.** In large seed 95, boxes in their first join got a revocation after up to 217 s. A packet log with each path's
delivery probability confirmed [the guess](slow-transfers.md#what-the-final-sweep-left): the paths of about 14 hops to the join address
delivered 6 to 11 % of the packets, so about one request in a hundred was answered. A joining box needs four round trips
(identify, handshake, list, pull), and sent about one packet a second. The download of the member list played no part.

**Why more requests are not enough.** Until a response arrives, such a path looks like a dead address, and like a building
that joins at once, where 90 to 95 % of the packets to the join address overflow a queue. Only the other end can make a
response likelier: with 16 copies in each direction, six requests in ten are answered. [The transport](../docs/protocol.md#transport) describes the result.

Rejected on paper:

- A cleartext announcement of the membership record, so that near members contact the joiner. A box that listens on all
  interfaces has no address to list before its first round trip, and listeners would read its label.
- Loss probes as long as their 16 responses. They would take twice the airtime towards a dead address. They are a third as long,
  which is the amplification that QUIC allows on the same port.

## Versions

The small cases have 100 boxes in `building`, of which 6 distant ones join after a revocation. **Lossy** gives every link 20 % loss
and 5 % corruption, and **slow** 0.5 Mbps. `join-over-many-lossy-hops-after-a-power-cut` in the regressions is one of them.
In the **mass join**, 600 boxes start at once; each figure is one run of seed 1.

| Version | Slow, lossy and a power cut: late joiners | Mass join: packets | Seed 95: worst delay |
| --- | --- | --- | --- |
| 0.3.0 | 23 of 60 | 381,000 | 217 s |
| 3 probes a second from the start, and 3 arriving copies | 32 of 60 | | 10.5 s |
| 1.5 arriving copies, none in congestion, and late responses count | 5 of 42 | 715,000 | |
| The rate rises over 18 s, and is low after an early or late response | 5 of 42 | 442,000 | |
| Fewer requests after such a response | 9 of 42 | 386,000 | |
| The responder reports overload, and any congestion means 2 minutes of backoff (`658c13b`) | 8 of 42 | 362,000 | 91 s |
| **Overload means 2 minutes, and a late response 6 s; the rate rises over 10 s** | 6 of 60 | 379,000 | 33.5 s |

I first took an early response as proof of a healthy path. A few in a hundred very lossy paths give one too, and the worst of 100
joins then took 302 s. Only the box at the join address can tell a mass join. I also took one late response as lasting congestion,
but after a power cut it is over in seconds.

## Distributions

The delay of the revocation, over 60 boxes in 10 seeds: median / worst in seconds, and in brackets the number above 60 s.

| Case | 0.3.0 | Now |
| --- | --- | --- |
| First join, lossy | 15.5 / 51 (0) | 6.5 / 20 (0) |
| The same with a power cut | 24 / 120 (7) | 9 / 29 (0) |
| The same after 200 s without the join address | 23 / 123 (9) | 6 / 20 (0) |
| First join, slow, power cut | 0 / 65 (1) | 0 / 44 (0) |
| First join, slow and lossy | 30 / 185 (11) | 14 / 52 (0) |
| The same with a power cut | 45 / 183 (23) | 44 / 143 (**6**) |
| Empty disk, slow and lossy, power cut | 0.5 / 35 (0) | 0.5 / 27 (0) |
| Old disk, slow and lossy, power cut | 0.5 / 3 (0) | 0.5 / 3.5 (0) |

With two other link seeds, the case of seed 95 takes 30 and 18.5 s.
Boxes with empty and old disks know other members, and have near ones that contact them. With random loss on one hop, 100 joins
at 10 % delivery take 17 s in the median and at most 41 s; on 0.3.0, one had not ended after two hours.
The 52.7 s of small seed 8383 did not recur: it takes 9 s on 0.3.0, and at most 17 s with 24 other link seeds.

## Costs and what remains

- A dead join address costs a box 2,850 packets in the first hour instead of 2,390, and 2,430 an hour afterwards, as before.
  The first two minutes take three times as many as before.
- If the join address appears 25 s after 600 boxes started, their join takes 427,000 packets and 245 s instead of 359,000 and 223 s.
- Through a box of 0.3.0, a join at 40 % delivery is slower, because plain requests are rarer: median 21 s and worst 95 s of 100,
  instead of 16 and 58 s. Upgrade the box at the join address first.
- After a power cut with every link slow and lossy, responses wait 10 s and more in queues, and copies would add to them.
  One joiner in ten is still late there.

## Paths that deliver one packet in forty

The two cases `join-path-loses-95-percent` have such paths. At three loss probes a second, a first response took 40 s on average.
The copies of `Join`, and later those of an invitation closure, then used up the limit of the box at the join address.

| Version; 100 joins at 2.5 % delivery | Median / p90 / worst (s) | Late |
| --- | --- | --- |
| 0.5.0 | 83 / 756 / 3,016 | 66 |
| 12 probes a second from 10 to 50 s unless congestion was seen; the revocations before `Join` | 36 / 76 / 718 | 13 |
| No limit on the copies of a box's own requests; a response restarts the 40 s | 36 / 72 / 385 | 13 |
| **The copies end before any download** | 33 / 62 / 166 | Between 10 and 20 |

A dead join address now costs 3,170 packets in the first hour instead of 2,850. The join of 600 boxes through an address that
appears late was not measured again, and will cost more.

The two cases and four copies with shifted times had a worst delay of 38, 54, 55, 68, 82 and 121 s. With the former rate of probes
it was 80 to 150 s, and the cases took 89 and 150 s on 0.5.0. On two later builds, both cases met the revocation's deadline
(38 to 58 s), but one had a catalog 115 s late, in the traced run between the box at the join address and a neighbor. So they stay in `failing`.

Airtime does not rule out a design that passes. One packet in one direction takes 3 s at this rate of probes. The box at the join
address could then name other members, some of which are near the joining box. That needs a new cleartext message, which
discloses members' addresses, and it was not built. Real radios retry each frame, so such paths should be rare.
