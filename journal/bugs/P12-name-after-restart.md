# Just after a crash, a named template got a 404

**Found by** a model that tested 0.6.0: `history/named_template_404_after_restart`.

**How it showed.** 20 of 42 first requests failed.

**Cause.** The check after a start covered only published templates.

**Fix.** It covers all confirmed records, and the membership records of the names' authors.

**Test.** `request_after_a_start_waits_for_the_names_that_the_box_missed`.
