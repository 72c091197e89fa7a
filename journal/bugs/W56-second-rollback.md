# W56: A second rollback did not undo the first

**Found by** a model. After staging a file that equals the text in effect, two rollbacks published an obsolete text. After `remove`, the second rollback was refused.

**Cause.** W11's fix took an equal staged text for an activation. The search for the previous text knew no removal.

**Fix.** That special case is gone. Activating an equal text gets the record that marks a discarded draft instead. If the last edit restored a removed text, `rollback` removes it again.

**Test.** `second_rollback_undoes_the_first_after_an_equal_staged_text_or_a_removal` failed before the fix.

**Cost.** An independent model found that `rollback` stages the text again if 0.6.0 activated an equal text. That release's record is the same for an activation and a rollback.
The command [now refuses to guess](W65-rollback-after-old-activation.md).
