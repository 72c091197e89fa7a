# P291: A former operator's downloads stayed on flash

**Found by** reading, before the rollouts' release.

**Cause.** Only a model rollout in the log deleted other files under `rollout/`. After an enrolment by another operator, the log has none, so up to two models stayed.

**Options.** Erasing them at the enrolment is simpler. But a replaced operator key is such an enrolment too, and the same model would then take 60 hours to spread again.

**Fix.** A box whose log has no model rollout deletes them after a week of uptime. A rollout within that week keeps the files that it names.

**Tests.** `files_that_the_log_does_not_list_are_deleted_after_a_week`.
