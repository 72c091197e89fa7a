# W65: `rollback` staged a text that 0.6.0 had activated or discarded

**Found** by a model that tested the fix of [W56](W56-second-rollback.md), with `fixes1/rollback_after_old_activation`.

**Cause.** Only a publication that ended a staging had a marker, so every other such edit counted as a rollback. Release 0.6.0 signs the same record for both, and no marker.

**Fix.** The rollback of a staged text has a marker too. Without either, `rollback` is refused and lists the versions for `--to`.

**Test.** `rollback_is_refused_after_an_earlier_release_has_ended_a_staging` failed without the fix.

**Cost.** One small record. Undoing a rollback by which an earlier build dropped a staged text needs `publish --stage`.
