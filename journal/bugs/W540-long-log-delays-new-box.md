# W540: With a long log, a new box inserted replaced texts for over a minute

**Found** by an independent test (`disks/long_log_delays_new_box`): with 1,840 entries and a round trip of 50 ms, a new box was current after 106 to 112 s.

**Cause.** A merge had one request in flight, and a page holds two or three entries. Each page also cost work in proportion to the whole log.

**Fix.** A delay-based window, and insertion in batches. [The decision](../catch-up-window.md) has the figures and the costs.

**Test.** `new_box_gets_a_long_log_within_twice_the_time_of_its_bytes`. Without the fix, its box needs 1,430 s.
