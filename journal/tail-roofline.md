# The roofline of the p99, and how near the system gets

"p99" is p99 excess TTFT in seconds. Simulator figures use the stand-in engine and are pooled over
seeds 1 to 8, about 10,000 prompts, so differences under 0.3 s are noise.

## Problem

Release 0.1.0 had a p99 of 13.6 on `peak-building` and 9.1 on `peak-flat`. Five times better than a
local cache would be 8.3. Parameter sweeps had stopped helping (journal/placement.md), so the
question was what any design could reach.

## The roofline

A throwaway model of 60 lines had the building's link rates, the workload's distributions, 9,800
tokens of flash per box beside the house text, and no packets. Each box in turn solved its knapsack,
three times over. Contention was a fixed distribution: 60 % of transfers at full rate, 25 % at 0.8 and
15 % at 0.58. With the product's rules it gave 12.4 (three seeds of its own), so it is about 1 s optimistic.

| Knowledge and rules in the model | p99 | Saves per box |
| --- | --- | --- |
| As in 0.1.0 | 12.4 | 20 |
| Copies of any size | 12.2 | 33 |
| Rates between neighbors known | 12.4 | 20 |
| Both, with a tolerated wait of 8 s and little hysteresis | 11.3 | 39 |
| About the same with 48 neighbors | 10.6 | 37 |
| **Every holder and link known, and the best holder always found** | **10.4** | 34 |
| The same, with 7,000 tokens of flash | 11.4 | 25 |
| The same, with 20,000 tokens of flash | 9.1 to 9.5 | 49 to 62 |
| The same, copying a template after its first use | 9.9 | 34 |
| Both of the last two | 7.9 | 63 |

So no placement reaches 8.3 with 48 MB. 0.69 % of all prompts wait more than 8 s for a template that
one other box has used, which may not be copied. The rest of the flash cannot keep all other prompts
under 8 s but for 0.31 %. Copying after the first use would gain 0.5 s, spend background compute on
every one-off text, and give up the rule that such a text stays where it is. It was not built.

The rows between 12.4 and 10.4 all double the saves or the neighbors, and so the summary deltas. In the
simulator, copies of 250 tokens with little hysteresis gave 12.9 (five seeds) at 184 control packets/s,
against a budget of 125.

## What a transfer costs

`cargo test -p kvmesh-net --test transport -- --ignored measure_goodput --nocapture`, one transfer at a
time. A path's airtime is that of one full frame over all hops.

| Path airtime (ms) | Under 2 | 2 to 3 | 3 to 6.5 | 6.5 to 10 | 16 to 24 | 24 to 32 | Over 32 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tokens/s, window 16, buffer 64 KB | 180 | 142 | 75 | 38 | 24.7 | 21.9 | 19.3 |
| Window 21, buffer 192 KB, no ACK per loss (chosen) | 180 | 142 | 75 | 39 | 26.1 | 23.2 | 20.7 |
| Window 32, buffer 512 KB | 182 | 144 | 76 | 39 | 27.7 | 24.0 | 21.5 |
| Airtime per token (ms) | 5.5 | 6.9 | 13 | 26 | 62 | 91 | 124 |

Three windows of 32 would overflow a link's queue. The first run of this benchmark showed 40 tokens/s
on every path, because the test's node IDs repeated after 256.

A distant token costs 17 times the airtime of a near one, and each of its hops gets as many turns as a
neighbor's transfer. Of 2,156 fetches with a neighbor as holder (seven seeds), 34 should have taken over
11 s at idle rates, and 115 did. Contention by distant transfers, not placement, is the largest cause
of the tail after templates with one user.

## Changes, one at a time

| Change | `peak-building` | `peak-flat` | Kept |
| --- | --- | --- | --- |
| 0.1.0 | 13.6 | 9.1 | |
| Only a larger window (24) | 13.6 | | As 21, for the benchmark's 6 % |
| Only: skip slow paths below 9 s instead of 5 s | 13.6 | | No |
| Only: less value for a user's own copy | 13.6 | | No |
| A new plan: rates over the last 1.5 s; a transfer that yields does not turn to a distant holder; under contention, other holders are expected to be slower too | 12.8 | | Yes |
| That, and reports of each copy's last block to the rendezvous box | 13.2 | | No |
| That, without parallel holders, which the two rows above had | 13.2 | | Parallel holders: no |
| Parallel holders sooner | 13.4 | | No |
| Yielding below 8 s instead of 10 s | 13.4 (p95 8.7 instead of 9.8) | | No |
| Smaller copies of short templates | 13.2 | | Yes, for a p98 of 10.6 instead of 10.9 |
| The new plan with stale hints, judging a hinted holder by its predicted rate | | 10.0 | No |
| Reports of complete copies and of their first eviction, and a hinted holder judged by its measured rate | 13.0 | 8.3 | Yes |
| That, counting a distant holder at its full rate | | 7.9 | Yes |
| Reports of the last block instead of complete copies | | 8.3 | No |
| Short waits weighted 0.35 instead of 0.05, tolerated wait 7 s, yielding below 11 s | 12.8 | 8.1 | Yes |

With all changes, the p99 became 11.9 and 7.8 on the held-out seeds, from 12.4 and 9.1. On one seed of a 100-box
peak with real processes, the new code was slower in three alternated runs (16.6 to 19.3 against 15.7 to 16.2),
although the simulator gives 15.8 against 15.6 there. Four more pairs of runs on idle machines showed the cause in one
prompt, whose template had three earlier users. 0.1.0 had copied it to that very box in all four runs. 0.2.0, which makes
[fewer copies](placement.md#fewer-copies-for-the-control-budget-under-faults), had in one, and otherwise fetched it at 18 to 26
tokens/s, beside a distant transfer that had begun 0.6 s earlier.

| Run | 0.1.0: TTFT p50 / p95 / p99 | p99 excess | 0.2.0: TTFT p50 / p95 / p99 | p99 excess |
| --- | --- | --- | --- | --- |
| 1 | 1.2 / 16.5 / 46.5 | 15.8 | 1.2 / 18.0 / 46.5 | 19.3 |
| 2 | 1.2 / 16.9 / 46.5 | 16.2 | 1.2 / 17.1 / 46.5 | 16.6 |
| 3 | 1.2 / 16.3 / 46.5 | 15.7 | 1.2 / 17.8 / 46.5 | 17.4 |

Rows after the fifth of the first table build on it, and several changed two or three parameters, so their separate gains
are within the noise or unknown. Commit `57e2f50` has the losing designs and the switches.

- **Parallel holders.** Senders get equal turns, so a starved prompt fetched from up to three
  neighbors at once. I expected twice the rate under contention. The extra holders have slower links and
  take airtime from other prompts in the tail, and nothing was gained.
- **Stale hints** were the surprise. A holder that had evicted the template stayed in the rendezvous
  table, and two such hints used up a block's contacts. On `flat`, where any holder is one hop away,
  that was most of the gain. On `building`, a hint helps little however good it is.
- **Switching holders under contention** went down the list of neighbors, from 156 to 64 tokens/s,
  although the contention was at the requester.

## Restraining distant transfers

Since distant transfers push near ones into the tail, I expected that slowing them would gain about
0.4 s. It loses: the prompts that depend on them are the longest waits already, and a slower transfer
contends for longer. Each row is one change to the final code, on `peak-building`.

| Change | p99 | p99.8 |
| --- | --- | --- |
| none | 12.8 | 19.2 |
| Holders pace uploads to distant boxes at 20 tokens/s | 13.6 | 20.7 |
| At 15 | 13.6 | 21.5 |
| At 11 | 13.6 | 23.0 |
| No distant transfer below 20 tokens/s | 13.2 | 25.5 |
| None below 35 | 14.7 | 26.6 |

These were a few lines each, and were not committed. Serving blocks from memory was not tried: it would
be a cache beyond the budget.

The remaining idea was to pause a distant transfer only while it starves a near one, as a delay-based congestion controller
might. Before designing a signal, I measured its upper bound with an oracle: a variable shared by all simulated boxes, which
paused every distant transfer while any contended near transfer was heading for more than 10 s. On seeds 21 to 36 the p99 went
from 13.2 to 12.8 (13.0 with a threshold of 12 s), and the p99.8 from 19.6 to 20.9. A real signal would be later and less
certain, so none was built. The oracle was six lines, and was not committed.

## Seeds differ more than versions

Seeds 11 to 15 are easier than most. 0.2.0 has a p99 of 11.9 on them, 13.2 on seeds 1 to 8, and 13.3 on seeds 21 to 36.
Three late commits of 0.3.0, which differ only in fault handling, gave 12.4 (`fe0fb04`), 11.5 (`6f2fe62`) and 12.1 (`bfe9550`) on seeds 11 to 15.
