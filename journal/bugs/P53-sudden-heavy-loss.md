# P53: A catalog can be late over a near link that suddenly loses most packets

**Partly fixed.** A model found this in the simulator, after [tightening the checker](X8-lossy-links-count-as-disconnected.md).

**Cause.** Without evidence of loss or distance, a delta had 13 attempts in a large mesh, and about 20 in a small one. All 13 fail for 0.01 % of the deltas at 50 % loss, 2 % at 75 %, and 25 % at 90 %.
Until a packet arrives, such a neighbor looks like a dead one, so both get the same attempts. Later deltas have up to 96, once an exchange has needed many.

**Failed attempt.** An attempt every 0.33 s after the third, for every silent neighbor. In one simulation of `faults-building`, it raised the control traffic from 221 to 246 packets/s, and that of the busiest five minutes
from 373 to 423, which worsens [P7](P7-mass-restart.md).

**Fix.** A box's silent neighbors share that rate: among 600 boxes, one gets all of it, and six or more get nothing extra. A smaller mesh affords proportionally more.

**Cost.** Each neighbor of a box that dies alone sends it about 50 more packets, once. One simulation of `faults-building` had 227 control packets/s, against 229 without the fix, and under 802.11s 224 against 229.

**Open.** If a box's own radio begins to lose 90 % in a mesh of more than 25, all its neighbors are silent at once. That looks like a partition or an outage of all radios, in which faster attempts flood the mesh.

**Tests.** `first_delta_crosses_a_near_link_that_begins_to_lose_90_percent` and `first_delta_reaches_a_neighbor_that_begins_to_lose_90_percent_in_a_large_mesh`, which failed without the fix.
The open case is `known_issue_first_delta_leaves_a_box_that_begins_to_lose_90_percent_in_a_large_mesh`.
