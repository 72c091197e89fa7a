# Deadlines in a mesh of slow links

All figures are from the simulator with the stand-in engine, unless real processes are named.

**Problem.** On 0.3.0, [five of 100 large fuzz seeds](slow-transfers.md#what-the-final-sweep-left) missed a deadline. Five runs cannot
judge a change, so I generated seeds 0 to 599 and kept the 78 **heavy** ones, with 100 or more boxes at 0.5 Mbps or 120 at 20 % loss.
Ten had late catalogs, three late revocations, and in seed 73 two boxes lacked a confirmed template at the end. Most experiments used the
worst 29 or 36, on cached meshes. A temporary patch logged each packet's type, path, longest wait and fate.

The score is the mean of the seeds' worst catalog delay, and the number of pairs above 20 and 30 s. A repeat with other timing moves the mean
by about 1 s, and the counts by a factor of two or three.

## Causes

I had assumed one cause, too much traffic, and began with the gains of the backoffs. That did nothing. The logs showed eight.

| Seeds | What the log showed | Change |
| --- | --- | --- |
| 354, 457 | A resumed box answered its whole socket buffer: 21 s of airtime per second. The round trips then measured the pause, and stopped its retransmissions for 56 s | **Pause**: a box notices it, discards the buffer, and contacts its neighbors and links |
| 73 | All links had given up on a paused box, which did not know. It lacked a template 200 s later | The same |
| 493, 98, 401 | Surveys sent up to 2,500 distant frames a second. A respondent did not count until its invitation closure of 19 KB had arrived, and with a third of the boxes down, 16 neighbors never respond | **Surveys**: neighbors first, 8 of them suffice, no growth during a download, and pacing |
| 65, 39, 69 | One lost packet was repeated after 12 to 16 s, long after the burst, because dead neighbors had equal shares and the delay was remembered for 15 s | **Retries**: shares by attempt number, and a shorter memory |
| 408, 493 | After a start, the first attempt came after 11 to 15 s, and six more did not cross a path that loses 60 % | **Start**: less jitter, and an attempt a second for 30 s |
| 98, 578, 255 | After a heal, a box with no other recovered neighbor had two pings, and both were lost | **Silence**: a pinged box contacts its silent neighbors, and they sweep |
| 401, 469 | Downloads and transfers over one hop measured 20 ms, and left a relay 10 frames a second. Distant requests filled its queue, and their senders saw nothing, because it dropped them | **Background**, **distant** and **fetch** yield earlier |
| 65, 235 | A revocation waited 340 s in a download queue. A joining box had only distant links, which were down | Revocations bypass the queue, and a box that probes is offered a recent one |

A revocation's download was recognized by its size before. It now has its own path, so that guess is gone.

## Each change alone

Added to 0.3.0, on 36 seeds:

| Change | Mean (s) | Pairs above 20 / 30 s |
| --- | --- | --- |
| None | 29.3 | 2,399 / 846 |
| No fetching at all, as a bound | 26.7 | 1,712 / 549 |
| Retry shares by attempt number; by its square | 29.4; 29.7 | 3,437 / 1,669; 3,064 / 1,139 |
| Background yields four times as much | 27.7 | 2,784 / 1,464 |
| Distant traffic yields five times as much | 28.2 | 2,426 / 1,272 |
| Pause, no growth of surveys, and large immediate records announced | 25.1 | 447 / 23 |

Left out of a build with all of them, on 29 seeds. Seeds 234 and 327, whose first joins are [another matter](#remaining), add noise to the mean.

| Without | Mean (s) | Pairs above 20 / 30 s |
| --- | --- | --- |
| 0.3.0 | 31.0 | 2,369 / 846 |
| Nothing | 19.9 | 102 / 6 |
| Pause | 22.7 | 2,190 / 1,371 |
| Start | 23.8 | 79 / 11 |
| Pacing and end of surveys | 22.7 | 38 / 2 |
| Silence | 20.7 | 27 / 5 |
| Fetch | 20.0 | 79 / 2 |
| Background | 19.8 | 68 / 3 |
| Retries | 19.6 | 91 / 3 |
| Rarer repeated pushes on distant links | 19.6 | 58 / 4 |
| Pacing of pings and summaries | 19.0 | 41 / 1 |

Only the first two rows of changes are beyond the noise. So I removed background, the shorter memory and the rarer pushes together
(`9012dcb`), and got 22.9 s and 328 / 25, with five failed seeds. They overlap, and each hides the absence of the others. With them back, two
runs gave 19.0 and 19.4 s, and 84 / 2 and 80 / 1.

## Wrong turns

- **Faster retries** (three times the shared rate, with a short memory) collapsed seed 90: packets took a minute, and catalogs 174 s. With half the boxes at
  0.5 Mbps, the summaries alone saturate the channel. Packets of a previous process then arrived after its restart, which the checker reports as `durability`.
- **The strong backoff for everything** left joining boxes without a member list after 200 s, because a long path always has 100 ms of delay. It also slowed
  trending texts: the median of `burst-60s` went from 3.0 to 7.9 s. Hence `Expedited`, with the earlier pace, for a member list and for the first large record after a quiet period (3.4 s).
- **Feeding late responses into the nearby backoff** made reordering look like permanent congestion.
- **Announcing every push above 600 bytes** cost 9 packets/s at the peak. Only immediate records need it.
- **An attempt every 2 s for all silent neighbors** cost about 12 packets/s on `faults`. It is needed only after a start.
- **One distant request per round during a download** looked negligible. It was 1,000 frames a second, and kept seeds 98 and 401 late.
- **Pacing revocation requests on an idle channel** held a box without samples to 11 requests a second, and a side of two boxes needed 86 s.
  No fuzz seed showed that; the benchmark `random_sides` did.
- **The first pause detection did nothing in real processes.** After SIGCONT the timer fires before tokio knows that the socket is readable. The simulator
  cannot show that; `bench/audit_pause.py` did.

## Costs

Seeds 1 to 12 of `building`, on builds shortly before the final one. [Performance](../docs/performance.md) has the final figures on other seeds.

| | 0.3.0 | Now |
| --- | --- | --- |
| `peak`: p99 excess TTFT (s); control packets/s | 12.45; 72 | 12.45; 72 |
| `faults`: the same | 18.9; 199 | 19.3; 209 |
| `stampede`: median of `burst-60s` (s) | 3.0 | 3.4 |

Revocations became slower, probably because surveys start later and distant pushes yield: 8.0 s instead of 2.7 s at the peak, and on a
small side of a partition up to 47 s instead of 38.

The 0.4 s on `faults` came with giving up slow neighbors, and about 6 packets/s with contacting silent ones.

## Remaining

At `13734e8`, without cached meshes, large seeds 0 to 99 and 60 unseen ones pass, as do 10,000 small ones. Of the ten other heavy seeds that
had failed on 0.3.0, six pass and four do not:

- **234 and 327.** The 15 hops to the join address deliver about 5 % of the packets, so one round trip in 400 succeeds, and 16 copies are too few.
  More copies and probes would congest the join address: 35 joining boxes already overflowed its queue in seed 39, until I cut the burst of copied
  responses from 100 to 12. A second join address in the invitation avoids such a path. The lab has only one.
- **401** took 20 to 48 s in a dozen builds, and 47 s in the end. Relay 137 is the only fast route of many slow boxes. A box cannot see that the queue
  of its own radio is full. The one build in which it took under 20 s also throttled the first download of a trending text.
- **354** took 21 to 29 s on cached meshes, and 31.3 s in the end. I did not read that last run's packets.

`faults-building` on seeds 11 to 15 went from 19.9 to 21.5 s, more than on the tuning seeds. Giving up slow neighbors is the likely cause, and its
only evidence is seed 469, which failed in two builds without it and in none with it. I kept it because the deadline is a promise, and the target of 22 s still holds.
