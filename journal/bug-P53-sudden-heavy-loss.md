# P53: A catalog can be late over a near link that suddenly loses most packets

**Open.** A model found this in the simulator, after [tightening the checker](bug-X8-lossy-links-count-as-disconnected.md).

**Cause.** Without evidence of loss or distance, a delta has 13 attempts in a large mesh, and about 20 in a small one. All 13 fail for 0.01 % of the deltas at 50 % loss, 2 % at 75 %, and 25 % at 90 %.
Later deltas have up to 96 attempts, once an exchange has needed many.

**Why it stays.** Until a packet arrives, such a neighbor looks like a dead one, so both get the same attempts. Missing one delta in 1,000 at 90 % loss takes 66.
On `faults`, [about 3,000 pairs](summary-retries.md#how-many-attempts) time out in 15 minutes, so those attempts alone would take 220 of the 250 packets/s that count as flooding.

**Attempt.** An attempt every 0.33 s after the third passes the test below. In one simulation of `faults-building`, it raised the control traffic from 221 to 246 packets/s, and that of the busiest five minutes
from 373 to 423. That is far less than the estimate above. It was not kept, because it worsens [P7](bug-P7-mass-restart.md) and was not fuzzed on slow links. It is the next thing to try.

**Test.** `known_issue_first_delta_crosses_a_near_link_that_begins_to_lose_90_percent`.
