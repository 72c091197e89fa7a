# The audit excused a replaced text during any partition

**Found by** a model that tested the checks of 0.6.0.

**How it showed.** The check `current_text` skipped every request during any partition anywhere, and for 15 s after it.

**Cause.** The exemption did not ask whether the partition could hide the edit from that node.

**Fix.** A partition is an excuse only if it began before the edit, or the catch-up from an old disk, had 15 s to spread. A node that starts alone on its side has none for 60 s.

**Test.** `test_partition_excuses_a_replaced_text_only_if_it_can_hide_the_edit`. On six real processes, a node that restarted alone in a partition after an edit violated the check with 0.6.0, and passed with the fix of W6.
