# W704: On a restored card, a waiting naming was signed again, and undid its confirmed withdrawal

**Found** by an independent test (`log/resigned_naming_undoes_withdrawal`).

**Cause.** A command that could not read the quorum signs again if its confirmation shows it outranked. It looked in the register for a later command, but another card's checkpoint had deleted both entries.
With a naming, a withdrawal and a naming, the withdrawal could be signed last in the same way.

**Fix.** A box remembers which waiting command of each name it has signed last, and signs only that one again. A waiting command ends with its process, so memory suffices.

**Test.** `last_of_several_waiting_commands_wins_on_a_restored_card_without_a_clock` has both histories. Its first fails without the fix.
