# L516: One damaged state file deleted the cache of a box with both kinds of rollout

**Found by** an independent test (`rollouts/damaged_selections_delete_cache`). The box returned to its fingerprint after two restarts, without its blocks.

**Cause.** The first restored kind wrote a valid file, so the next start was no fallback, and had an intermediate fingerprint.

**Fix.** The file records each lost kind until that is restored, or both have an outcome, or a current log has no such rollout. A missing file counts as lost too if its directory or `rollout-models/` exists.

**Cost.** `selections` has an optional trailing field. Release 0.8.0 takes a file with it for damaged; it is absent unless a kind is lost, paused by failures or has an attempt.

**Tests.** `random_histories_end_on_the_last_target_and_lose_nothing`, and `missing_file_is_lost_only_if_the_box_has_saved_one`.
