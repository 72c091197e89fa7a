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
