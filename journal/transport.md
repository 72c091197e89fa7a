# Transport: spend as few packets as possible

## Problem

The mesh counts as flooded at 250 packets a second, and 600 boxes with 24 neighbors each form 7,200
pairs. An earlier experiment needed 74,333 packets to connect those pairs with QUIC. Boxes also restart
without notice and have no real-time clock.

## Datagrams

These options were compared by counting packets on paper. Only the last was built.

| Option | First call | Objection |
| --- | --- | --- |
| QUIC for everything | 14 packets (measured) | An ACK for every message |
| Noise handshake, then data | 4 packets | Doubles the cost of discovery, where most pairs talk once |
| Noise KK with messages in the handshake | 2 packets (measured) | The first message can be replayed after a restart |

KK with a cleartext ID was preferred to IK. IK would send the X25519 key, which loses the sign bit of
the Ed25519 ID, so the ID would have to be sent as well. A cleartext ID also lets the receiver apply a
lower rate limit to unlisted senders before any key agreement.

The credential travels in every initiation. Sending it on request would save its bytes between boxes
that know each other, but would cost a round trip for every new member and mean answering non-members.

WireGuard rejects replayed initiations by timestamp, which needs a clock. Here each sender draws a random
epoch and numbers all its messages within it, across sessions. One replay window then covers duplicated
packets, replayed initiations, and resends after an unknown-session report. That is why the report can
be unauthenticated: forging it causes a handshake and nothing else.

## Streams

A cached QUIC connection to a restarted peer opens a stream without error and fails on the first read,
which would waste one of a lookup's three contacts. Replaying the written frames on a new connection
would cost no packets, but could repeat a request and needs shared state between a stream's halves.
A liveness check before reusing an idle connection was chosen. It costs 2 packets, and a round trip
plus 25 ms of ACK delay.

## A wrong guess

Each 64 KB frame was first handed to quinn as one chunk, with a send buffer of 64 KB. quinn frees the
buffer only when a whole chunk is acknowledged, so the link drained after every frame. The first sign was
a cancellation test that looked too good: 39 bytes arrived after a cancellation at a frame boundary.

| Chunk size | 1 MiB at 8 Mbps | At 2 Mbps | Bytes after a cancellation |
| --- | --- | --- | --- |
| 64 KB | 1.458 s (72 % of the link) | 4.648 s (90 %) | 39 |
| 8 KB | 1.271 s (83 %) | 4.630 s (91 %) | 22,119 |

The times are virtual, from `cargo test -p kvmesh-net --test transport streams -- --nocapture`.

## Long lossy paths

2,500 transfers of 512 KB between scattered pairs of a 250-box building (2 to 8 Mbps, 2 % loss per link),
one at a time, with a stall timeout of 1 s. One seed each, so small differences are noise. The times
are for paths with 8 to 16 ms of airtime per packet, and the packets for 16 to 32 ms.

| Initial RTT | Probe interval | ACK every | Failures | Connect, p90 and p99 | Packets per transfer |
| --- | --- | --- | --- | --- | --- |
| 100 ms | 250 ms | 10 packets | 78 | 0.34 s, 0.93 s | 602 |
| 50 ms | 250 ms | 10 packets | 81 | 0.19 s, 0.48 s | 598 |
| 50 ms | 125 ms | 10 packets | 43 | 0.19 s, 0.50 s | 610 |
| 50 ms | 250 ms | 6 packets | 64 | 0.19 s, 0.49 s | 606 |

The third row was chosen. Nearly all failures are on paths above 16 ms, where fetching is slower than
computing anyway. The ignored test `transfers_across_the_building_rarely_stall` repeats the run: 46 failures,
since connections that still acknowledge probes are now kept longer.

## Under the peak workloads

`perf record` on `kvmesh-lab simulate`, seed 1, default policy, with temporary counters. The first profile
of `peak-building` was about 40 % X25519 (of the run's first 200 s): discovery makes tens of thousands of
handshakes, each with eight key agreements. Per-packet encryption, the expected cost, was minor. After the
move to AWS-LC's X25519, whole runs, with mesh formation and history, gave:

| | `peak-building` | `peak-flat` |
| --- | --- | --- |
| CPU in Curve25519, signatures included | 10 % | 10 % |
| CPU in symmetric ciphers and Noise | 7 % | 7 % |
| CPU in the transport module, and in quinn | 7 %, 3 % | 7 %, 3 % |
| Datagram packets | 3.22 M | 3.00 M |
| Handshake and unknown-session packets | 0.14 M | 0.12 M |
| Block streams opened | 3,208 | 3,695 |
| Connect timeouts, stalls and lost connections | 4, 8 and 1 | 0 |

No function exceeds 6 %, so the profile was left there. A lighter handshake (NNpsk0 with a cached
static secret) would halve the key agreements, but a stolen key would then let its thief pose as any
peer towards that box. It was not built.
