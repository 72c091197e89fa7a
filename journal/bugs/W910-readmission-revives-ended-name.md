# W910: admitting an expelled box again revived the names that had ended

**Found** by an independent test of [P587's fix](P587-returned-box-cannot-withdraw.md), `commands/readmission_revives_removed_name`. No release has it. Some boxes were off during both closures. Then every box served the name that `--remove-names` had ended: in 2 of 3 runs with one such box, and in 3 of 3 with three. No run of three does now.

**Cause.** A final list deletes the namings that it omits, and their withdrawals, so only that list remembers their end. An open list superseded it, and admitted every entry again. A withdrawn name returned in the same way.

**Fix.** A reopened list still ends the namings that it omits, up to its time. That time is part of the author's hybrid logical clock: a list's time is at least the version of every entry that its signer has seen, and the author's next version exceeds it. So no clock decides.

Rejected: never reopening a removal, which leaves the withdrawn names, and P587 for those boxes. Inserting the older list first does not help either, because a peer can pull the naming before the returning box has any list.

**Cost.** Boxes of 0.8.0 still accept such a naming, and their digests differ until they are upgraded. For a list that 0.8.0 has signed, a naming from a clock that was ahead of it can still return.
A box that was expelled before it had signed a name of `former-names/` again needs `template name` for it.

**Test.** `reopened_list_revives_no_ended_name_whatever_the_clocks`.
