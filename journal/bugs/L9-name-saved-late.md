# L9: Other boxes saved a name only after 300 s

**Found** by a model that tested 0.6.0, with `records/name_lost_after_power_cut`. A power cut lost a name that every box used.

**Cause.** Names share the advertisements' topic, and inherited their save delay.

**Fix.** Every box saves a name or withdrawal at once.

**Test.** `name_and_withdrawal_survive_a_power_cut_without_their_author`.

**Cost.** One small file per naming on every box.
