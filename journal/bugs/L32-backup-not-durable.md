# A repeated `init --backup` reported a backup that was never synced

**Found.** A model that tested the program found it: after a failed fsync, the repetition succeeded without any fsync.

**Cause.** The failed command left the file, and an existing equal key was only read.

**Fix.** A failed write removes its file, and an existing key is synced.

**Tests.** `backup_is_reported_only_after_a_successful_fsync`.
