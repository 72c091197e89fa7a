# H37: `config set` accepted a model that the service cannot read

**Found by** a model, with a model file in a home directory. The box then did not start, and `doctor` gave no cause.

**Cause.** Both commands check the file as root, outside the service's sandbox.

**Fix.** Both run `test -r` as the owner of the data directory, and refuse the directories that the unit hides if the data directory is the service's.

**Test.** `model_must_be_readable_by_the_owner_of_the_data_directory` covers the new check, so it could not run before the fix. The model's script failed before and passes now. Neither ran under systemd.

**Not covered.** A port below 1024 or another `data_directory` needs a changed unit, which the command cannot see. The service's log names that cause.
