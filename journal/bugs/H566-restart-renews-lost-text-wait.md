# H566: One restart made every box wait another four minutes for a lost text

**Found** by an independent test, `log/restart_renews_lost_text_wait`.

**Cause.** A download's start counted as an offer. Summaries sent its age, and every peer adopted the later time.

**Fix.** A download has no offer time until it learns of an offer, and its notices then have the age `u16::MAX`, which 0.8.0 reads as an old offer. The start still counts for the box's own wait: the first peer that it hears may not know of a holder.

**Cost.** None on the wire. The restarted box itself still waits four minutes, and a restart of a box of 0.8.0 still renews the wait of all.

**Test.** `restart_renews_no_offer_of_a_lost_blob` failed without the fix.
