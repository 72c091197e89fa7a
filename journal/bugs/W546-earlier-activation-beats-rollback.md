# W546: an earlier, failed `activate` beat the later `rollback` that dropped its text

**Found** by an independent test, `log/earlier_activation_beats_rollback` and `commands/dropped_staging_takes_effect`. Nothing was flagged.

**Cause.** The rollback signed only the staging's key, so the activation had no rival under the text's key.

**Fix.** The rollback also signs the text in effect, or its absence, with its own time. With `--without-quorum` it does not, because it could restore a replaced text. See [the decision](../asserted-values.md).

**Cost.** One more entry per such rollback.

**Tests.** `later_rollback_of_a_staging_outranks_a_concurrent_activation`. `rollback_of_a_staging_through_an_outdated_box_restores_no_text` guards the exception.
