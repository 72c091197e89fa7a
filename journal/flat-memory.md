# Flat memory: expire by age, not only by count

All results are from the simulator with the stand-in engine, seed 1 unless stated.

## Problem

`kvmesh-lab soak --days 7` allows the mean heap to grow by 2 % a day from day 4. 0.2.0 passed only with 200 nodes.
Every table had a bound, but most bounds take weeks or months to reach, so growth could not be told from a leak.

A temporary allocator stored a hash of each allocation's frame-pointer stack, and wrote the live bytes per stack
once a day. In KB per node, from day 4 to day 7:

| Allocation | 40 nodes, 0.2.0 | 100 nodes, 0.2.0 | 600 nodes, after step 2 |
| --- | --- | --- | --- |
| QUIC connections and endpoints | 1,382 to 1,634 | 1,633 to 1,755 | Flat |
| Texts that the box's prompts marked | 90 to 106 | 132 to 193 | 164 to 167 |
| Usage table | 28 to 47 | 29 to 49 | Flat |
| Index of advertisements | 10 to 13 | 20 to 28 | 123 to 163 |
| Record index and quota | 17 to 23 | 46 to 53 | 295 to 351 |
| Noise sessions, largest sites | Flat | 37 to 40 | 155 to 190 |

## Steps

Mean heap on day 7 in MB, and its growth per day from day 4:

| Step | 40 nodes | 100 | 200 | 600 |
| --- | --- | --- | --- | --- |
| 0.2.0 | 2.39, 5.2 % | 2.71, 3.1 % | 2.92, 1.8 % | 3.49, 2.3 % |
| 1. Texts expire after 2 days, and decayed use counts are dropped | | | 2.81, 1.6 % | |
| 2. QUIC connections expire after an idle hour | 0.76, 0.1 % | 0.89, 0.8 % | 1.08, 1.0 % | 1.64, **3.1 %** |
| 3. Sessions expire after 2 days and advertisements after 3; the quota keeps a vector per signer | 0.76, 0.9 % | 0.87, 0.7 % | 1.01, 0.2 % | 1.41, 1.4 % |

A sample varies by about 20 KB with the connections that are open, so growths under 1 % do not rank the steps.
The three changes of step 3 were not run apart. By the profile, they remove 13, 13 and 6 KB a day with 600 nodes.
The history of summary deltas, 0.8 KB a day, is now limited by the filter's size.

**Connections.** The share of transfers that found a connection, in a build without expiry:

| Idle for at most | 10 min | 1 h | 1 day | Any time |
| --- | --- | --- | --- | --- |
| Soak, 200 nodes, 65,338 transfers | 34 % | 39 % | 75 % | 79 % |
| `peak-building` with its history, 2,315 transfers | 3 % | 10 % | 15 % | 15 % |

So in a long run, expiry adds a handshake to 4 transfers in 10. That costs about 8 packets on the hundreds of a transfer,
and no round trip, because an idle connection needs one for its liveness check. Session resumption was therefore
not built. Smaller idle buffers were not built either: a connection's 35 KB are spread over a dozen allocations inside
quinn. QUIC's own idle timeout sends no packet, unlike a close. `peak-building`, seeds 1 to 8 pooled:

| | p99 excess TTFT | Control packets/s | All packets/s |
| --- | --- | --- | --- |
| 0.2.0 | 13.20 s | 79.7 | 821 |
| After step 2 | 13.20 s | 77.1 | 818 |

That workload lasts hours, so it shows little of the expiry of connections, and none of step 3. Prompt latency over
days was not compared.

**Sessions.** A box that dropped a session alone would cost its peer two packets and a round trip. So the sender gives a
session up an hour before the receiver may, and its message travels in the initiation.

**Advertisements.** A count halves every 3 days and expires below 0.5, so a retired popular template stayed advertised
for a month, and was advertised again after each edit of its base. Its hints are still kept that long. The price:
a template that is used only at weekends is withdrawn and advertised again each week, and its copies lose their value meanwhile.

## Wrong guesses

- That connections were the whole cause. They were 80 % of the growth with 40 nodes, but they also inflated the
  base of the percentage. With 600 nodes, removing them made the result worse.
- That what passes with 200 nodes passes with 600. Sessions and advertisements grow with the mesh.
- That advertisements could stay for 8 idle days. That levels off only in the third week.

## What still grows

With 600 nodes, 19 KB a day remain in the first week. That run was not profiled, nor continued to see it level off.
A withdrawn advertisement leaves an empty record in its slot, which only the same signer reuses. That is bounded
by 32 slots per member. Templates' earlier texts fill in 8 days. The soak counts a record's content once, not once per node,
so a real box's heap also follows the size of its files other than blocks.

## The cost of a soak

600 nodes took 63 minutes of one core and 4.1 GB with 0.2.0. The profile is flat: apart from reviewing advertisements
(15 %), no task exceeds 10 %. Profile-guided optimization and mimalloc together saved about 15 %.
