# W872: A box that returned with a former quorum inserted a replaced text as current

**Found** by an independent test, `quorum/former_set_read_by_non_member`, for up to 1.3 s after the start.

**Cause.** Only a member's own read asked boxes outside the set ([W404](W404-former-quorum-returns.md)), and a member responded to others before that read.

**Fix.** The first request from outside the set makes a member that is not current merge with its two witnesses, for at most 1 s. Meanwhile its responses carry a flag, and a reader outside the set repeats the request instead of counting them. 0.8.0 ignores the flag.
Delaying the responses instead would make a former and a new member wait for each other, if each is the other's witness.
The first version repeated after the usual 500 ms, and failed two tests that allow 500 ms, with 509 and 666 ms. The delay now starts at 50 ms.

**Cost.** Two requests per start on at most 15 boxes. A read that needs such a member takes another round trip and 50 ms, or up to 1.5 s if a witness is silent. Power cuts of 600 boxes were not measured again.

**Tests.** `box_that_returns_with_the_former_members_learns_of_the_recovery_in_its_first_read` and `former_and_new_members_that_start_together_do_not_wait_for_each_other` fail without the fix. `started_members_count_although_their_witnesses_are_silent` bounds the wait.
