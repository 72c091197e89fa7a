# H567: an old computer restored an unfinished proposal, and the building lost its quorum

**Found** by an independent test, `quorum/old_proposal_blocks_quorum`.

**Cause.** The replica had copied a proposal whose box then died. Nothing had superseded it, so restoring it reactivated its parent set, whose members had since been revoked.

**Fix.** A proposal of the replica counts only below a complete set. Omitting it is safe: a completion is signed only once a write quorum of the parent has stored the proposal, so a handover never depends on the replica's copy.

**What remains.** The dead box spreads the proposal if it returns unrevoked. Ignoring a proposal whose parent has another complete successor would change which sets count, and boxes of 0.8.0 would disagree.

**Test.** `proposal_is_restored_only_with_its_completion`.
