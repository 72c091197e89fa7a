# L40: A restored card could lose or revive one of its box's names

**Fixed** by [names on the register](../names-on-the-register.md). The proof below needs its two histories to leave equal records, and no clock. Now every command is a new entry that lists those it has seen,
and has its client's time. A box has no clock, but the browser or the command line that issues the command has one. A checkpoint replaces the tags that expired after 16 namings.
The two expected failures pass, as do the six histories of `last_command_wins_in_each_history_of_the_journal`. The fixed quorum of names, the replay and the pending names are deleted.

## The partial fix of 0.7.0

A model found these by reading its fixes of [L10](L10-withdrawal-deletes-other-name.md), [L31](L31-names-after-key-replacement.md) and [L37](L37-name-on-blank-card.md).

**Cause.** Any three running boxes were a quorum, so a restored card could sign without its box's later records. One side then superseded the other if:

- It was two or more namings ahead in a slot, which takes about 17 namings. A version has 64 bits, which identify only two namings.
- Both cards ran commands for one text. The process that confirmed the last one [repeats it](L42-withdrawal-on-blank-card.md), but not after a restart.

**Fix.** A withdrawal, a naming in a used slot and the publication of a box's own pending name read from and write to a majority of the five *other* members with the lowest IDs (`named_templates/fixed_quorum.rs`).
Two such majorities share a peer, so each of these commands sees the earlier ones. Otherwise it is refused before it changes anything, with the boxes that are missing.
The six tests in `named_templates/disjoint_quorums.rs` failed without it.

**Fix for a new operator's key.** A backup that enrolled before it had synchronized published names that it had since withdrawn, because no box of the new mesh had the withdrawals.
An enrolment now adds up to 64 hashes of ended namings to the box's [former keys](L31-names-after-key-replacement.md), and such a name stays private to its box.
`backup_that_takes_a_new_key_before_a_sync_revives_no_withdrawn_name` failed without that.
A model then found that this also kept a text private that had been named again, so the hashes of the author's names in effect accompany them (`former_keys_show_the_withdrawal_of_a_backups_name_until_it_is_named_again`).

**Cost.** From five boxes on, those commands fail after 30 s while half of the five are off or across a partition, until they return or are revoked. A former key's record grows by up to 320 bytes.

**Rejected.**

- Signing a repeated naming anew. It supersedes a restored card's withdrawal instead, which leaves the same records.
- Starting a new root in the slot during an outage. Each leaves a permanent empty record, a slot holds four, and boxes of 0.6.0 would discard a name below it.
- Applying a withdrawal without the majority, and reporting it as unconfirmed. In the test it undid a later confirmed naming.
- The fixed quorum for a name from a former key. Two boxes that enrolled twice left enough dead IDs to keep it from returning.

## What remained in 0.7.0

**The shared peer has lost the records too,** or the backup lists other lowest IDs. The name is lost if the box also restarts before the other holders return
(`known_issue_repeated_naming_on_a_backup_outlasts_a_restart_and_an_unseen_withdrawal`), and a withdrawal likewise.

No rule prevents that while commands succeed with some boxes off. Take a box whose card has the name, and two histories:

1. Another card withdraws it, and each holder of that record is then off or restored. The first card returns, names the text again, and restarts.
2. The first card names the text again, restarts, and is copied. The box then withdraws the name, and the copy is restored.

Before the naming, all that the box can reach equals a history without the withdrawal, so it must confirm it. Afterwards, the cards and records of 1 and 2 are equal, and boxes have no reliable clock.
The name must be in effect in 1, and not in 2. A larger quorum only trades the number of restored cards against the number of boxes that may be off.

**A box's first eight namings** still need only three boxes, so that residents can name texts in a partition. Such a record is concurrent with all of other cards in 254 of 255 cases.
Another card's withdrawal of that text ends it only while that withdrawal is in effect, for about eight namings after a restart. Conversely, a withdrawal ends a later naming if its card returns before the partition heals, which takes two changes of card
(`known_issue_first_naming_in_a_minority_outlasts_the_return_of_an_earlier_disk`). The fixed quorum would close both. It was not applied, because 0.6.0 documents naming with any two other boxes, and that would end for every resident.

**A pending name has no record,** because its box listed no other or had a new key. A building of one box must confirm it, and a blank card of its first box looks the same.

- A backup with that file brings the name back after its tag has left the records. That takes 16 namings, or a second naming of the text under another tag.
  The card and the records then equal those of a blank card whose name is new, and must be published. Keeping all tags needs unbounded records, and boxes of 0.6.0 accept only an empty withdrawal.
- If the box names and withdraws a text while it lists no other, and restarts, an earlier card's naming stays. The card equals a backup from before a later naming, which must stay.
