# One confirmation for the whole site

## The problem

Independent tests of 0.8.0 found three losses and five wrong answers in sites with zones. The fuzzer had found none: it ran a second implementation of the confirmation, and never created or removed a zone.
All but one came from each zone deciding for itself which zones exist and which are linked.

## The rule

The first zone cannot be removed, so its quorum orders changes and links. `kvmesh-net/src/operator/site.rs` is the only implementation, behind the trait `ZoneSession`. The commands add their replica and their checks for old cards to each zone's session.

- A change is confirmed in every zone that has a gateway's address, and always in the first. Each zone's directory is fetched after that, and the confirmation repeats for the zones that appear.
- A link confirms the directory in the first zone, reads that quorum, confirms its log in the new zone, and only then signs `is_linked`.
- Two write quorums share a member. It stores either the listing first, and the change then waits for the new zone, or the change first, and the link copies it.
- A command that reads the quorum through a zone that is not linked also reads the first zone's, or refuses.

## Options

They were compared on paper. A box of 0.8.0 fails every merge on an unknown field, so no option could change an entry's format.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which zones a change waits for | The linked ones; those with a member that was seen; those with a gateway's address | The last. "Seen" is itself a fact that a partition hides. Edits therefore exit with 3 from `invite --zone` until a gateway runs. Changes of the directory alone still wait only for linked zones, or a mistyped address could not be corrected with exit status 0 |
| Which zone an unlinked one reads | Any linked zone; the first | The first. Another may have been removed without knowing it, and the change could not be confirmed without the first anyway |
| How the link copies the log | Wait for the gateways' exchange; `Transfer`; `Submit` in batches | `Submit`, because only it follows a concurrent change of the set, and requires the texts. The exchange has usually delivered them, so a batch has only entries |
| Concurrent entries of one zone | The latest by the clock; a union; a three-way merge | The merge. A clock could undo a removal, and would end "a repeated command signs the same entry". A union would bring back a gateway that `zone update` has dropped. A removal beats every concurrent entry, and a link counts only if it succeeds every removal |

## Receipts

After a remote zone has reported a confirmation, the command asks for the receipts of its write quorum. A member signs one once the entries, their texts and the revocations are on its flash. The command checks them with the same tracker as a box, against the sets that the operator has signed.
A receipt also lists the member's heads of the set and of the site-wide keys, and counts only if the gateway's snapshot has them all. So the gateway can hide neither a later set, nor a zone, nor a change that a link must copy. It needs no nonce, because it stays true.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| The proof | Ask a second gateway; forward requests to each member; signed receipts | Receipts. A zone may have one gateway, and the relay could forge the responses of any other box |
| When to require it | If the member list has no box of 0.8.0; a file on the computer; a mark in the directory | The mark, which the first command signs that sees no such box. A gateway can replay old member records, and another computer lacks the file. It is the entry's nonce, which 0.8.0 ignores. A relay of 0.8.0 cannot forward the request, so the command's own zone needs the mark too |

## Fuzzing

`kvmesh-net/tests/mesh/site_faults.rs` runs four zones of four boxes for ten simulated minutes. Two computers create, remove and restore zones and publish texts through any box, and are interrupted, while cables are cut and boxes restart.
It is separate from the lab's fuzzer, whose checkers assume that every zone is linked throughout. It has no replica on the computers, blank card, failed radio or move of a gateway.

| Run | Seeds | Failures |
| --- | ---: | ---: |
| Without concurrent entries of the directory | 798 | 0 |
| With them | 167 | 0 |
| `kvmesh-lab fuzz --estate` | 200 | 0 |

With one fix removed at a time, it failed for L511 in 4 of 4 seeds, for W550 in 1 of 4, for W554 in 3 of 24, and for L510 in 9 of 12. It missed W549 and W552 in 24 seeds, which only their own tests show.
It first missed L510 too, because no command signed an entry in a zone without its cable.
One of 240 earlier seeds gave an edit to a removed zone. By its log, the edit came through another zone that had yet to learn of its own removal, and the check now excuses exactly that.

## What remains

- A box that has never stopped claiming protocol version 2 keeps its zone unmarked. After the mark, boxes of 0.8.0 sign no receipt, so as gateways or as too many members they make commands exit with 3.
- A gateway that once was its zone's whole quorum set can present that set to a computer that has never seen a later one.
- The command's own box is trusted, as in a single zone.
- A zone that is removed during an outage cannot know that. It stays current until one of its gateways reaches another zone. A command through it signs on its old log, exits with 3, and takes effect like any concurrent edit.
- A gateway of 0.8.0 ignores a removal beside a concurrent entry. Repeating `zone remove` now signs their common successor.
- If the text in effect of some template is lost in the first zone, no zone is linked until that template is published again.
