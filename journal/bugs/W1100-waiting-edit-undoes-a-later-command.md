# W1100: An edit that waited for its slot undid a later command

**Found** by an independent test of [the pacing](../publication-pacing.md), `zones/waiting_edit_beats_later_command`.

**How it showed.** While an edit waited, the same computer published the text in effect again, or repeated a removal. That command exited with 0 ("already removed"), and the earlier edit then took effect, without a flag.

**Cause.** A command that changes nothing signs nothing if its computer has signed that version last ([W743](W743-repeated-text-loses-to-earlier-edit.md)). An edit updated that record only after its wait.

**Fix.** It removes the record before the wait. The later command then renews the entries, and whichever of the two comes second is refused with "another command has changed". A removal overtakes the edit. A publication queues behind it, and so is the one refused.

**Cost.** One more write of `operator.key.signed` per publication, and one renewal after an interrupted wait. W743's remainder applies to a waiting edit of another computer.

**Test.** `waiting_edit_does_not_undo_a_later_redundant_command`. No test covers client profiles.
