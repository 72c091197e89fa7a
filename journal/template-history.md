# Editing a template from two computers

The first four sections describe 0.3.0 and 0.4.0, whose backups and index are still read. "One record per edit" replaced them.

## The problem

A template and each of its earlier texts are separate records. `rollback` took the newest earlier text that the box
had. 0.2.0 guarded that with a file on the operator's computer, so it did not cover another computer's edit, and the
audit's journal said that a fix needed a new field in the template record, which older boxes cannot read. That was wrong.

Checking the other commands showed four races. Each has a test in `template_races.rs` that fails with the
binary of 0.2.0.

| Race | Effect in 0.2.0 |
| --- | --- |
| The box has an edit, but not the text that it replaced | `rollback`, `rollback --to` and `show --at` use another text |
| The box has the replaced text, but not the edit | `publish --stage` and `republish` sign the outdated text again |
| Another edit is confirmed while the question is open | Both get the same version, and the records' hashes decide which stays |
| Two commands submit the same version to one box | The same, within milliseconds |

## Telling a missing record from an edit that replaced nothing

Staging, republishing and publishing after a removal leave the same gap in the versions as a missing record.

| Option | Why not |
| --- | --- |
| A field in the template record | Older boxes reject the record |
| A digest of the history, disguised as a trusted box | Older commands print it and copy it into later edits |
| A history entry for every edit | Staging would use up the eight texts, and an older `rollback` would restore the current one |
| Sign the newest history entry again with every edit | Sends up to 64 KB more, and an edit through a box that lacks the entry would certify the wrong one |
| Ask the box through which the edit was made | It may be off, or have a new card |
| Check that the history slots are consecutive | Misses the newest entry, and one that an edit through an outdated box overwrote |
| An index of the versions that replaced no text (chosen) | |

The index is a history record under the name `NAME/index`, so every release stores and forwards it and older commands do
not see it. It holds only positive facts: an outdated index makes a command refuse, and never choose another text. A
rollback directly after a publication does not need it. For templates that only older releases have edited, consecutive
slots stand in for it. What remains unprovable is an older release's last edit, if it replaced no text and staged none;
`rollback` then asks for `--to`.

A property test signs up to 23 random edits, some as 0.2.0 did and some aborted, drops up to 5 records, and compares every lookup with a
model. 8,000 cases gave no wrong text, and 8,000 complete histories no refusal. It does not model an older command
that edits through an outdated box.

## A text that no box had

The audit then found a loss. An edit's template record spread, its box died with the only copy of the history record, and
the repeated command had nothing left to store: the replaced text was gone from every box.

Keeping the signed record on the operator's computer would not help another computer. So a command now confirms the
history record first, as a backup, and submits the edit afterwards. That takes a second quorum per edit. A backup whose
edit never follows must be harmless, which took three rules: it is no evidence of a later version, or Ctrl-C would block
every rollback; lookups ignore it while its text is still in effect; and the next edit reuses its slot, or eight aborted
commands would erase the history. The property test found a fourth: without the next edit's index, such a backup looks
like the previous text, so a rollback to the text in effect is refused.

## Acting on the latest version

A command compares the version again after its question, with a new catch-up, and the box compares it once more in the
same step as it inserts the records.

A change is on three boxes and a catch-up reads three, so only in a mesh of up to five must the two sets meet. A majority
of 600 would cost hundreds of packets per edit and stop all edits in a partition. A fixed set of boxes per template would
stop them when those boxes are off. So in a larger mesh, a command that copies a text from the box first waits 3 s, above
the 2.4 s in which an edit reaches 1,000 simulated boxes. That is a margin and no proof: across a partition, two
computers can still confirm different edits.

## One record per edit

0.4.0 lost a confirmed text with one computer and six boxes: version 2 was published on one half and version 3 on the
other. The history was a copy made by the *next* edit, and that edit had never seen version 2. `rollback` then restored
version 1. With two computers, the edit with the lower hash vanished.

| Option | Result |
| --- | --- |
| A new topic for revisions | A 0.4.0 box rejects it, downloads it again at every sync, and cannot decode a listing whose cursor has that topic |
| A template record per revision, each in its own slot | A 0.4.0 box would put all of them into effect |
| The template record, and a copy in a history slot of its own | Twice the bytes. A 0.4.0 box never evicts the copies, and offers them at every sync |
| Boxes retain the superseded template records (chosen) | One record, in the existing format. Edits by older commands are retained too |

The first three were rejected by reading 0.4.0's code, and not built.

A box retains the nine newest revisions, and the newest one with each of nine distinct texts, so that staging evicts no
text. Both rules depend only on newer records, so eviction is independent of the order of arrival. Only the latest revision is
decoded in memory. Superseded records have their own digests. One follows the 128 buckets of a comparison, where 0.4.0
ignores it, and its presence tells that the peer may be offered such records. Sending 16 bucket digests there instead made a
flooded box answer with 14.7 MB, above its test's limit of 14 MB; the buckets now take a second request, only if they differ.

The format has no field for a parent. Two records of one version are therefore concurrent, and a gap is a missing record.
`rollback` refuses both and asks for `--to`. Taking the loser of a tie as the previous text would restore an edit for the author who
meant to undo it. A first version left a permanent gap when a lost publication was repeated, so a repetition now keeps its version.

| Measurement | Result |
| --- | --- |
| 150 publications of 2 KB on 3 simulated boxes, library of 0 to 150: packets, flash bytes of one box | 4,005 and 785 KB |
| 150 edits with a library of 1,000 | 3,972 and 781 KB |
| One real process, stand-in engine, 1,000 templates of 7 KB without history | 47 MB peak memory, 7.0 MB of records |

With four real processes upgraded one at a time, the 0.4.0 boxes followed each edit and closure, an upgraded box received all
revisions, and 0.4.0's `rollback` refused instead of choosing a wrong text. Until three boxes are upgraded, a replaced text has
fewer than three copies. Retained revisions stay in memory: 63 MB by calculation, if each of those 1,000 templates has nine.

## Closures and labels

All closures of an invitation had one slot and version 1, so an earlier, unconfirmed one could readmit an expelled box. Now
every closure is kept and the lists intersect. A union would undo expulsions. A higher version would not help a closure that
never saw the other. Each closure has a slot derived from its list, and not only a superseded record, because revocation digests
must be equal across releases. A second record in the old slot lets 0.4.0 enforce it.

The same search found that an old disk undid a relabeling: the box signed its former certificate with a higher version.
A new certificate now increments the high 32 bits of the version, and a box adopts the certificate of a later generation,
unless it was relabeled since its last run or has lost its own record. Revocations already had one slot per box.
