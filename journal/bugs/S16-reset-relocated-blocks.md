# `reset` left data if `blocks/` was a link or a mount point

**Found.** A model that tested release 0.6.0 found it with `upgrade/reset_with_relocated_blocks`.

**Cause.** `remove_dir_all` removes only a link and fails on a mount point, and the first error ended the command.

**Fix.** Each directory's entries are erased. After an error the rest is erased, and the command then fails, as it does for a link to a missing drive.
On another drive, only the cache's own files are deleted.

**Tests.** `reset_empties_a_relocated_cache_and_continues_after_an_error`.

An independent model that tested the fix found that it deleted another program's directory on the linked drive, whose name contained `.block`.
Only whole block names count, and no subdirectory is deleted.
