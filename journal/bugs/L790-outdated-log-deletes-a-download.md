# L790: A log that had lost a rollout's entry deleted its download

**Found by** an independent reading. It was a lead, and the test below shows it.

**Cause.** A box deleted every file that its log did not list, also before it had read the quorum.

**Fix.** It deletes downloads only while it is current and knows its selection.

**Cost.** Flash is freed later.

**Tests.** `log_that_has_lost_an_entry_deletes_no_download_until_it_is_current`.
