# Control traffic on separate machines

**Problem.** A mesh of 612 real processes had sent 862 to 2,362 control packets/s, against budgets of 125 at
the peak and 250 under faults. The simulator sent 68 and 222. The mesh was minutes old, and nothing showed
whether that was the whole reason, or whether real UDP, the tunnels or starved processors added to it.

## Method

A temporary patch counted every packet by service and message type, in real processes and in the simulator.
41 virtual machines of one core ran 612 boxes, with the links of [the final run](runs-before-0.5.md#612-boxes).
The simulator replayed the same prompts on `flat`, on a mesh that had finished discovery. All figures are
packets/s of single runs of seed 1.

| Suspect | Finding |
| --- | --- |
| Starved processors | No: the machines were 6 to 11 % busy |
| Loss in the tunnels or sockets | No: no socket buffer overflowed, and 98 % of summary requests were answered, with 2 % of loss configured between machines |
| Discovery | Yes: it took 23 minutes instead of 4 |
| A short history | Yes, in the simulator as well |
| The figure itself | Partly: the checker scaled the running boxes' rate to all boxes, also while a fifth were off. It now sums the packets |

## Discovery took jitter for contention

Two round trips had to agree within 5 % and 0.3 ms, or the box slowed down. The links had 2 ms of jitter and
the simulator has none, so every box reached its slowest pace and took the most samples. A box also linked to
nobody until its search had ended. [Neighbor discovery](neighbor-discovery.md) has the changes.

| 612 boxes on machines | 0.2.0 | `4b38d30` |
| --- | --- | --- |
| Boxes without a neighbor | 371 in minute 5 | 0 after minute 1 |
| The median box has 24 neighbors in minute | 9 | 4 |
| Discovery is silent after minute | 23 | 7 |
| Discovery packets | Over 490,000 | 253,000 |
| Control packets/s in minutes 1 and 2, mostly the member list | 4,356; 2,219 | 4,894; 2,363 |

In the run of 0.2.0, a wrong URL left the house instructions unpublished until minute 18. That changed its
prompts' traffic, so the two runs did not have quite the same load.

## A young cache costs twice as much

The reference workloads have 4,800 prompts of history over 3.2 hours. In real time, 3,500 prompts in 14 minutes
had to do. A box may make one copy every 330 s, so copies were still catching up during the measurement.

| | Total | Summaries | Record pushes | Record pulls | Texts | Pings |
| --- | --- | --- | --- | --- | --- | --- |
| Peak: simulator, reference history, 0.2.0 | 76 | 39 | 18 | 12 | 2 | 0 |
| Peak: simulator, short history, 0.2.0 | 140 | 95 | 19 | 10 | 12 | 0 |
| Peak: machines, 0.2.0, minutes 22 to 27 | 150 | 73 | 42 | 8 | 16 | 0 |
| Peak: machines, `4b38d30`, minutes 15 to 25 | 148 | 109 | 20 | 6 | 10 | 0 |
| Faults: simulator, reference workload, 0.2.0 | 229 | 92 | 39 | 22 | 6 | 13 |
| Faults: simulator, short history, 0.2.0 | 297 | 176 | 31 | 18 | 16 | 28 |
| Faults: machines, 0.2.0, 320 s | 317 | 148 | 57 | 28 | 16 | 40 |

The faults of the last two rows are similar but not equal, and are closer together than the reference workload's.
So outside discovery, real processes send what the simulator sends, and I found no fault that only they have.

Three events stand out on machines:

| Event | Cost |
| --- | --- |
| All boxes spend their budget of copies together, and it refills together | 220 to 255 for two minutes, every 333 s, and 70 to 105 in between. The charge per copy has since been randomized |
| All boxes restart (`0cf5bf2`) | 670 to 870 for 140 s, nearly all summaries. Probably because the budget of copies starts full |
| A publication, which every box computes and saves | About 30,000 packets |

## The final run

A mesh that starts on the final commit cannot fill its caches within a run of half an hour. So the mesh of
`4b38d30` kept running, and restarted on its own disks with `0cf5bf2` and then `fe0fb04`. A separate run of
8 minutes measured how a new mesh of `fe0fb04` forms. [The record of earlier runs](runs-before-0.5.md#612-boxes) has both.

| Peak load, by the age of the mesh | Minutes 15 to 25 | 31 to 41 | 42 to 47 | 47 to 57 |
| --- | --- | --- | --- | --- |
| Commit | `4b38d30` | `0cf5bf2` | `fe0fb04` | `fe0fb04` |
| Control packets/s | 148 | 137 | 122 | 82 |

Age and commit changed together, so the run does not tell their shares of the decline. The second restart of all
boxes cost about 48,000 packets in 100 s, against over 130,000 for the first. The last power loss came while a twelfth
revocation was under way, and stopped the operator's machine too, so that revocation has no result.

## Earlier runs with 612 boxes

Commit `760541c`, seed 11, 51 machines with 12 boxes each, and time 0 at 370 s after the start. No check failed,
with 2,059 answers, 40,033 saved blocks, 15 publications and 12 revocations. Rates are by the old formula.

| Period | 0 to 200 s | With changes, to 320 s | With faults, to 600 s |
| --- | --- | --- | --- |
| TTFT p50 / p95 / p99 (s) | 0.8 / 16.3 / 25.9 | 0.8 / 13.6 / 20.1 | 0.9 / 16.4 / 29.8 |
| p99 excess TTFT (s) | 18.9 | 14.2 | 23.9 |
| Longest time for a publication; a revocation (s) | | 3.8; 2.8 | 20.5; 10.5 |
| Control packets/s | 862 | 1,825 | 2,362 |

A nearly idle mesh of `1bf81f2`, on eight machines with 50 Mbps, sent 2,773, 363, 248, 213, 144, 41, 15, 1.3 and
1.9 packets/s in its first nine periods of two minutes.
