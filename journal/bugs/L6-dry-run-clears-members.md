# L6: A dry run erased the computer's member list

**Found** by a model that tested 0.6.0, with `operator/dry_run_clears_guard`. A closure then expelled four of five boxes.

**Cause.** `--accept-members` replaced the list before the command's checks and question. A read error on any journal file also counted as its absence, and led to its replacement.

**Fix.** The list is replaced only after a confirmed change. A journal file that cannot be read fails the change, and is not overwritten.

**Test.** `neither_a_dry_run_nor_a_read_error_erases_the_known_members`.

**Cost.** None.
