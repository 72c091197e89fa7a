# On a lossy link, the check after a start ended without a response

**Found by** a model that tested 0.6.0 at 70 % loss: `core/lossy_start_outdated_text`.

**How it showed.** 8 of 40 first requests got a replaced text after 1.3 s.

**Cause.** A failed query counted as a report, so a check could succeed although every query had failed.

**Fix.** A check without a successful query leaves the box [isolated](W6-late-network.md), and requests keep waiting.

**Test.** `request_waits_until_a_member_that_the_box_hears_responds`.
