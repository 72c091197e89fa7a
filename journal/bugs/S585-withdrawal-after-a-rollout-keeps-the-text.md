# S585: After a model rollout, a withdrawn text stayed shared on its box

**Found by** an independent test (`rollouts/withdrawal_after_rollout_keeps_text`). `/status` and `templates/` still had it.

**Cause.** A library entry's ID includes the fingerprint, and a withdrawal matched only the current one's IDs.

**Fix.** An entry of another fingerprint is matched by its text, also if its file is read later in the same process. A text that is still registered is no longer withdrawn by a switch, and each text is listed once.

**Cost.** None. A file of the former model that stays unreadable from the withdrawal until a restart is missed, and expires after two days.

**Tests.** `withdrawal_also_removes_the_text_that_another_model_has_marked`.
