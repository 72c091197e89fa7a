# A cache for a box whose own links are degraded

Simulator, stand-in, `faults-building`, in which 40 of 600 boxes fall to 0.5 Mbps with 25 % loss for the last 500 s.

## Problem

In two seeds, 14 of the 24 prompts with an excess TTFT above 15 s were on such a box. It cannot fetch, but [its planner still counts on its neighbors](tail-under-faults.md#what-remains).
Nine of the 14 used popular templates, so I expected a box that knows its state to cut the p99 by about 0.7 s.

## Built and removed

Commit d6a1f5a counts gaps in the neighbors' sequence numbers, and checks up to six links after two close losses or a slow transfer. With three degraded links, the box values
its blocks as if it had no neighbors, and copies at once. A periodic probe would have been simpler, but costs 8 packets/s by calculation, also in a nearly idle mesh.

| Seeds 1 to 12 | p99 excess (s) | Prompts above 15 s | Above 25 s | Control packets/s |
| --- | --- | --- | --- | --- |
| Without | 15.3 | 147 | 24 | 167 |
| With | 15.1 | 145 | 21 | 174 |

Both rows had the [longer waits](edits-and-staged-copies.md#options) of another experiment. The gain is within the noise, and the polling made simulations 10 % slower.

- Half of the boxes needed over 200 s to notice, because a box receives only a few messages a minute.
- The slow prompts with the most popular long template disappeared, as intended. But a cost that grows with the fifth power spends 48 MB on the longest templates,
  and the evicted parts of others became new slow prompts. Without neighbors, that flash holds about eight templates of 200.

## Not built

A degraded box could fetch about 9 tokens/s, which shortens a wait of 20 s to 16 s. By a rough count, each such transfer meets one healthy transfer and more than doubles its wait.
