# S45: Closing another key's invitation file succeeded

**Found by** a model, after a key replacement. With `--allow-empty`, the command signed a closure with the wrong key, and the file still enrolled boxes under its own.

**Cause.** S40's fix checked only IDs. A file's ID was taken without comparing its operator.

**Fix.** A file of another operator is refused, as `relabel` does.

**Test.** `closure_of_another_keys_invitation_file_is_refused` failed before the fix.
