# Templates as entries of a multi-value register

## The problem

Up to 0.7.0 a template was one signed record per edit, and the highest version won. A record had neither parents nor a time, so:

- A confirmed edit on blank cards lost to a longer history ([L39](bugs/L39-edit-on-blank-cards.md)).
- Telling a concurrent edit from an ancestor took four kinds of companion records, a second record set with its own digests and listing, and three files on the operator's computer
  ([template-history.md](template-history.md)). Each was added after a test had lost a text or a warning.
- A staging copied the text in effect, so through an outdated box it restored a replaced text. Commands refused unless their own journal proved the box current.
- Every retained revision stayed in memory.

## The merge rule

A Python model enumerated all 320,866 histories of up to six commands on one key, with every transitively closed set of commands that a signer can have seen.
That covers partitions, restored cards and blank cards.

| Rule | Last command not in effect | Of those, not flagged | A superseded command returns |
| --- | ---: | ---: | ---: |
| Highest version, ties to the later command | 36,220 | No flag exists | 0 |
| Add-wins observed-remove set | 99,541 | 0 | 0 |
| **Parents, and the client's time among concurrent entries** | 0 | 0 | 0 |
| The same with the worst possible clocks | 199,082 | 0 | 0 |

Two histories, "another card withdraws, then the first names again" and the same with those commands swapped, leave equal entries and need opposite results. So no rule without a clock gets both right.
Boxes have no clock, but the computer that issues a command has one. A wrong clock can only select the other of two flagged edits.

`register/tests.rs` runs the same enumeration on the real entries, for up to four commands (706 histories, each with correct clocks and with each command's clock far ahead).
Five commands (12,130 histories) passed once, and took 39 s. A property test adds partial syncs, which the model lacks.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What an entry supersedes | Only the heads; everything seen; a time above that of the parents | The heads and the latest others, 16 IDs in all. With only the heads, a box that has edits 1 and 3 takes them for concurrent, and a fast clock revives edit 1. Listing everything grows without bound. A forced monotonic time lets one wrong clock outrank every later concurrent edit |
| The staged text | In the entry of the text in effect; under its own key | Its own key. A staging then copies nothing, and commutes with a concurrent publication |
| The time of an edit that copies a text (`republish`, or a staging that resolves a conflict) | Now; that of the original | The original's plus 1 ms. Otherwise `republish` through an outdated box would win against a real edit |
| What `rollback` restores | The previous version number; the first parent | The first parent, which was in effect when the edit was signed. After a merge, version 21 can follow version 1. A missing parent is an error, never another text |
| Marking a rollback, which the next one undoes | A field in every value; a note under a third key | A note. It is needed only after a removal or a staging, and 0.7.0's markers are imported as the same notes |
| The digest of a set | XOR of the IDs; a hash of the sorted IDs | The hash, cached. A member can sign 129 entries and select some whose XOR is zero |
| Old entries | Evict; keep | Keep the operator's entries, at up to about 450 bytes each, so that no outdated box can revive one. Only texts expire: those of the heads and of eight earlier edits stay, on flash |

## Importing 0.4.0 to 0.7.0

No box has the operator's key, so an old record cannot be signed again.

| Option | Why not |
| --- | --- |
| The operator signs everything again after the upgrade | Boxes would have no templates until then, and the history would be lost |
| The old record is the entry | Its text would be in memory, and would have to pass the revocation gate |
| **The entry is derived from the record, which is its blob** | Chosen. A peer accepts the entry only with that blob, and derives it again |

One record gives two entries, for its text and its staged text. The nonce is the record's ID, so the same concurrent edit wins as before, and keeps its name, such as `2.9f86d081`.
A higher imported version supersedes a lower one. Any signed entry outranks an imported one, so a record that an old box delivers late is flagged and not in effect.
Backups of 0.4.0 become entries of their version. Indexes, lists of seen revisions and markers become notes, so `rollback`, `show --at` and the warning about concurrent edits give the same results after the upgrade.
Only the inference of an index from backup slots is gone: for a template last edited by 0.1.0 or 0.2.0, a rollback across a gap now asks for `--to`.

The operator's `operator.key.versions` and `operator.key.unconfirmed` are still read, so a rollback is refused through a box that lacks an old edit, and an interrupted one can be repeated.
`operator.key.revisions` is not: it only kept a computer's own skipped edit from being flagged, and such an edit is now flagged.

`template_import.rs` cuts the power at 80 points of an import, with and without write errors, while the old segment is being compacted.

## A comparison with 0.7.0

A script ran random sequences of 26 commands on three single boxes: one of 0.7.0, one of this release, and one that was killed and upgraded at a random step.
It compared each command's version, action and success, the texts after it, and `show --at` of every version across the upgrade.
The first 32 sequences found the bug below. After its fix, 80 of 80 agreed. The only difference is that `history` also lists earlier uses of a text that it still stores.

## What failed

- `republish` of an imported entry referred to a blob that no box had, because the text existed only inside the old record. The property tests used entries without blobs, and missed it.
- A template's record used to flush the member list to flash. Without that side effect, a box that was killed just after a confirmed change did not list the members that had confirmed it. Each new entry of the operator now starts that write.
- The first rollback looked for a dropped staged text by comparing the stored texts. The property test removed the publication between two removals, and the rollback staged an obsolete text. It now also checks each parent.
- A cache of verified entries, shared by the simulator's boxes, would have let one box accept an imported entry on another box's proof. `Entry::verify` therefore demands the blob even after a cache hit.
- Resolving a conflict only under the edited key left the warning in place after a staging, although the guide says that any edit ends it.
