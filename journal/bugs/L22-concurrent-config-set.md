# Concurrent `config set` commands lost a change

**Found.** A model that tested release 0.6.0 found it with `upgrade/concurrent_config_set`, in 43 of 60 attempts.

**Cause.** The file was read and replaced without a lock.

**Fix.** The command locks the file's directory.

**Tests.** `concurrent_configuration_changes_are_all_kept`.
