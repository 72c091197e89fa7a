# W34: A repeated rollback restored the bad text after a republication

**Found** by a model that tested 0.6.0, with `operator/repeated_rollback_restores_bad_text`.

**Cause.** `republish` replaced the journal's unconfirmed edit, and any later version made that entry obsolete. The repetition was thus a second rollback.

**Fix.** `republish` keeps another command's entry, which stays valid until a text changes.

**Test.** `unconfirmed_rollback_can_be_repeated_after_a_republication`.

**Cost.** None.
