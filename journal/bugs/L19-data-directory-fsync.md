# `join` succeeded although the data directory's name was not durable

**Found.** A model that tested release 0.6.0 found it with `box/known_03_ancestor_fsync`.

**Cause.** The results of the ancestors' fsyncs were ignored. The directories of a new operator key were not synced at all.

**Fix.** `join` fails before it changes anything, and `serve` warns. The lock keeps the first result, because a second fsync can succeed without
writing. Key and invitation files use the same function.

**Tests.** `join_keeps_the_invitation_if_the_data_directory_is_not_durable`.
