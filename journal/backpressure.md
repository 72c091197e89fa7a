# The send queue as the congestion signal

## Problem

Under `--routing hwmp`, 8 of 20 fuzz seeds of 600 boxes failed, and the channel could stay flooded for minutes ([H264](bugs/H264-collapse-after-first-joins.md)).
Only responses measured delay, so a channel that delivered none counted as idle, and each protocol answered its silence with more requests:

- Summaries were repeated every 2 s to boxes that were off. For a neighbor out of range, that is two floods every 3 s.
- Searches asked all members.
- Joining boxes raised their loss probes to 24 a second. While the mesh of seed 70103 formed, those reached 3,600 packets/s, of which relays dropped 2,900.

## The signal

Across a partition packets leave a box, and on a flooded channel they do not. `SIOCOUTQ` shows that without privileges. In the source of Linux 6.12:

- `udp_ioctl` returns `sk_wmem_alloc`, the memory of the packets that still belong to the socket.
- Neither the neighbor code nor mac80211's transmit path calls `skb_orphan`. So packets count while they wait for an address, in a mesh path's `frame_queue`, or for the radio. Neither do ath9k and mt76.
- Loopback orphans a packet at once, so processes on one machine never see a stall.

No real radio was tested. A driver that frees packets as it passes them to its firmware hides that queue, which leaves the former signal.

Packets to a box that is off also wait, on an idle channel. So a stall needs a packet to a direct peer that was just heard, or 32 packets of which none leaves ([P1110](bugs/P1110-false-stalls.md)).
A box pings its last sender, at most every 2.5 s, if others have waited for 100 ms.
That, and a backoff in proportion to the stalled time, replaced a prototype's threshold of 300 boxes. No rule depends on the member count.

## The rules

The backoff grows by three times the stalled time beyond 25 ms, up to 20 s, and halves in 15 s.

| Traffic | Limit |
| --- | --- |
| A silent peer that is no direct peer | Messages for 2.5 s per backoff, and none during a stall. A dropped ping to an unreachable neighbor is sent later |
| Silent members that are no neighbors | Two per backoff² / 6 s. A response refunds one. A sweep's deadline and the neighbor search wait meanwhile |
| All retries and background traffic | A tenth of the backoff counts as queueing delay, for the [existing gaps](congestion-control.md) |
| Loss probes | A gap of 40 times the last probe's time in the queue |
| Lookups, and the log's calls during an urgent quorum operation | None |

## Trials

One run each, on meshes that were formed once and restarted from their disks. The cells are the worst catalog in seconds, and the number of late ones. Runs are chaotic: an unrelated change took 70103 from 1 to 321 violations.

| Change, each on top of the previous | 70103 | 70113 | 70109 | `deltas-to-boxes-that-are-off` |
| --- | --- | --- | --- | --- |
| The signal without the budget | 154; 2,574 | 63; 1,013 | | 58 in 0.8.0 |
| The budget, with stalls from 200 ms | 58; 222 | 45; 16 | 37; 1 | 31; 2 |
| Deferred pings, and the probes' gap | 37; 1 | 44; 72 | 41; 1 | 48; 1 |
| A server's neighbors first; summaries pass the breaker | 76; 568 | 53; 61 | 25; 0 | 69; 2 |
| Stalls slow all retries | 74; 156 | 46; 36 | | 22; 0, once a stall no longer dropped the server's pings |
| Stalls from 100 ms | 25; 0 | 47; 43 | | |
| From 50 ms | 31; 1 | 39; 15 | | |
| **From 25 ms** | 31; 1 | 29; 1 | | |

A channel is saturated long before a packet waits 200 ms. With 12 ms, 70104 and the staggered boot were no better.

**A server's discovery queue.** The last violations on an idle channel had another cause. A radio starts one discovery a second, in order. A rendezvous box or quorum member that has just started responds to hundreds of boxes,
so the paths to its neighbors waited for up to two minutes. It now pings them once six distant boxes have sent to it while its queue held packets.

## What failed

- **Exempting such a server from the pacing of first contacts** also exempted ordinary boxes, which counted their neighbors before they had loaded them. The worst catalog took 120 s.
- **Timeouts of first contacts at 15 %,** because the budget now guards the channel, took the staggered boot's p90 from 10 to 24 s, and seed 80001 from 1,758 to 5,715 violations. That pacing stays.
- **Admitting the next first contact at any response of the previous one** changed little.
- **The prototype** limited quorum members like all others, which took the wait for a read from 2.6 to 13 s at p90.

## Results

These precede the fix of P1110.

`kvmesh-lab fuzz --nodes 600 --routing hwmp --seeds 82000..82020`, which were not tuned on: **16 of 20 have no violation.** The other four have only late catalogs. 0.8.0 passed 12 of 20 other seeds.

| Seed | Worst catalog (s); late ones | When |
| --- | --- | --- |
| 82002 | 179; 2,927 | A power cut while 200 boxes have links of 0.5 Mbps that lose 20 % |
| 82012 | 96; 1,545 | A power cut while 138 have such links, without loss |
| 82009 | 65; 219 | The same with 196 |
| 82018 | 32; 1 | After a start of 64 boxes. The channel was flooded for its last 6 s; the 24 s before were not traced |

An earlier build passed 7 of the seeds 80000 to 80010, of which two failed like 82012. The worst revocation of seed 70103 took 62 s instead of 178 s (S413).
`deltas-to-boxes-that-are-off` passes in 22 s on a restarted mesh, but **still fails as saved:** 25 catalogs take up to 35 s, against 58 s in 0.8.0. All 375 running boxes ask a rendezvous box that is off, which causes up to 94 floods a second before any has seen a stall.

| Cost, one run each | Without stalls | With them |
| --- | --- | --- |
| `default-cache`, seed 201: p99 excess (s); packets/s in the busiest five minutes | 0.85; 230.4 | 0.85; 230.4 |
| [Staggered boot](bugs/H44-staggered-boot-under-hwmp.md), mean p90 of four seeds' waits for a read (s) | 5.5 | 5.9 |

1,000 boxes had current catalogs 27 and 30 s after outages of all radios of 10 and 40 s (P472). 0.8.0 took 35 s after one of a minute.
The neighbor searches after mass wipes obey the signal, but their airtime was not measured again.

## What remains

A flood of 600 radios takes 0.29 s of airtime, and the building carries about 21 s a second, or 70 floods.

**After a power cut,** one flood per box would give every radio every path, in 9 s. About 2,000 occur, in 30 s. A flood teaches only the path to its source, so a box that others look for stays unknown until it has to look for one itself.
With a share f of unknown boxes, a contact floods with a probability of about 2f, and ends that state with one of f². For n contacts that sums to 1,200 × ln(1 + n / 600) floods, which is 2,000 for 2,500 contacts.
The same follows a start of half of the boxes. **So the remaining failures are three times above the physical limit, and not at it.** With a quarter of the boxes at 0.5 Mbps, the channel carried only 20 to 45 floods a second.
The 600 necessary ones would then take 13 to 30 s, and the 14,400 summaries about 65 s of airtime, or 8 s. That is within the 60 s of older blocks, and about the 30 s of new ones.

Not built: in the order of their IDs, boxes could send one packet to a member whose turn comes later. That forces one flood each, but only if they boot within a few seconds.
