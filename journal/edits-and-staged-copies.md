# Staged copies after an edit

Simulator, stand-in, `building`. "Maximum" is the control packets/s of the busiest five minutes, and "p99" is p99 excess TTFT in seconds.

## Problem

`repeated-edits` had a maximum of 287, against a budget of 250. A temporary patch counted packets by message and saves by cause. In the minute after the
first edit, 36 boxes saved the new house text. After each later edit about 200 did, and sent 1,000 withdrawals to rendezvous boxes.

The cause was the previous edit. Its copies were still staged, because the pacer had delayed their deltas, and they filled the group. The new text did not fit,
so it was saved at once, outside the packet budget. That save also wrote the worthless copies to flash, or withdrew them one by one.

## Options

The first 21 minutes of `repeated-edits`, with four edits. I tried the three that lost first, because rendezvous messages looked like the excess.

| Change | Maximum of seeds 1, 2 and 3 | p99 |
| --- | --- | --- |
| None | 284, 269 | 17.6 |
| A box may wait 5 delta intervals instead of 3 | 273, 258 | 17.3 |
| No withdrawal if the last block stays, and slower polls of verifiers | 275, 271 | 16.8 |
| Only elected copies are reported while staged | 279, 271 | 18.0 |
| **An edit unstages the copies on its old text, without withdrawals** | 244, 248, 246 | 15.1 |
| That, with 5 intervals and the slower polls | 250, 237, 246 | 14.6 |
| That, with 8 intervals and the slower polls | 238, 232, 234 | 15.1 |

The p99 of the last three rows includes a third seed. Longer waits were not kept: with 5 intervals, the mean from p98 to p99.7 of `faults` was 15.2 instead of 14.8
on 8 seeds, probably because boxes replace lost copies later. On `house-update` they gave 12.9 instead of 13.2, with one outlying seed.
