# P34: Nothing was fetched if the office box had sharing off or another model

**Found** by a model that tested 0.6.0, with `core/office_box_cannot_sign`.

**Cause.** The box of the command was a template's only origin, whether or not it could sign the other boxes' state.

**Fix.** If no trusted box has the most common fingerprint, the edit also trusts two boxes of closed invitations that have it. The operator's key determines which, so no member can volunteer.

**Test.** `edit_through_a_box_with_another_model_trusts_boxes_that_can_sign`.

**Limits.** If the office box changes later, or no invitation was closed yet, `template republish` is needed. Smaller groups with another model get no origin.

**Cost.** In that configuration, one of two residents' boxes and a colluding verifier can change a published template's state.

**Follow-up.** An independent model that tested this fix found that the substitutes stayed trusted forever. They follow a repetition of the first box in the record, and the next edit drops them:
`substitute_origins_are_trusted_for_one_version_only`.

It also suspected that a stopped box could be chosen or counted as an origin, which `stopped_boxes_are_neither_chosen_nor_counted_as_origins` confirmed.
An edit through a box that cannot sign therefore polls the building, ignores unreachable origins, and ranks unreachable substitutes last. By the poll's spacing, that adds about 20 s among 600 boxes, and at most 60 s.
Poll results are reused for 30 s, and origins that stop later need `template republish`.
