# The deadlines of four large cases and seed 2028

All figures are from the simulator with the stand-in engine and 600 boxes. A temporary patch logged each packet's type, hops, delay and fate.
One run says little, so cases were repeated with their start shifted by 5 to 69 ms.

## Seed 2028: a neighbor 15 hops away

On `ae928f6`, the catalog of box 0 reached box 219 after 52 s. Box 219 had linked to it 30 s after its installation, before it knew a near member.
Neither had a full set of neighbors, so the link was never replaced, and its path lost over 90 % of the packets. A search now unlinks such neighbors.
A box that has just joined still has one until its search ends, which took up to 6 minutes in these cases.

## Joins over paths that deliver 2 to 4 % of the packets

| What the log showed | Change |
| --- | --- |
| 3 of 16 copies arrived by chance, so the box sent 8 copies, failed, and identified the address again | After 6 s it continues with 16 |
| Each of three round trips took 4.5 s | The reply has 32 copies. It is sent only after a request has arrived, so they cost less than more requests |
| The last of 16 copies leaves 300 ms late, and looked like congestion | The limit on the round trip includes that time |
| The probes of 56 boxes looked like a mass join, which stops probes for 2 minutes | A probe counts a quarter |
| The box at the join address also copied its own requests, and overflowed its queue | Only the first message after a request is copied |
| The first response took up to 48 s | The rate of probes doubles after 20 s of silence |
| A box restarted with four members and one neighbor that was as unconnected, and never returned to the join address | It does until it has synced |

I first doubled the copies after 1.5 s of silence, and began the fast probes 5 s earlier. The worst delay rose to 42, 188 and 220 s: all joining boxes
share the radio at the join address. The earlier probes alone raised three runs from 37, 52 and 53 s to 73, 75 and 83 s.

Of 100 joins at 2.5 % delivery, the median / p90 / worst was 33 / 62 / 166 s, and is 28 / 41 / 53 s. A dead join address costs 3,533 packets in the first
hour instead of 3,170. The simultaneous join of 600 boxes took 589,000 packets and 253 s, against 514,000 and 260 s on `7399723` (one run each).

## A starved relay

One-hop downloads kept the slow channel around box 137 saturated, while their senders measured too little delay to yield. Radios take turns, so 137
sent about 15 frames a second, and its own summaries waited up to 19 s behind distant traffic, much of it retries.

The worst catalog delay in seconds, on the first 225 s of the case and a cached mesh:

| Variant | Runs |
| --- | --- |
| None | 17.5, 20.3, 24.7, 27.2, 28.1, **34.8** |
| T: background downloads always yield from 25 ms | 13.6, 20.1, 27.8, **32.2**, **32.3**, **43.3** |
| A: distant retries after 6 s; and T | 13.7, 19.2, 29.5, **38.3** |
| A and O: distant tree offers after 48 s | 15.3, 20.6, 23.0, 23.5, 24.9, 25.6 |
| A, O and faster first attempts of summaries | 18.4, 27.7, **34.2** |
| A, O and T | 11.0, 11.7, 14.1, 14.6, 17.0, 19.3 |
| **As committed: O only in congestion or after a start; T only for large datagrams after a recent delay** | 11.7, 15.0, 16.7, 17.1, 18.8, 20.5 |

The unconditional T and O slowed edits and first batches in healthy meshes, and failed tests. Retries of up to 24 s apart slowed the recovery from
[new addresses](renumbering.md) to 97 s, so they stop growing at 12 s and need three nearby links that have responded.

## Results

The worst delay in seconds, unshifted first. The first column already has the [cheaper closure](invitation-closure.md).

| Case | Limit | Before | After |
| --- | --- | --- | --- |
| `join-path-loses-95-percent` | 60 | **92.2** | 47.2, 38.7, 54.2 |
| `join-path-loses-95-percent-after-a-heal` | 60 | 22.5 | 26.0, 26.0, 18.0 |
| `one-relay-serves-many-slow-boxes` | 30 | 28.3, 23.4, **43.5** | 20.7, 21.9, 29.1 |
| `long-pause-ends-on-slow-links` | 30 | 18.5, 24.8 | 17.5, 19.4, 17.5 |
| Seed 2028 | 30 | 15.2 | 22.0 |

The other 11 large cases and the small seeds 0 to 299 pass. The margins of the first and third case are thin, so other timings will sometimes miss.

| Cost | Before | After |
| --- | --- | --- |
| `faults-building`, seeds 1 to 4, against `7399723`: control packets/s | 181 | 173 |
| The same: p99 excess TTFT, pooled; by seed (s) | 15.0; 15.0, 15.5, 14.2, 16.6 | 15.3; 15.1, 14.4, 14.5, 17.5 |
| `stampede-building`, seeds 1 and 2: median excess TTFT of `burst-60s` (s) | 0.5 | 1.4 |

## Two faults that the new timing exposed in tests

- A substitute of the batcher downloaded a queued publication at background priority, which took more than the 15 s that its confirmation waits.
  One substitute now gets it, and downloads it at once.
- A member's share of flash counted only advertised templates, so one missing advertisement admitted a fourth copy. Copies now count for a day.

The tables precede these two fixes. With them, the four unshifted cases took 47.2, 34.5, 20.7 and 17.5 s, and the small seeds passed again.
