# A damaged inode or a full card kept the service from starting

**Found.** A model that tested release 0.6.0 found it with `upgrade/service_start_failure`.

**Cause.** The preparation script had `set -e`.

**Fix.** It warns and continues. A boot file is deleted only after its copy is complete and durable.

**Tests.** `invitation_on_a_read_only_boot_partition_is_imported_once`.
