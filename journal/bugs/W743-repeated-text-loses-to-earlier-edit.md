# W743: an earlier, unconfirmed edit replaced a confirmed publication of the text in effect

**Found** by an independent test, `commands/repeated_text_loses_to_earlier_edit`.

**Cause.** A command that changed nothing confirmed the old entry, which the unconfirmed edit supersedes. `template remove`, `client publish` and the rollout commands did the same.

**Fix.** They sign the value again with the present time and the same version, unless this computer has already signed that version. `operator.key.signed` records that.

**Cost.** Up to two entries per computer and version. **It remains** if the computer that repeats a text had signed it before another computer's failed edit; [the decision](../asserted-values.md) has the reason. Any new version overrides that edit, except that of `republish`.

**Tests.** `redundant_command_outranks_an_earlier_unconfirmed_one_and_signs_only_once`, `renewal_changes_only_the_rank`. No test covers the client profiles' branch.
