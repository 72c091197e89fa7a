# X14: A connection of milliseconds counted as reaching a third box

**Found by** the fuzzer, in about one small seed of 600. Seeds 3922 and 2389 reported catalogs that were 141 and 67 s late. A model traced them.

**Cause.** A restarted box [exchanges no summary with its only peer](S27-summary-to-revoked-box.md). The check ended that period at the first instant in which a third box was reachable.
In seed 3922 a partition began 53 ms after the start, and in 2389 the third box lost power after 1.3 s. The restarted boxes were still reading their slow flash, and listed their neighbors after 2.2 and 5.4 s.
They were right to stay silent.

**Fix.** A connection to a third box counts, from its start, if it lasts 10 s. The period also ends once the restarted box sends its peer any summary, which shows that a shorter connection sufficed.

**Cost.** The check misses a box that fails to use a connection of less than 10 s.

**Tests.** `a_restarted_node_owes_its_summary_once_it_could_reach_a_third`, and the saved case `partition-follows-a-start-within-milliseconds`, which fails with the old check.
