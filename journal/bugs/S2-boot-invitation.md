# A box with a read-only boot partition could not leave a leaked key

**Found.** A model that tested release 0.6.0 found it with `upgrade/boot_invitation_overrides_new_key`.

**Cause.** Each start copied the boot partition's old invitation over the new one.

**Fix.** A file on a read-only partition is imported once, by its digest, and never over an existing file.

**Tests.** `invitation_on_a_read_only_boot_partition_is_imported_once`.
