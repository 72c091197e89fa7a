# Transfers that fill a slow link

All figures are from the simulator with the stand-in engine.

**Problem.** After [congestion control](congestion-control.md), small seed 7831 still had a catalog 0.5 s late, and large seed 1 one
2.9 s late. Both have boxes at 0.5 Mbps. One seed says little, because any change of timing moves it by seconds. So I ran the case of
7831 with 48 other link seeds, and compared the worst catalog delay of each. With fetching disabled, their mean fell from 19.7 to 11.4 s.

I first assumed long, slow transfers. The trace showed a retry storm instead: the relay's queue was 7 s long, every fetch
stalled after 1 s, and each prompt at once tried again, three times with each of three holders.

| Change | Mean | 90th percentile | Worst |
| --- | --- | --- | --- |
| None | 19.7 | 23.2 | 27.2 |
| A: end a transfer when one slice arrives below the lowest useful rate, and give that holder up | 20.2 | 25.7 | 37.7 |
| No slow transfer while the box measures congestion | 19.2 | 22.6 | 29.1 |
| No transfer within 35 s of a late response | 17.6 | 21.0 | 28.6 |
| A window that shrinks above a round trip of 0.4 s | 18.9 | 23.9 | 28.1 |
| After the second stall, a wait that doubles from 1 s | 18.2 | 22.4 | 27.4 |
| A, and a wait from 2 s | 17.4 | 21.6 | 29.8 |
| A, and a wait from 8 s | 16.5 | 19.4 | 22.8 |
| A, a wait from 2 s, the window, and no transfer after a late response | 15.2 | 18.4 | 23.4 |
| With 96 link seeds: none | 19.7 | 23.6 | 32.8 |
| The same: A, and a wait from 4 s | 16.7 | 21.3 | 27.1 |
| **The same: A, a wait from 4 s, and the window from 0.5 s** | 15.9 | 20.2 | 28.9 |

Without a change, 2 of the 96 missed the deadline; with the chosen one, none. It removes about half of what transfers add, so the
deadline remains likely rather than certain. A gains nothing by itself. It stayed because every good combination that I ran had it, and
a transfer that slow cannot help its prompt. Stopping after a late response was rejected: one slow member could then keep its neighbors
from fetching at all.

The cost, on 7 seeds each: p99 excess TTFT went from 12.8 to 12.5 s on `peak-building`, from 18.8 to 19.2 s on `faults-building`, and from
18.4 to 18.8 s on `faults-flat`. The first is noise; the others may be the wait after two attempts on a dead holder.

## What the final sweep left

At `bfe9550`, the case of 7831 takes 10.1 s, large seed 1 takes 27.7 s, and all 10,000 small seeds and large seeds 0 to 59 pass.
Of large seeds 60 to 99, five fail. They were fixed later: see [slow meshes](slow-mesh.md) and [lossy joins](lossy-joins.md).

| Seed | Failure | What is known |
| --- | --- | --- |
| 65, 69, 90 | Catalogs after 38.5, 33.6 and 30.2 s | 140 to 200 boxes are at 0.5 Mbps at once. With fetching disabled they take 37.1, 24.2 and 28.4 s, so control traffic alone nearly fills those links |
| 98 | Catalogs after 55.8 s | 164 boxes are at 0.5 Mbps; 31.2 s with fetching disabled. On an earlier build, two lost pings after a long outage; see [congestion control](congestion-control.md#remaining) |
| 95 | A revocation after up to 217 s | At least three boxes began their first join 20 s before a power cut. Two that I looked at had no neighbor for 200 s after it, and one got the revocation 4 s after 19 lossy boxes were repaired. Without that loss, the worst delay is 10.0 s. My guess is that the paths to the only join address cross several of them, because routes follow airtime and these had 8 Mbps |
