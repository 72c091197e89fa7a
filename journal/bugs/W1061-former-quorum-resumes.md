# W1061: A box that resumed with a former quorum inserted a replaced text as current

**Found by** an independent test of the fix of [W872](W872-former-set-read-by-non-member.md), `quorum/former_set_resumes_together`: in four of four runs, for 0.6 to 1.2 s. The links to the new quorum had a delay of 50 ms.

**Cause.** A member asked its witnesses for other readers once per start, and so not again after a pause or an outage.

**Fix.** It asks once after each such event.

**Cost.** Two requests per event on at most 15 boxes, and the wait of W872 for a read that needs such a member.

**Test.** `box_that_resumes_with_the_former_members_learns_of_the_recovery_in_its_first_read`.
