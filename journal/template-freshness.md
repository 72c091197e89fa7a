# The current template after a start or a pause

## Problem

In 0.4.0 a request waited for the first sync with any peer, even one that had been down just as long. A resumed box
did not wait at all, and a box without peers waited 10 s.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Sync with one peer that has run for a minute | If most boxes were down, that peer's links were too, and it may have missed the publication. After a power cut there is none |
| Every box queries every member | 360,000 queries for 600 boxes |
| A check at every start | It adds to the traffic after a power cut, though few boxes get a request in that minute |
| On a request, query 8 members. Unless most are current, the two lowest reachable IDs query all | Chosen. The traffic is linear, and zero without a request |

Boxes have no common clock, so a query carries an age: a coordinator's check counts only if it began after the requester's start.

After SIGCONT, a request can run before any timer. So the request itself compares the time with a heartbeat of 250 ms.

## What failed

All in the simulator.

- Downloads through the ordinary queue yield to congestion: 200 boxes waited 26 s after a power cut. With urgent downloads it was 2 s.
- With 600 boxes in `building` and 200 simultaneous requests, congested relays hid the coordinators, and many boxes queried all members:
  644,000 packets in a minute. From 200 members on, only the five lowest IDs were then candidates: 56,000 packets.
- Ending every wait after 10 s then left 32 of those 200 requests with the old text, and 543 of 600. A box with a coordinator, or in congestion, then waited up to 60 s.

## Measurements of the first version

30 real processes with the stand-in engine, in network namespaces, before the last two changes above:

| Case | 0.4.0 | Now | Upgraded boxes, when half run 0.4.0 |
| --- | --- | --- | --- |
| 22 restart together: old texts; longest wait | 1 of 66; 1.1 s | 0 of 66; 2.1 s | 0 of 33; 3.1 s |
| Paused for 20 s or 2 s: old texts | 12 of 12 | 0 of 12 | 0 of 12 |
| Restart without peers: first wait | 10.1 s | 1.7 s | 1.7 s |

600 simulated boxes in `building`, without summaries. All requests arrive at the instant of the start. One seed:

| Restarted | Requests | Old texts | Median and longest wait | Packets in 61 s |
| --- | --- | --- | --- | --- |
| 120 | 60 | 0 | 2.4 s, 10 s | 14,200 |
| 440 | 60 | 0 | 12 s, 19 s | 28,600 |
| 600 | 0 | | | 20,100 |
| 600 | 60 | 0 | 10 s, 13 s | 31,400 |
| 600 | 200 | 0 | 19 s, 60 s | 56,000 |
| 600 | 600 | 17 | 19 s, 60 s | 90,800 |

## Second version: delegation to neighbors

Traces of the queries showed these causes. The figures are for seed 1 unless stated.

| Cause | Change | Effect |
| --- | --- | --- |
| Every box queried 4 random members and polled the same two distant coordinators, through the same relays | A box delegates to its two lowest neighbors, if they are below itself. Random members are queried only if a neighbor is current | 600 requests: 88,000 to 59,000 packets, longest wait 60 to 21 s |
| A coordinator whose one query was lost was never queried again | Failed lower IDs are retried, which replaces the limit of five candidates | Measured with the row above |
| Coordinators took a lost query for a dead box, and reported success without 359 of 599 running members | Failed queries are repeated until fewer than three remain, or a round brings no response | At most 2 members missed |
| Polling delays each level, and a slow distant download blocked a neighbor's for 5 s | A box notifies its delegators. Neighbors have their own download lock | With the row above: median 14 to 8 s |
| A request stopped waiting once congestion ended, at 19 s, though its check was running | It waits for the check | Not measured alone |
| With starts spread over 20 s, early boxes queried too few neighbors before they counted as isolated | A box that has heard no member queries all neighbors at once | 6 old texts to 0 |
| A box that starts right after a confirmation asked current boxes that had yet to receive the text. Faster checks made it worse | In a large mesh, current boxes count only 4 s after the start | Seeds 3 to 6: 94 old texts to 0; the median wait rises from 2 to 5 s |

Failures: the notification was first sent as background traffic, which congestion dropped. A window of 12 queries instead
of 32 only made the check slower (median 11 s).

600 simulated boxes in `building`, without summaries, seeds 3 to 6, on which only the last change was tuned. Each request
arrives at its box's start. Each cell has the first version, then the second:

| Restarted | Requests per seed | Old texts in all | Median wait (s) | Longest wait (s) |
| --- | --- | --- | --- | --- |
| 120 | 60 | 31; 0 | 2 to 3; 5 | 10; 9 |
| 440 | 60 | 0; 0 | 9 to 60; 5 to 6 | 60; 10 |
| 600 | 60 | 0; 0 | 9 to 22; 8 to 9 | 39; 15 |
| 600 | 200 | 0; 0 | 20 to 35; 8 to 10 | 60; 17 |
| 600 | 600 | 32; 0 | 19; 8 to 11 | 60; 15 |
| 500, and 100 stay down | 500 | 44; 0 | 19; 11 to 15 | 60; 22 |
| 600, over 20 s | 600 | 17; 0 | 19 to 60; 15 to 21 | 60; 33 |

The coordinators' queries of all members take 6 to 8 s of that, and continue while boxes are starting. Collecting the
responses along the delegation tree might shorten them, and was not built.

```sh
SEED=3 cargo test --release -p kvmesh-net --test mesh measure_waits -- --ignored --nocapture
```
