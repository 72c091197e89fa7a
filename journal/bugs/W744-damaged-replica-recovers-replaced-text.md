# W744: with a damaged text in the replica, `quorum recover` made the replaced text current

**Found** by an independent test, `commands/damaged_replica_recovers_replaced_text`.

**Cause.** The replica silently skipped each entry whose text it lacked.

**Fix.** It restores an entry that is in effect even without its text, and warns. Boxes then treat it as any edit whose text is lost, and never call the previous text current. An imported entry cannot be verified without its blob, so it only gets the warning.

**Cost.** Requests for that template get a 503 for up to four minutes, unless the file is published again.

**Tests.** `recovery_restores_an_edit_whose_text_is_damaged`.
