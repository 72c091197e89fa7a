# W871: The first quorum set missed a confirmed withdrawal, and its members were current

**Found** by an independent test, `quorum/first_set_misses_withdrawal`. Three of six boxes confirmed a withdrawal and stopped. The other three started, became the first set, and inserted the withdrawn text as current.

**Cause.** Without a set, any three copies confirmed a resident's change, and any three boxes could become the first set.

**Fix.** Without a set, no name or withdrawal is confirmed (`QuorumTracker::check_named_set`). The box still saves it on three boxes, and it spreads. The command then exits with 3 at once, and names `kvmesh quorum update`.
A box without a set is not current either, so nothing is promised before the first set.

| Option | Why not |
| --- | --- |
| Confirm on all listed boxes but one | A box on an old card, or in a mesh that is still forming, lists too few. Among 600 boxes, some are always off |
| Require all listed boxes but two for the first set | The same, and it would block the operator's first command |

**Cost.** Until the first closure, change or `quorum update`, a building of any size reports names as unconfirmed, as one of two boxes already did. The guide's installation ends with a closure. So does `kvmesh-lab up`.

**Limit.** A box of 0.8.0 still confirms without a set, and so did every box before its upgrade.

**Test.** `withdrawal_with_three_copies_is_confirmed_only_with_a_set`.
