# Power loss on separate machines

The first run outside the emulator: 24 virtual machines, one `kvmesh serve` each on its default
address `0.0.0.0`, MTU 1,500, 30 Mbps and 1 % loss, the stand-in at 600 tokens/s, 60 MB of cache.
Each box answered marked and private prompts, compared with a second process without peers or flash.
Box 0 published a template every 1.5 s. All 24 lost power together 13 times, about 15 s apart, which
dropped unsynced writes. Before each restart, every block that the trace reported as saved and not
removed was looked for on disk at its full size; the restarted box then verified the checksums.

| | First run | After the fix |
| --- | --- | --- |
| Power losses | 312 | 312 |
| Saved blocks checked; missing or short | 27,095; 0 | 33,656; 0 |
| Answers; wrong | 2,745; 0 | 2,549; 0 |
| Answers that used fetched state | 6 | 10 |
| Confirmed publications | 110 | 112 |
| Boxes that had all of them 30 s after the last restart | 14 | 24 |

## The fault

Nothing was lost, but ten boxes were cut off from the operator's records until about two minutes
after the last restart. They had joined at the same moment. A join response named three random
members, so a group could learn only of each other, link only to each other, and never count as
isolated. The others could not reach them, because a box on `0.0.0.0` learns its address from the
first response, and had joined with a record that had none. The lab never showed it: its nodes bind
concrete addresses.

A response now always includes the responder, and a box repeats its request once it knows its
address. `boxes_that_join_at_once_form_one_mesh` fails without the change.

Few answers used fetched state, because the engine was about as fast as the links, and the boxes
rarely lived long enough to finish discovery. This run tests durability, not the fetch path.
