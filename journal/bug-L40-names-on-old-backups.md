# L40: A restored card can still lose or revive one of its box's names

**Partly fixed.** A model found these by reading its fixes of [L10](bug-L10-withdrawal-deletes-other-name.md), [L31](bug-L31-names-after-key-replacement.md) and [L37](bug-L37-name-on-blank-card.md).

**Cause.** A restored card signs a name with a quorum that also lacks its box's later records. One of those supersedes it if:

- It is two or more namings ahead in that slot. A version has 64 bits, which identify only two namings. The free slots take turns, so the backup must usually lack 17 namings. A blank card is safe in 254 of 255 cases.
- It withdraws a name that the backup still has, and that the resident names again.
- The slot has more than four concurrent records.

**Fix.** The process that confirmed the name [names it again](bug-L42-withdrawal-on-blank-card.md). `name_on_a_backup_outlasts_two_later_namings_in_its_slot` failed without that.

**Open.** The name is still lost if its box restarts before the outage ends (`known_issue_repeated_naming_on_a_backup_outlasts_a_restart_and_an_unseen_withdrawal`).
Its card then equals a backup that was taken after the naming, whose name a later card may have withdrawn. The earlier card's name is lost if the restored one gets two namings ahead in its slot, or if all its holders run 0.6.0 or earlier.

A withdrawn name returns if:

- The box restarts before the outage ends, and the earlier card has superseded the withdrawal's record or ran 0.6.0.
- The box restarts after it has named and withdrawn the text while it listed no other box.
- A backup from before the withdrawal has it pending, after about 16 more namings, or takes a new operator's invitation before it has synchronized.

**To try.** One record key per name would end most of these, but boxes up to 0.6.0 reject any slot above 31.
