# S46: One disk error left a box with the replaced operator's key

**Found by** a model, with a single EIO during the restart that should use a new key's invitation. The box stayed in the former mesh, and `doctor` found no problem.

**Cause.** The start tried the invitation once, and only logged the failure. `doctor` checked only that the file can be parsed.

**Fix.** The start tries three times, as it does for the identity. `doctor` fails if a running box has an unused invitation, which covers a lasting error.

**Test.** `new_invitation_is_reported_until_a_start_uses_it_despite_a_disk_error` failed before the fix.
