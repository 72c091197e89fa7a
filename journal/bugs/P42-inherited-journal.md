# P42: A restored key inherited the former key's journal

**Found** by a model that tested 0.6.0, with `operator/restored_key_inherits_journal`. A rollback was refused because of a version that another key had signed.

**Cause.** Only the key's path identified the journal.

**Fix.** The first write records the public key in `operator.key.owner`. Another key at that path uses files with its ID in their names. Deleting the journal at a restore
was rejected, because the restored key may be the same one.

**Test.** `restored_key_does_not_use_the_journal_of_the_former_key`.

**Limit.** A journal that only 0.6.0 has written belongs to the first key that uses it.

**Cost.** One more file beside the key.
