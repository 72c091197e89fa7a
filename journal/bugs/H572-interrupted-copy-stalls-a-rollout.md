# H572: After an interrupted copy, a rollout never ended, and seemed healthy

**Found by** an independent test (`usage/interrupted_rollout_stalls`). The status said "expected to end in 16 s" indefinitely.

**Cause.** A box without a source kept its estimate, and nothing noticed that no box had the files.

**Fix.** The command says before the copy that the rollout needs it. If boxes lack a source and none has or receives the files, the status says "stalled" with the remedy, and `status --building` exits with 1.

**Cost.** None.

**Tests.** `model_named_like_a_template_is_refused_and_one_without_a_source_is_a_problem`.
