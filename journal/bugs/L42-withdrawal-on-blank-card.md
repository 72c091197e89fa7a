# L42: A blank card's withdrawal was undone

**Found** by a model that tested the fix of [L37](L37-name-on-blank-card.md). The card named and withdrew a text during an outage. Its predecessor had that name in another slot, which stayed in effect.

**Cause.** Records of two cards have no order. "Name; name and withdraw" and [L41's](L41-name-after-unseen-withdrawal.md) "name and withdraw; name" leave the same records, so no rule of a receiver gets both right.

**Fix.** The author repeats its last command for a name when a record contradicts it (`named_templates/replay.rs`). A process's own commands follow all records of other cards.

A withdrawal also outlasts a restart, in `records/withdrawn-names`. That file may be on a backup, so an entry counts only while its record is in effect.
A naming supersedes the withdrawals of its text with another empty record, and a box with names does that to all withdrawals of other cards.

**Rejected.**

- A read that intersects every earlier confirmation needs all but two members, because any three can confirm in a partition. No box knows whether its card is a backup, so three dead boxes would end all naming.
- One key per name: boxes up to 0.6.0 reject any slot above 31.
- Timestamps: a box with a blank card may have no correct clock.
- Saving the namings too: a backup would revive a name whose withdrawal has left the records.

**Tests.** `withdrawal_ends_an_unseen_naming_in_another_slot` and the two after it failed without the fix. `withdrawal_on_a_backup_ends_no_later_naming` and the next one check that a backup replays nothing.

**Cost.** One file write per withdrawal, one small record for naming a withdrawn text, and up to one per slot after a change of card. [L40](L40-names-on-old-backups.md) has the limits.
