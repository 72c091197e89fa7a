# L52: Revoking a dead box deleted the names that its neighbors used

**Found** by a model that tested 0.7.0, with `freshness/revocation_deletes_names`. The neighbors got a 404, and `revoke` mentioned no name.

**Cause.** A revocation deleted every record of its box.

**Fix.** `revoke` and `invite --close --keep` list the names of each box that leaves, and sign the IDs of those that stay once the revocation is confirmed. `--remove-names` signs an empty list, then or later.

| Option | Outcome |
| --- | --- |
| Only warn | The operator must choose between a stolen box's access and the neighbors' applications |
| Keep every name of a revoked box | It can sign further ones, and have any box that missed the revocation pass them on |
| The operator signs each text anew | A second copy of each text on every box |
| **A list of entry IDs** | 16 bytes per name. The revocation keeps its format |

The list and the revocation travel separately, so a box [parks](../names-on-the-register.md#boxes-that-are-not-members) the names until it has both. A revocation of 0.7.0 or earlier has no list, and its names stay ended.
A withdrawal of a listed name still counts, because the operator may not have seen it. The revoked box gains nothing by that: it could withdraw its names before.

**Tests.** `revocation_lists_the_names_of_its_box_and_keeps_them_until_the_operator_removes_them`, `closure_keeps_the_names_of_the_boxes_that_it_expels_unless_it_removes_them`,
`removal_is_permanent_and_a_revocation_keeps_only_the_names_that_it_lists` and `kvmesh-log/src/names/tests/revocations.rs`.

**First attempt.** The list went out with the revocation. An independent model lost a confirmed name with it: the operator's box was cut off for 7 s, and a revocation by ID needs no read quorum.
A name that is confirmed during the question was lost too. Now the revocation carries an open list, which keeps everything. Once the quorum has it, the box can confirm no further name, so a read finds them all, and the command signs the final list.

The same model found a removed name in use on a resumed box, whose read had brought the list without the revocation. So a final list applies whether or not its box is still listed.

**Cost.** A second confirmation, and two permanent entries for each box. If the second step fails, the command exits with 3, and the next `revoke` or `invite --close` closes the list.
Until then, a box that has missed the revocation can pass on further names.

## The box finishes a killed `revoke`

Before its first step, `revoke` hands its box the final list, signed in advance, and the IDs of the revoked box's entries that it has seen (`Request::PrepareFinalList`).
Once the revocation arrives, a task that outlives the connection confirms it and reads the quorum. If that finds no other entry, the box publishes the list. That is the command's own condition, so no confirmed name ends.

| Option | Outcome |
| --- | --- |
| The command's box signs the list | Not built. It needs an entry that 0.8.0 refuses, and a bound on the lists that a box could sign if it is stolen later |
| **The operator signs it in advance** | No new entry, so the zone may have boxes of 0.8.0. It cannot cover a name that the command has not seen |

**Cost.** A further confirmation and read for each revocation, which was not measured.

**Tests.** `box_closes_the_list_of_an_interrupted_revocation`, which fails without the change, and `prepared_list_ends_no_name_that_is_confirmed_after_its_signature`.

## Open: an interrupted revocation admits further names

The list still stays open in these cases:

- The revoked box signs an entry between the command's first read and its box's read. A box that names texts all the time achieves that.
- The command's box stops, runs 0.8.0, or reaches no quorum in its one attempt.
- The command is a closure, or goes to another zone, whose gateway is not trusted with the list.

Take the revocation of the box X, whose command is killed after its first step, and a member M that has the revocation. A box that lacks it then offers M a naming of X.

1. X had the naming confirmed before the revocation, on a write quorum without M or the operator's box. This is the first attempt's loss, so M must keep it.
2. X signed it after the revocation, with the same bytes: its time and version are X's own choice.

M's inputs are equal, so it keeps the naming in 2 as well. Only a read of the quorum after the revocation's confirmation tells them apart, and that is the second step.
Boxes that each took it would read at different times, and keep different names. Ending all names in the first step, and restoring them in the second, turns the same interruption into a loss.

That proves only that M cannot decide before such a read, and not that the read needs the operator's computer. **Two fixes are left to try** for those cases, in a zone without a box of 0.8.0, which refuses both entries:

- The open list names the command's box, which may sign the final list once. It finishes an interrupted command, so further names end with its next read.
- Each new naming carries the signatures of its confirming quorum, and an open list keeps no later naming without them.

Nothing is lost: the command exits with 3 if it can, repeating it closes the list, and `template remove` ends such a name. The expected failure is `known_issue_interrupted_revocation_admits_no_further_name`.
