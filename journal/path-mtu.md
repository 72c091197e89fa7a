# Path MTU

## Problem

Release 0.4.0 assumed an MTU of 1,500. With interfaces at 1,500 and a bridge at 1,400, large packets vanish
without an ICMP error. Small ones pass, so the mesh looked healthy, but no record was downloaded and no block fetched.

## Streams

quinn's own discovery does the work. It starts at 1,232 bytes and probes only the upper bound. The client of a block
connection sends only requests, and does not probe. Simulator, 1 MiB over one hop of 8 Mbps, one seed:

| Setting | Share of the link rate, 0 % and 2 % loss | Packets without loss |
| --- | --- | --- |
| 0.4.0: always 1,472 | 0.826, 0.776 | 824 |
| Always 1,232 | 0.800, 0.740 | 982 |
| One probe (chosen) | 0.824, 0.778 | 836 |

The second row was an accident: quinn discovers nothing unless the socket's `may_fragment` returns false.

## Datagrams

| Option | Result |
| --- | --- |
| Smaller messages | Not built. Chunk sizes are part of three protocols that 0.4.0 speaks |
| Always two fragments | Not built. A downloaded chunk would take three packets instead of two, on every network |
| Fragment retransmissions | Not built. One-way messages have none, and a responder cannot recognize one |
| Probe, and fragment after a timeout | Built. It failed the test of a revocation on a 20 kbps link, where one large packet takes longer than the timeout |
| Probe, and fragment if a later small echo returns first (chosen) | Queues keep the order, so delay alone causes no fragments |

A probe is an ordinary datagram, padded to the largest size, so it costs one small acknowledgement. A path with a small
MTU pays 0.2 s and a round trip once a minute. Ordinary loss of a probe can cause a minute of needless fragments.
A join of 100 simulated boxes went from 13,649 to 14,675 packets, and a 7 KB record from 1,566 to 1,738 (one seed).
The later figures also include the longer digest comparison of the same release.
On one seed of `peak-building`, the history took 2 % more control packets, and the p99 TTFT was 13.46 s before and after.

Boxes of 0.4.0 drop the new packet kinds and reject a longer handshake. So half of the handshake's random epoch is now
a fixed tag, and only peers with that tag get probes.

Neighbor discovery's single probes travel in handshakes and had to shrink, so their times are scaled to full size.
Shrinking the goodput trains too made the estimate at 8 Mbps fall to 0.67 of the link rate, so they stay full-size.

## Real processes

Five boxes with the stand-in engine in network namespaces, interfaces at 1,500. One restarts and is asked a template that it missed.

| Version | Bridge MTU | Publication | Fetched tokens of 1,206 |
| --- | --- | --- | --- |
| 0.4.0 | 1,400, IPv4 | Fails | The template is missing |
| Now | 1,400, IPv4 | Confirmed | 1,176 |
| Now | 1,280, IPv4 | Confirmed | 1,176 |
| Now | 1,280, IPv6 | Confirmed | 1,184 |
| Now | 1,500, IPv6 | Confirmed | 1,056 |
