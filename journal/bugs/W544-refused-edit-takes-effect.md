# W544: an edit took effect after "nothing was changed"

**Found** by two independent tests, `log/refused_edit_takes_effect` and `commands/refused_edit_takes_effect`. One computer published several templates in parallel. Some commands were refused because of their own edit, which was then in effect.

**Cause.** A command saves its entries in the replica before it submits them, and any other command of that computer handed them to the box. A rightly refused edit could spread in the same way, and win by its later time.

**Fix.** An entry file appears with an exclusive `flock`, which its command holds until the box has responded. Other commands skip locked files, and keep their texts. A refused command removes its files before it unlocks them; if that fails, it no longer says that nothing was changed.
The lock ends with the process, so an interrupted command's entries are restored as before. `EditBase` also includes the change's own entries.

One lock on the whole replica was rejected: a command that waits a minute for its quorum, or is stopped, would block a revocation.

**Cost.** One `open` and `flock` per entry file and load. A file system without locks, or the program of 0.8.0 running at the same time, can still spread a rightly refused edit.

**Tests.** `refused_edit_is_not_submitted_by_another_command_of_its_computer`, `edit_that_its_box_already_has_is_not_refused`.
