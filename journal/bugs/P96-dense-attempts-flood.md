# P96: P53's fix flooded a mesh with one-way loss

**Found by** a rerun of the case `network/one_way_traffic` on 60 real processes: 261 control packets/s instead of 174. `one_way_loss_stays_within_the_packet_budget` had risen from 158 to 232, just within its limit.

**Cause.** [P53's fix](P53-sudden-heavy-loss.md) let each box of a mesh of 60 repeat ten deltas three times a second.

**Failed attempt.** Excluding peers that had already timed out left the test at 232, and the case at 255 and 257.

**Fix.** In a mesh of more than 25, a box repeats densely only while a single delta is unanswered. The test is back at 158, and the case had 177, 182 and 183. No test has a limit between those and 232.

**Cost.** There, a lossy link beside a silent neighbor is as late as before P53's fix.
