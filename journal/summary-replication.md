# Summary replication

**Problem.** New blocks must reach 24 neighbors within 30 s under loss, partitions and restarts, in
a mesh where 250 packets/s is flooding.

The retry schedules below are those of 0.1.0. [Retries of summaries](summary-retries.md) replaces them.

## Protocol

Each request and response states the version held of the other box and may carry an update. A
response's update is not acknowledged: the requester repeats the exchange until it succeeds, and its
next request corrects the responder. After a power cut to 600 boxes this took 2.7 to 2.8 packets per
pair, handshakes and record checks included.

## Large snapshots

| Version | Test | Result |
| --- | --- | --- |
| QUIC stream above one datagram (before bf698af) | 10 boxes, 0.5 Mbps, 20 % loss, reordering; all filters outgrow a datagram together | 90 handshakes congested the links. Not current after 300 s |
| Acknowledged parts, window of 2, fixed 400 ms loss timeout (bf698af) | The same, 200 rounds | Current within 22 s in every round |
| The same | 100 boxes in a building, 1,000 blocks each, power cut | Not current after 60 s |
| One part at a time, timeouts from the measured round trip (db2d554) | The same | Current in 14 s |

I read the third row as queueing beyond the fixed timeouts, which opened the window and added
retransmissions. I did not trace it. The last row also has filters a ninth smaller.

## Unreachable neighbors

The first design pinged one unreachable neighbor every 4 s, and all of them when one recovered. The
fuzzer found delays of up to 96 s when a partition healed for one neighbor while the others stayed
dead. Each is now pinged every 14 s. With 20 % of 600 boxes dead, pings peak at 120 packets/s.

Under 20 % loss a live neighbor sometimes times out, and its next delta then waited for a ping and a
pong: 31 s in one of 87 rounds. Sending each delta twice to unreachable neighbors did not remove that
case. Pinging every second for the first 4 s as well brought the worst round of 200 to 22 s.

## Batching does not reduce traffic

I expected longer batches to be the lever for control traffic. Simulated, seed 1, `default` policy
at db2d554, control packets/s:

| Debounce / interval / removal delay | `peak-building` | `faults-building` |
| --- | --- | --- |
| 1.5 / 12 / 12 s (kept) | 167 | 572 |
| 1.5 / 20 / 120 s | 174 | |
| 13 / 20 / 120 s | 190 | 549 |

A template is saved in one step, so it is one delta already, and one box rarely saves two within
20 s. At the peak the longer delays even caused more saves, probably because boxes copied templates
that a neighbor had just saved. The cost is 48 packets per save, so only fewer saves reduce it.

## Fewer saves

A limit on replication jobs per box, landed with other placement tuning, brought `peak-building` to
111 packets/s and `faults-building` to 348. I then deferred replication for 300 s after two neighbors
timed out or recovered, and while discovery runs (367d975, reverted):

| `faults-building`, seed 1 | Control packets/s | p99 TTFT |
| --- | --- | --- |
| Deferred during discovery only | 347 | 21.3 s |
| Also after one neighbor changes | 323 | 22.3 s |
| Also after two neighbors change | 324 | 24.6 s |

That saves 6 %, does not reach 250, and may cost tail latency. Of the 347, about 150 are summaries,
120 records, 45 rediscovery by wiped and changed boxes, 20 pings and 20 template texts. These shares
come from temporary counters, which did not attribute responses, so they are estimates.

## Heals on lossy paths

A held-out seed of `faults-building` had one delta 12 s late, from a degraded box after a heal. With
two boxes and 40 % loss each way, 7 of 2,000 heals were late with a ping every 4 s, and none with one
every 2 s. A recovery now also pings the other unreachable neighbors 4 times instead of twice. The
`faults` traffic figures predate this change, which adds pings. I did not rerun that seed.
