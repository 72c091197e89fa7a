# `config set` stored a relative `model.path`

**Found.** A model that tested the program found it: the command succeeded, and the service could not start.

**Cause.** The check used the command's working directory, and the service has another.

**Fix.** `model.path` and `data_directory` are stored as absolute paths.

**Tests.** `relative_paths_become_absolute`.
