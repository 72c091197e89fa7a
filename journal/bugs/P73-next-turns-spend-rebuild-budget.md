# P73: After much chat, staging prepared no household's prompt

**Found by** a model. After 38 long answers, the first prompt after an activation waited 35 s instead of 0.4 s.

**Cause.** Since P49's fix, next turns could spend the whole budget that they share with rebuilds.

**Fix.** Next turns stop at half of it. A larger budget would exceed the 10 % of a day for all background work.

**Test.** `next_turns_leave_budget_for_a_rebuild` failed before the fix.

**Cost.** About 9,000 instead of 18,000 tokens of answers are prepared at once. P49's test has the lower count.
