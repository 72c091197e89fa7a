# H741: after a recovery with `--accept-members`, one returning box made the building lose its quorum again

**Found** by an independent test, `commands/recovery_keeps_former_set`.

**Cause.** The option hides the replica's sets, and the recovery superseded only the heads of its box.

**Fix.** A recovery also supersedes the replica's latest 128 sets that its box lacks, because a returning box may have any of them as its head.

**Cost.** Up to 2 KB in that entry. Another change with `--accept-members` still forgets those sets without superseding them, because it has no handover; a box that returns with one then needs a recovery.

**Tests.** `recovery_replaces_the_sets_that_only_this_computer_knows`.
