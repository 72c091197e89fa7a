# P90: A job for a replaced text removed the current text's signatures

**Found by** the fuzzer's `signature_delay`, in two saved large cases. A model traced it.

**Cause.** The library keeps one certificate per template name. A job for the previous text that ended after an edit, as after a quick rollback, replaced the current text's certificate.
The box then withheld its blocks until it had signed them again and found the other signatures.

**Fix.** Such a job still audits, but stores no certificate over that of another version.

**Test.** `late_job_for_a_replaced_text_keeps_the_signatures_of_the_current_one`, which failed without the fix.
