# L27: A republication reverted another computer's edit

**Found** by a model that tested 0.6.0, with `operator/republish_reverts_confirmed_edit`.

**Cause.** The box compared the base version with its own records, although it had just been paused.

**Fix.** It catches up with a quorum first. Two edits can still pass that check together, so a command also reads the template after its confirmation, and fails if its version has a concurrent edit.

**Test.** `box_catches_up_before_it_compares_the_base_version`.

**Cost.** One more catch-up per edit with `--yes`, and two otherwise.

**Follow-up.** An independent model that tested this fix found two regressions. The journal's entry was cleared before the final check, so a rollback that was interrupted
there was undone by its repetition. And a refused edit left a signed version that no box had. The entry is cleared last, and a refusal restores the journal:
`rollback_that_is_interrupted_after_its_confirmation_can_be_repeated` and `edit_that_the_box_refused_blocks_no_later_edit`.
