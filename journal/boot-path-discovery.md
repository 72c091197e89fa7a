# Path discoveries after a power cut

## Problem

Under `--routing hwmp`, 600 boxes that boot over 30 s filled the channel with floods, and with 5 % of them off it stayed full ([H44](bugs/H44-staggered-boot-under-hwmp.md)).
About 70 floods a second fill it. A log of each flood's first packet gave these rates:

| First packet | Floods/s, 10 to 20 s after the power returns | From 80 s on |
| --- | --- | --- |
| A summary for a neighbor out of range that is off | 85 | 0 |
| A summary for one that runs | 18 | 0 |
| Records, mostly for the successor | 20 | 15 |
| A ping to a neighbor out of range that is off | 0 | 52 |

A box has about four neighbors out of range, and cannot tell which. Each costs two floods every 3 s while it is off and gets retries. The [pacing](bugs/H20-power-cut-under-hwmp.md) covered only the first attempt.
A neighbor that booted late also looked like a lossy path, which multiplies the rate of pings by up to four.

## Decision

- An admission lasts for one discovery. After any slow response, the next one for that peer comes 12 s later, because a box that boots later makes the contact itself.
- A handshake says whether its sender is booting. If all direct peers are, an admission needs a response within 25 ms, and none that was slower in the last 1.5 s. That hold ends after 18 s.
- Pings to other than the eight nearest neighbors go in batches of up to four copies, every 13.5 s, or 22 s if a direct peer is unreachable too. A batch shares one discovery.
- A quorum read is not paced. For a minute after a power cut, each quorum member pings a member that is off. That flood teaches all radios the path to it, which each reader would otherwise discover at one a second.
- A read without a request begins at least a minute after the start, in a mesh of more than 180.

The radio model and the prescribed settings are unchanged.

## Results

`power-cut`, seed 101, one run each, with the profile of 40 tokens/s. The second run also has the airtime budget and precedes the last five commits for reads and text downloads, and the end of the hold.

| | Before | After |
| --- | --- | --- |
| TTFT p50 / p90 / max in the two minutes after the power returns (s) | 3.9 / 43.5 / 57 | 1.3 / 2.8 / 12 |
| The same for the published template | 9.1 / 49.6 / 57 | 0.95 / 3.3 / 12 |
| Late catalogs | 2,708 | 0 |
| Floods/s over the run | 50 | 32 |
| Control airtime in the worst five minutes | 10.9 % | 7.2 % |

Single changes were compared on prototypes, one run each, by the wait for the quorum read. **A** is that workload with a short history. **B** has another boot order, in which the quorum is up only after 24 s, and twice the reads, all in the first minute.

| Prototype | Wait p50 / p90 (s) |
| --- | --- |
| A: expiring admissions and batched pings, with the members' pings | 0.5 / 15.4 |
| A: and a hold after slow responses, of 12 s that shrink to 1.5 s | 0.4 / 3.2 |
| A: and the limit of 25 ms | 0.4 / 2.9 |
| A: the same without the members' pings | 0.5 / 3.4 |
| B: the same, without and with them | 2.4 / 8.1 and 1.6 / 7.3 |
| B: a hold of 1.5 s and no early background reads, with 40 and with 25 ms, without the members' pings | 4.2 / 12.5 and 2.8 / 11.1 |

Batching alone took the pings' floods from 52 to 22 a second with 13.5 s, and to 14 with 22 s.

## What failed

- **Deferring all first contacts by 12 to 19 s** removed most early floods, but gave 10 to 24 s at the median of B. The early floods are cheap, because few radios repeat them and no quorum exists yet. Deferred, they compete with the reads.
- **The hold of 12 s** took the catalogs of 200 boxes that start together from 11 s to between 19 and 52 s. With 1.5 s they take 17 s.
- **Dropping the first contact with the successor** changed little. Its flood spares later ones.
- **A wrong guess:** that a direct peer's round trip shows the load. Boxes at the edge cause most floods, and have half as many radios repeating them. The channel is still nearly full from 15 to 40 s.

## Open

- With 120 boxes off, a prototype's pings every 13.5 s kept the channel full, and reads failed after the first minute. With 40 s it had 63 to 73 floods a second. The shipped cycle was not measured there.
  Asking a direct peer to ping would remove those floods. `mesh_hwmp_max_preq_retries=0` would halve them, but the model omits the loss of path frames, so it cannot show that setting's cost.
- The model lets a packet to a direct peer that is off go without a discovery. From memory of Linux's source, that needs an established peer link. It also omits ARP. Real radios may thus flood far more.
