# P891: In a library of over 6 MiB, a removal or a shortening edit cannot be rolled back

**Open.** An independent test found it, and `tests/reproductions/rollouts/large_library_refuses_rollback.py` shows it. Line numbers are those of the tested commit.

**Promise.** `template remove` prints "Boxes keep the text for a rollback", and its help says that `rollback` restores the template.

**Steps.** Publish 110 texts of 61 KB with 0.8.0, and upgrade. Publish a short text over one, remove another, and roll both back.

**Got.** Both edits pass without a warning. Both rollbacks fail with "all published and staged texts may take 6291456 bytes", until other templates are removed. With 10 texts, both pass.

**Cause.** `check_total_size`, at crates/kvmesh-log/src/templates/edit.rs:224, treats a rollback as a new publication.

**Remedy.** Let a rollback pass if no other template has changed since the edit that it undoes, or warn before an edit that cannot be undone. Exempting every rollback would let a library grow without a limit.
