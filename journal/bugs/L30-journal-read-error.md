# L30: One read error erased the computer's list of invitations

**Found** by a model that tested 0.6.0, with `operator/journal_read_error_erases_entries`.

**Cause.** Any error counted as an absent file, and the next update wrote the default.

**Fix.** Only an absent or damaged file is replaced.

**Test.** `neither_a_dry_run_nor_a_read_error_erases_the_known_members`. All journal files share that code.

**Cost.** A change fails while a journal file that it needs is unreadable.
