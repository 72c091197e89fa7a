# S701: A deleted invitation returned when its drive was unplugged

**Found by** an independent test. After `join` had printed "Deleted", the file was back once the unsynced writes were lost, and enrolled another box.

**Cause.** Neither `join` nor the import from the boot partition synced the directory.

**Fix.** Both do. The file is not overwritten, since flash keeps old pages anyway: only closing the invitation ends it.

**Test.** `tests/reproductions/log/deleted_invitation_returns.py`, which needs root for its ext4 image. It failed three times on 0.8.0, and passed three times. The import from the boot partition was not run with lost writes.
