# W70: A check that times out lets its box insert a replaced text

**Open.** A model found this in a review of [W59's fix](bug-W59-unfinished-check.md).

**How it shows.** In the simulator, two coordinators among 204 members report a running check forever, and three boxes that nobody asks hold an edit. A starting box refuses requests for 600 s, and then inserts the replaced text without reporting `isolated`.
With honest boxes at 0.03 Mbps, it showed among 600 while the limit was 300 s. With 600 s, 5 of 18 boxes among 800 or 1,000 reached the limit, and had the new text by then.

**Cause.** `finish_check` clears `is_check_required` after a timeout too, and a box counts as current a minute after its first sync. In a mesh of fewer than 200, the timeout is 60 s.

**Tried.** The limit rose from 300 to 600 s, which only makes it rarer.

**Not tried.** Refusing until a check succeeds, with which a dishonest coordinator could block a box permanently. The box would have to replace a stalling coordinator, or ask all members itself.

**Test.** `known_issue_check_that_times_out_inserts_no_replaced_text`. Without stalling coordinators, its box gets the new text.
