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
  644,000 packets in a minute. From 200 members on, only the five lowest IDs are now candidates: 56,000 packets.
- Ending every wait after 10 s then left 32 of those 200 requests with the old text, and 543 of 600. A box with a coordinator, or in congestion, now waits up to 60 s.

## Measurements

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

```sh
cargo test --release -p kvmesh-net --test mesh measure_waits -- --ignored --nocapture
```
