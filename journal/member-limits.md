# Bounding what one member can cost the others

## Problem

0.1.0 limited sizes, but few rates and no totals. Reading every receive path found the holes below.
Each figure is from the simulator, from the hole's test with the limit disabled and then enabled.

| Hole | Without the limit | With it |
| --- | --- | --- |
| Requests (only the records and status services had limits, each its own) | 65.6 MB sent in 600 s | 13.1 MB, of which 6.5 MB is the burst |
| Unauthenticated packets (0.1.0 had totals only, so one sender starved all handshakes) | 3.2 MB sent | 70 KB |
| Full record quotas of 1,000 members | 143 MB of flash, with evidence already cut from 64 to 2 KB | 19.3 MB; heap 24.6 MB |
| Record rewrites | 7,200 of 7,200 accepted | 1,098, at the rate of a 100-box mesh |
| False trending templates | 2,345 s of compute | 328 s |
| False advertisements | 47 of 48 MB of flash | 18 MB |
| Empty slice ranges, which read a block and were charged nothing | 20,000 reads | 4,100 |
| Unread downloads in all 3 upload slots | 561 tokens fetched by another box | over 600 |
| Linking and unlinking as a neighbor | 22,794 honest packets, 280 KB written | 581, 20 KB |
| Announcing a record first and stalling its pull | missing after 30 s | arrives after at most 20 s |
| Stalling a sync, which held the one sync lock | `catch_up` fails | 20 s of delay |
| Reporting a false address to a box that listens on all interfaces | listed mesh-wide | needs a second peer |

By reading alone: a QUIC client could make a server buffer 1 MiB before sending its credential, 256
times per class; a revoked member's advertisements stayed in the node's index until a restart; and any
member could replace any advertisement.

## Messages

1. A limit in each service. Five copies, and each new service starts without one.
2. One budget per peer. A large record catch-up would then delay summary deltas.
3. One per peer and service, for received requests. It misses the requests that a peer makes a box
   send: one datagram announces 118 records of 120 pulls each.
4. As 3, and sent requests count too. Chosen. An honest pair sees the same count at both ends, so the
   sender skips what the receiver would drop. A new box downloaded 15 MB of records from one peer
   through the limit in 710 s.

The largest debt of any budget, as a share of its burst (seed 1, with a temporary print in
`RateLimiter::spend`):

| Workload | Records | Summaries | Other services | Packets per address | Packets in all | Rewrites |
| --- | --- | --- | --- | --- | --- | --- |
| `peak-building` | 2 % | under 1 % | 2 % | 5 % | under 1 % | under 1 % |
| `stampede-building` | 2 % | under 1 % | 2 % | 5 % | 1 % | 6 % |
| `faults-building` | 2 % | under 1 % | 4 % | 53 % | 4 % | 1 % |
| `scale-building` with 13 outages of 20 % | 4 % | under 1 % | 2 % | 7 % | under 1 % | 2 % |

The burst per address was 64, a guess from the handshake retry interval. After the 53 % it became 256.
With the message, packet and record limits, `peak-building` had a p99 TTFT of 15.01 s and 114.0 control
packets/s, against 14.84 s and 114.4 on 0.1.0. Joining 600 boxes at once took 296 s and 341,000 packets
(0.1.0: 241 s, 327,000), 1,000 took 560 s and 950,000 (529 s, 970,000), and `flat` 79 s (96 s).

## Records

1. Smaller quotas per member. A trending text needs 60 KB, which is 60 MB for 1,000 members.
2. Quotas that shrink with the member count. They restrict honest boxes while nearly all space is free.
3. A total, first come first served. Boxes would keep different records, and pull the difference at
   every repair. The per-member quota of 0.1.0 had this defect for a signer that exceeded it.
4. A total, with eviction in a fixed order. Chosen.

A record ranks by the bytes that its signer stores in lower slots. Ranking by the bytes up to and
including it looks equivalent, but an insertion can then push an older record from before the new one to
after it, and the argument for convergence fails. With the chosen rank, take the first record in which
two sets differ: the box that lacks it has the same records before it, so it fits there too. 500 random
cases with three boxes converge.

0.1.0 forwarded excess rewrites lazily. That bounded little, because lazy records travel with every
other push. A box now refuses them. The cost is counted in bytes times boxes, so that one member causes
about 10 packets/s per topic in any mesh of 100 boxes or more. First versions are never refused, because
a joining box needs all of them, but they are charged: otherwise two small rewrites evict and readmit a
64 KB record for free.

## Advertisements

Capping the advertised count does not bound the flash: a long template with a modest count still
outbids the others. So the limit is on the resource, per advertiser: compute time, and stored tokens.
A quarter of the flash was considered, but a 2,400-token template is 31 % of 32 MB. It is a half.

The compute burst was 300 s at first, but an honest advertiser reached 78 % of it on `faults-building`
(36 to 55 % on the peak and scale workloads). It is now 600 s, and the false trending templates take 516 s
instead of 328 s; the test's bound moved with the limit. Honest peers use up to 31 % of their 16 neighbor
admissions.

## Open invitations

A count chosen by the operator would be best: an invitation for one flat should enrol one box. It must be
in the certificate, since the holder would omit a separate record and the operator may be offline, and
0.1.0 boxes reject any other certificate. Keeping the lowest IDs above a limit would converge, but lets an
intruder generate IDs that expel honest boxes. A limit on the rate of enrolment cannot tell an intruder
from a building that powers on. So the limit is fixed at 1,500 per open invitation, first come first
served, and the remedy is a closure that keeps only named boxes.

## Revocation

No change was needed. In 56 trials on 600 and 1,000 boxes with 20 % just powered off, the last running
box dropped the revoked one after 0.3 to 30.3 s. The likely cause of the slow trials is a box whose links
are all down, which waits until a predecessor in ID order has timed out on each dead box between them.
Serving nobody until the first sync was rejected for boxes with an old disk: a sync with the revoked box
would satisfy it, and an isolated part of the mesh would stop.

The same 56 trials at 5aa9e57, where a revocation is also announced to other neighbors and distant pushes
wait longer, took 0.2 to 12.7 s: the median rose, and the tail is gone. Boxes that restarted had the
revocation within 7.6 s. The delays above 60 s that the fuzzer found need a partition or a first join,
which these trials lack.
