# Congestion after a template edit

## Problem

In `house-update-building`, the operator edits the house text at 120 s. Summaries then missed the 30 s
catalog deadline 124, 7 and 41 times on seeds 1 to 3. All figures are from `kvmesh-lab simulate`.

Earlier measures limited replication. They reduced the violations, but did not remove them:

| Text pulls, `JOB_LIMIT` | Seeds | Control packets/s | p99 excess TTFT | Violations |
|---|---|---|---|---|
| From the advertiser, no limit | 2 | 4,383 | 39.8 s | 5,281 |
| Neighbor first, 3 + 0.01/s (shipped) | 4 | 815 | 20.2 s | 367 |
| Neighbor first, 1.5 + 0.01/s | 4 | 664 | 18.6 s | 43 |
| Neighbor first, 1.5 + 0.005/s | 4 | 610 | 19.6 s | 88 |

## Cause

A temporary patch logged each packet with its message type and the airtime of its route. The table gives
the offered airtime on seed 1 in seconds, summed over all hops and estimated from size and route.

| Interval | Record pushes | Record pulls | Digest comparisons | Summaries |
|---|---|---|---|---|
| 120 to 130 s | 56 | 42 | under 1 | under 1 |
| 130 to 140 s | 87 | 20 | 4 | under 1 |
| 140 to 150 s | 42 | 10 | 15 | 20 |
| 170 to 180 s | 12 | 7 | 30 | 9 |
| 200 to 210 s | 15 | under 2 | 38 | 6 |

The rendezvous boxes advertise about 70 templates again. These records reach a box over many seconds, so
it pushed about once a second over every link, including the link to its successor in ID order. The 600
successor links cross the building. Calls on them timed out, and their retries, digest comparisons with
1 KB responses, kept the mesh congested until 240 s. The deltas for the new text, at 145 s, met that load.

## Options

| Change | Violations, seed 1 | Seeds 2 and 3 |
|---|---|---|
| None | 124 | 7, 41 |
| Summary retries adapt to late responses too | 158 | |
| Text retries every 5 s instead of 1 s | 33 | |
| No replication for 30 to 90 s after the edit | 57 | 3, 19 |
| Both of the previous two | 14 | 20, 28 |
| `Normal` records wait 20 s on distant links | 0 | 0, 0 |
| The same, only from the fourth record within 15 s (chosen) | 0 | 0, 0 |

Nearby links still forward after 1 s. The burst condition leaves isolated records, as at the peak, on the
previous schedule. On seeds 1 to 3, control traffic fell from 761 to 528 packets/s, and p99 excess TTFT
(`bench/score_runs.py`) from 20.7 s to 14.7 s. Pacing the advertisements was not measured.

## Wrong guesses

- A hot spot near the publisher, node 0. The report keeps the first ten violations, in order of node index.
- Text pulls from the advertisers. They took at most 9 s of airtime in any 10 s.

## Remaining

The retries of failed distant links can still prolong congestion that has another cause.
