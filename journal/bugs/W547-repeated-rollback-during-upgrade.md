# W547: during the upgrade from 0.7.0, repeating an unconfirmed rollback undid it

**Found** by an independent test, `commands/repeated_rollback_during_upgrade`.

**Cause.** Only `operator.key.unconfirmed` tells a repetition from a second rollback, and both programs used that file. The old one removed the new one's edit. In the reverse case, its own edit made the new program's next rollback change nothing.

**Fix.** This release writes `operator.key.pending-edits`, and still reads the old file. 0.7.0 also records each version in `operator.key.versions`, which tells whose edit that file has.
One of 0.8.0 counts, and is removed by the next edit. One of 0.7.0 counts until the log has a signed edit of that version, and is left to that program.

**Cost.** One more file. The program of 0.8.0 does not recognize the repetition of a rollback that this release has left unconfirmed.

**Tests.** `program_of_0_7_0_does_not_affect_which_rollback_is_a_repetition`. `unconfirmed_rollback_of_0_8_0_is_repeated_once` guards the old file's reader, and also passes on 0.8.0.
