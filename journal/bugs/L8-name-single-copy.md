# L8: A name or withdrawal succeeded with one copy

**Found** by models that tested 0.6.0, with `records/name_single_copy`, `records/name_lost_in_batch_queue` and `operator/named_single_copy`.
The change was lost with its author's card.

**Cause.** Both commands waited only for the local save.

**Fix.** They wait for a quorum, like an operator's change, and can be repeated after a failure. Boxes up to 0.6.0 save a name
only after 300 s, but save all records 10 s after a new membership record. So a peer that has not confirmed within 4 s is sent
the author's membership record with a new version.

**Tests.** `name_and_withdrawal_survive_a_power_cut_without_their_author` and `name_and_withdrawal_that_no_peer_saves_fail_and_can_be_repeated`.

**Cost.** A box that is cut off cannot withdraw a name. Among boxes of 0.6.0, either command takes about 15 s.

**Follow-up.** An independent model suspected that an unconfirmed withdrawal could not be repeated after a restart. The repetition failed with "no text under that name", because only memory linked the name to its emptied slot.
A file `records/withdrawal-*` has the slot and the text until the confirmation: `unconfirmed_withdrawal_can_be_repeated_after_a_restart`. It costs one write, and a box that cannot write it withdraws nothing.
