# W11: A second rollback published an obsolete text

**Found** by a model that tested 0.6.0, with `operator/second_rollback`.

**Cause.** The search for the previous text compared only the texts in effect, so it skipped the rollback that had dropped a staged text.
An existing test expected that result, against the guide.

**Fix.** If the last change only dropped a staged text, `rollback` stages it again. The computer's journal notes that, so that repeating an
unconfirmed rollback does not put the staged text into effect.

**Test.** `second_rollback_stages_the_text_that_the_first_dropped`.

**Cost.** Going back further needs `--to`.

**Follow-up.** An independent model that tested this fix found that it also staged a draft that `publish` had discarded. Such a publication has a second record that marks it:
`rollback_after_a_publication_that_discarded_a_draft_restores_the_previous_text`.
