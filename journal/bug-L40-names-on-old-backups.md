# L40: A very old card can still lose or revive one of its box's names

**Open.** A model found these by reading its fixes of [L10](bug-L10-withdrawal-deletes-other-name.md), [L31](bug-L31-names-after-key-replacement.md) and [L37](bug-L37-name-on-blank-card.md).

A name is lost if the old card signs it with a quorum that also lacks its box's later records, it shares a slot, and one of these holds:

- One card has named at least two more texts in that slot than the other. A version has 64 bits, which identify only two namings. The free slots take turns, so the backup must usually lack 17 namings. A blank card is safe in 254 of 255 cases.
- All holders of the other name run 0.6.0 or earlier.
- The slot has more than four concurrent records.

A withdrawn name returns if a backup from before the withdrawal has it pending, after about 16 more namings, or takes a new operator's invitation before it has synchronized.

**Test.** `known_issue_name_on_a_backup_is_lost_to_two_later_namings_in_its_slot`.

**To try.** One record key per name would end these, but boxes up to 0.6.0 reject any slot above 31.
